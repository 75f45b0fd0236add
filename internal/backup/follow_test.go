package backup

import (
	"io"
	"log/slog"
	"testing"
)

type numberedNode struct {
	Node
	number int
}

func TestAFollowerSparesTheLeaderUnlessNoOtherNodeAnswers(t *testing.T) {
	nodes := []Node{numberedNode{number: 1}, numberedNode{number: 2}, numberedNode{number: 3}}
	polls := rota{nodes: nodes, log: slog.New(slog.DiscardHandler)}
	bases := polls
	expect := func(when string, r *rota, want int) {
		t.Helper()
		if got := r.node().(numberedNode).number; got != want {
			t.Errorf("%s, it asks node %d and not %d", when, got, want)
		}
	}
	polls.leaveLeader()
	expect("once node 1 has said that it leads", &polls, 2)
	bases.passOver(polls.leader, polls.node())
	expect("for a base", &bases, 3)
	bases.note(io.EOF)
	bases.passOver(polls.leader, polls.node())
	expect("once that base has failed", &bases, 1)

	polls.note(io.EOF)
	polls.note(io.EOF)
	polls.note(nil)
	polls.leaveLeader()
	expect("with only the leader in reach", &polls, 1)
}
