package consensus

import "testing"

// pay has a node commit one proposal after another, with a pause between.
func (n *member) pay(forMs, pauseMs int64) {
	for end := n.now + forMs; n.now < end; n.run(pauseMs) {
		n.commit("paid")
	}
}

// stutter stops a node for about 40 ms in every 80, from now on.
func (n *member) stutter() {
	n.pausedUntil = n.now + n.about(40)
	n.in(n.pausedUntil-n.now+n.about(40), n.stutter)
}

// settleOnLast has node 5 lead, so that node 1 is its first choice as well as next in turn.
func (r *region) settleOnLast() (leader, next, other *member) {
	leader, _, _, _, _ = r.settle()
	leader.step(func(c *Core) { c.raft.TransferLeader(5) })
	leader, next, other, _, _ = r.settle()
	return leader, next, other
}

func TestASlowLeaderHandsOverToAQuickNode(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		slowDown func(*member)
		pauseMs  int64
		// headStartMs is how much earlier the leader slows down than the next in turn.
		headStartMs int64
	}{
		"its processor is slow":           {func(n *member) { n.extraApplyMs = 4 }, 0, 1000},
		"its disk is slow":                {func(n *member) { n.extraDiskMs = 4 }, 0, 1000},
		"its host withholds time":         {(*member).stutter, 0, 150},
		"and does so when few are paying": {(*member).stutter, 1000, 150},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, 20)
			leader, alsoSlow, a := r.settleOnLast()
			term := leader.core.term
			story.slowDown(leader)
			a.pay(story.headStartMs, min(story.pauseMs, story.headStartMs))
			story.slowDown(alsoSlow) // Too late to be known as slow.
			a.pay(9000, story.pauseMs)
			if now := r.leader(); now == leader || now == alsoSlow || now.core.term != term+1 {
				t.Fatalf("nodes %d and %d are slow, since term %d:\n%s", leader.id, alsoSlow.id, term, r)
			}
		})
	}
}

func TestALeaderThatIsNotClearlyAndLastinglySlowerThanMostKeepsTheLead(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(leader, a, b *member){
		"it takes a third longer": func(leader, a, _ *member) {
			leader.extraApplyMs = 1
			a.pay(10_000, 0)
		},
		"only two are quicker": func(leader, a, b *member) {
			leader.extraDiskMs, a.extraDiskMs, b.extraDiskMs = 10, 10, 10
			a.pay(10_000, 0)
		},
		"it has a dreadful moment now and then": func(leader, a, _ *member) {
			for range 4 {
				leader.extraDiskMs = 100
				a.pay(150, 0)
				leader.extraDiskMs = 0
				a.pay(850, 0)
			}
		},
		"it has a bad second now and then": func(leader, a, _ *member) {
			for range 4 {
				leader.extraDiskMs = 12
				a.pay(900, 0)
				leader.extraDiskMs = 0
				a.pay(3100, 0)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, 21)
			leader, a, b, _, _ := r.settle()
			term := leader.core.term
			if story(leader, a, b); leader.core.term != term {
				t.Fatalf("the term was %d:\n%s", term, r)
			}
		})
	}
}

func TestWhereLeadingMakesAnyNodeSlowTheLeadMovesTwiceInTenMinutes(t *testing.T) {
	t.Parallel()
	r := newRegion(t, 22)
	leader, a, _, _, _ := r.settle()
	for _, n := range r.nodes[1:] {
		n.afterStep = func() {
			if n.extraApplyMs = 0; n.core.leading != nil {
				n.extraApplyMs = 50
			}
		}
	}
	term := leader.core.term
	for _, want := range []uint64{2, 4} {
		if a.pay(590_000, 500); a.core.term != term+want {
			t.Fatalf("at %d ms the lead has moved %d times, not %d", r.now, a.core.term-term, want)
		}
	}
}

func TestASlowNodeIsPassedOverAtNoCostUntilItIsQuickAgain(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*member){
		"the leader dies":       (*member).kill,
		"the leader hands over": func(n *member) { n.step(func(c *Core) { c.HandOver() }) },
	} {
		for _, recovers := range []bool{false, true} {
			r := newRegion(t, 23)
			leader, next, a := r.settleOnLast()
			next.extraApplyMs = 10
			if a.pay(7000, 0); recovers {
				next.extraApplyMs = 0
				a.pay(7000, 0)
			}
			r.run(300) // All have applied the same, so only their order would decide.
			leave(leader)
			if !r.within(40, a.offer("paid", Urgent).ok) || (r.leader() == next) != recovers {
				t.Errorf("%s, and node %d has recovered: %v\n%s", name, next.id, recovers, r)
			}
		}
	}
}
