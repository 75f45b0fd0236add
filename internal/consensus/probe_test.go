package consensus

import (
	"fmt"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

func TestReadsDoNotMultiplyWhatAReturningNodeIsSent(t *testing.T) {
	const missed = 200
	r := newRegion(t, 1, withRunDir)
	leader, away, _, _, _ := r.settle()
	away.kill()
	for i := range missed {
		leader.commit(fmt.Sprint(i))
	}
	// The disk is slow, so that many heartbeats are answered before the first append.
	r.diskMs = 60
	sent := 0
	r.tamper = func(_ NodeID, m *Message) bool {
		if m.To == away.id && m.raft.GetType() == pb.MsgApp {
			sent += len(m.raft.GetEntries())
		}
		return true
	}
	away.start()
	for range 1000 {
		leader.read()
		r.run(1)
	}
	r.await("the node to catch up", func() bool { return ready(away) })
	if sent > 4*missed {
		t.Errorf("it missed %d entries, and was sent %d", missed, sent)
	}
}
