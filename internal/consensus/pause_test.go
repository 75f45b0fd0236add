package consensus

import (
	"testing"

	"kestrelsound.coop/islandline/internal/consensus/flow"
)

func TestBulkPausesWhileAFollowerAsksAndOnlyACollectionIsPassedOn(t *testing.T) {
	t.Parallel()
	for _, collects := range []bool{false, true} {
		r := newRegion(t, 21, quick)
		leader, a, b, _, _ := r.settle()
		asking, told := false, map[*member]bool{}
		for _, n := range []*member{leader, a, b} {
			n.withProcessor(0.8, 3)
			n.core.config.Processor.PeerCollects = func() { told[n] = true }
		}
		b.core.config.Processor.Congested = func() bool { return asking && !collects }
		b.core.config.Processor.Collecting = func() bool { return asking && collects }
		entriesIn := func(ms int64) int {
			before := len(r.history)
			r.run(ms)
			return len(r.history) - before
		}
		a.flood(1500)
		r.run(1500)

		asking = true
		r.run(flow.TickMs / 2)
		if got := entriesIn(400); got > 0 || told[leader] != collects || told[b] {
			t.Errorf("collecting %v: %d entries in the pause, and %d nodes were told", collects, got, len(told))
		}
		r.await("a payment in the pause", a.offer("payment", Urgent).ok)
		asking = false
		r.run(200)
		if got := entriesIn(400); got < 20 {
			t.Errorf("collecting %v: %d entries after the pause", collects, got)
		}
	}
}

func TestANodeThatAlwaysAsksForAPauseCannotStallBulk(t *testing.T) {
	r := newRegion(t, 22, quick)
	leader, a, b, _, _ := r.settle()
	leader.withProcessor(0, 0)
	b.withProcessor(2, 0)
	b.core.config.Processor.Congested = func() bool { return true }
	if got := a.bulkPerSecond(2 * flow.LongestBulkPauseMs); got < flow.LeastBulkPerSecond-1 {
		t.Errorf("%v entries a second", got)
	}
}

func TestANodeThatSpendsAllItsCreditOnPausesLeavesBulkAQuarterOfTheTime(t *testing.T) {
	const rounds, restMs = 3, flow.LongestBulkPauseMs / 3
	r := newRegion(t, 22, quick)
	leader, a, b, _, _ := r.settle()
	leader.withProcessor(0, 0)
	b.withProcessor(2, 0)
	asking := false
	b.core.config.Processor.Congested = func() bool { return asking }
	a.flood(1500)
	r.run(1000)
	before := len(r.history)
	for range rounds {
		asking = true
		r.run(flow.LongestBulkPauseMs)
		asking = false
		r.run(restMs)
	}
	perSecond := 1000 * (len(r.history) - before) / (rounds * (flow.LongestBulkPauseMs + restMs))
	if perSecond < flow.LeastBulkPerSecond/4 || perSecond > flow.LeastBulkPerSecond/2 {
		t.Errorf("%d entries a second", perSecond)
	}
}
