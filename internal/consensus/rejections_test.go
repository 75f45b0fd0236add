package consensus

import (
	"fmt"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Three disks go back in time, and an operator wrongly vouches for them. A fourth node has
// committed what they forgot, so it rejects every append, and the network repeats some.
func TestAFollowerThatCanNeverAgreeIsProbedAtThePaceOfTheClock(t *testing.T) {
	r := newRegion(t, 1, func(r *region) { r.tuning.BatchBytes = 1 })
	a, b, c, faithful, absent := r.settle()
	old := map[*member]image{a: a.image(), b: b.image(), c: c.image()}
	for i := range 3 {
		faithful.commit(fmt.Sprint("forgotten ", i))
	}
	absent.kill()
	r.isolate(faithful)
	r.history = nil
	r.times = nil
	for _, n := range []*member{a, b, c} {
		n.swapDisk(old[n])
	}
	for _, n := range []*member{a, b, c} {
		n.start()
		r.check(n.vouch())
	}
	for i := range 5 {
		a.commit(fmt.Sprint("another history ", i))
	}

	rejections := 0
	r.tamper = func(from NodeID, m *Message) bool {
		if from == faithful.id && m.raft.GetType() == pb.MsgAppResp && m.raft.GetReject() {
			rejections++
		}
		return true
	}
	r.repeat = 0.15
	r.heal()
	const ticks = 40
	const limit = 2 * rejectionsPerTick * ticks
	if r.within(ticks*TickInterval.Milliseconds(), func() bool { return rejections > limit }) {
		t.Fatalf("it has been sent over %d appends that it rejects", limit)
	}
	if rejections < rejectionsPerTick {
		t.Fatalf("the story has gone astray:\n%s", r)
	}
	a.commit("the others carry on")
}
