package consensus

import "testing"

func TestBulkStopsWhileAFollowerCollectsAndTheOthersAreTold(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 21, quick)
	leader, a, b, _, _ := r.settle()
	collecting, told := false, map[*member]bool{}
	for _, n := range []*member{leader, a, b} {
		n.withProcessor(0.8, 3)
		n.core.config.Processor.Lull = func() { told[n] = true }
	}
	b.core.config.Processor.Collecting = func() bool { return collecting }
	entriesIn := func(ms int64) int {
		before := len(r.history)
		r.run(ms)
		return len(r.history) - before
	}

	collecting = true
	r.run(500)
	if len(told) > 0 {
		t.Error("there was a lull with no bulk to hold back")
	}
	collecting = false
	a.flood(1500)
	r.run(1500)

	collecting = true
	r.run(200)
	if got := entriesIn(400); got > 0 || len(told) != 3 {
		t.Errorf("%d entries in the lull, of which %d nodes were told", got, len(told))
	}
	r.await("a payment in the lull", a.offer("payment", Urgent).ok)
	collecting = false
	r.run(200)
	if got := entriesIn(400); got < 20 {
		t.Errorf("%d entries after the lull", got)
	}
}

func TestANodeThatCollectsForEverCannotStallBulk(t *testing.T) {
	r := newRegion(t, 22, quick)
	leader, a, b, _, _ := r.settle()
	leader.withProcessor(0, 0)
	b.withProcessor(2, 0)
	b.core.config.Processor.Collecting = func() bool { return true }
	if got := a.bulkPerSecond(2500); got < leastBulkPerSecond/2 || got >= leastBulkPerSecond {
		t.Errorf("%v entries a second", got)
	}
}
