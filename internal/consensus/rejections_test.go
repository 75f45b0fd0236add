package consensus

import (
	"fmt"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A follower rejects every append, each time giving up as little of the log as it can.
func TestAFollowerThatCanNeverAgreeIsProbedAtThePaceOfTheClock(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1, func(r *region) { r.tuning.BatchBytes = 1 })
	leader, a, _, _, stubborn := r.settle()
	const ticks = 10
	const limit = 2 * rejectionsPerTick * ticks
	for i := range 2 * limit {
		leader.commit(fmt.Sprint(i))
	}
	r.isolate(stubborn)
	leader.step(func(c *Core) { c.HandOver() })
	r.await("another leader", func() bool { return r.leader() != leader && r.leader().core.leading != nil })

	rejections := 0
	r.tamper = func(from NodeID, m *Message) bool {
		if m.To != stubborn.id || m.raft.GetType() != pb.MsgApp {
			return true
		}
		rejections++
		rejection := stubborn.core.envelop(&pb.Message{
			Type: pb.MsgAppResp.Enum(), To: &from, Term: m.raft.Term,
			Reject: new(true), Index: m.raft.Index, RejectHint: m.raft.Index,
		})
		stubborn.later(0, func(c *Core) { c.send(rejection) })
		return false
	}
	r.repeat = 0.15
	r.heal()
	r.await("a rejection", func() bool { return rejections > 0 })
	if r.within(ticks*TickInterval.Milliseconds(), func() bool { return rejections > limit }) {
		t.Fatalf("it has been sent over %d appends that it rejects", limit)
	}
	if rejections < rejectionsPerTick {
		t.Fatalf("the story has gone astray:\n%s", r)
	}
	a.commit("the others carry on")
}
