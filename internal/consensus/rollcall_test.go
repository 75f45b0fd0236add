package consensus

import (
	"slices"
	"testing"
)

// rollAfter calls the roll for so long, and returns the last answer.
func (n *member) rollAfter(ms int64) (serving []NodeID) {
	for range ms / RollInterval.Milliseconds() {
		n.run(RollInterval.Milliseconds())
		n.step(func(c *Core) { c.CallRoll(); serving = c.Serving() })
	}
	return serving
}

func TestARollCallSoonMissesASilentFollowerAndOneThatSendsItsClientsAway(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	_, caller, silent, slow, _ := r.settle()
	for _, n := range r.nodes[1:] {
		n.withProcessor(1, 0)
	}
	r.payEvery(5)
	r.run(warmUpMs + 700)
	for range 50 {
		if serving := caller.rollAfter(20); len(serving) != 5 {
			t.Fatalf("only %v serve", serving)
		}
	}
	freeze(silent)
	if serving := caller.rollAfter(140); len(serving) != 4 || slices.Contains(serving, silent.id) {
		t.Errorf("%v serve, and node %d is silent", serving, silent.id)
	}
	slow.extraDiskMs = 50
	if serving := caller.rollAfter(1000); len(serving) != 3 || slices.Contains(serving, slow.id) {
		t.Errorf("%v serve, and node %d is slow", serving, slow.id)
	}
}

func TestARollCallSoonMissesANodeThatIsHeardButHearsNobody(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	deaf, caller, _, _, _ := r.settle()
	for _, n := range r.nodes[1:] {
		n.withProcessor(1, 0)
	}
	r.payEvery(5)
	r.run(warmUpMs + 700)
	cutOneWay(false)(deaf)
	var serving []NodeID
	for range 15 {
		deaf.step((*Core).CallRoll)
		serving = caller.rollAfter(20)
	}
	if len(serving) != 4 || slices.Contains(serving, deaf.id) {
		t.Errorf("%v serve, and node %d is deaf", serving, deaf.id)
	}
}

func TestARollCallMissesNobodyOnABusyHost(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1)
	_, caller, a, b, _ := r.settle()
	for _, n := range r.nodes[1:] {
		n.withProcessor(1, 0)
	}
	r.payEvery(5)
	r.run(warmUpMs + 700)
	a.stall(35, 120)
	b.stall(35, 120)
	for range 1000 {
		if serving := caller.rollAfter(20); len(serving) != 5 {
			t.Fatalf("only %v serve", serving)
		}
	}
}

func TestABusyNodeDoesNotSendItsClientsToIdleOnesThatAreCatchingUp(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1, quick)
	_, busy, _, c, d := r.settle()
	r.payEvery(2)
	for _, returned := range []*member{c, d} {
		returned.step(func(c *Core) { c.Restrain(Restraint{Frozen: true}) })
	}
	r.run(15_000)
	busy.extraApplyMs = 30
	if r.run(1000); busy.core.lagging() {
		t.Errorf("it takes itself for the slow one:\n%s", r)
	}
}

func TestARollCallMissesTwoNodesThatAreCatchingUp(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 1, quick)
	leader, a, b, c, d := r.settle()
	for _, n := range r.nodes[1:] {
		n.withProcessor(1, 0)
	}
	r.payEvery(2)
	for _, returned := range []*member{c, d} {
		returned.step(func(c *Core) { c.Restrain(Restraint{Frozen: true}) })
	}
	r.run(15_000)
	for _, caller := range []*member{leader, a, b} {
		if serving := caller.rollAfter(400); len(serving) != 3 || slices.Contains(serving, c.id) || slices.Contains(serving, d.id) {
			t.Errorf("node %d takes %v to serve, and nodes %d and %d are catching up", caller.id, serving, c.id, d.id)
		}
	}
}

func TestANodeThatLeavesIsMissedAtOnceAndGoesOnVoting(t *testing.T) {
	t.Parallel()
	for _, leads := range []bool{false, true} {
		r := newRegion(t, 1)
		leader, caller, leaver, silent, alsoSilent := r.settle()
		for _, n := range r.nodes[1:] {
			n.withProcessor(1, 0)
		}
		r.run(warmUpMs + 700)
		if leads {
			leaver = leader
		}
		leaver.step((*Core).Leave)
		for _, ms := range []int64{10, 3000} {
			r.run(ms)
			if serving := caller.core.Serving(); len(serving) != 4 || slices.Contains(serving, leaver.id) {
				t.Errorf("%d ms on, %v serve, and node %d is leaving", ms, serving, leaver.id)
			}
		}
		freeze(silent)
		freeze(alsoSilent)
		before := caller.core.commit
		r.payEvery(5)
		if r.run(500); caller.core.commit <= before {
			t.Errorf("nothing was committed by the three that are left, of which node %d is leaving", leaver.id)
		}
	}
}
