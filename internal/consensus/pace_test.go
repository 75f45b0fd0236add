package consensus

import (
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/consensus/flow"
)

// withProcessor gives a node two cores, of which its members keep so many busy. Each bulk
// entry costs it costMs more.
func (n *member) withProcessor(membersCores, costMs float64) {
	const millisecond = float64(time.Millisecond)
	began := n.now
	used := func() time.Duration {
		return time.Duration((membersCores*float64(n.now-began) + costMs*float64(len(n.diary.lines()))) * millisecond)
	}
	members := func() (served bool, wait time.Duration) { return membersCores > 0, 0 }
	n.core.config.Processor = Processor{Cores: 2, Used: used, Members: members}
}

// bulkPerSecond returns the rate of a flood, over a second that begins after so many milliseconds of it.
func (n *member) bulkPerSecond(afterMs int64) float64 {
	n.run(1000)
	n.flood(1500)
	n.run(afterMs)
	before := len(n.history)
	n.run(1000)
	return float64(len(n.history) - before)
}

// quick makes a region that takes in 500 bulk entries a second if nothing paces them.
func quick(r *region) {
	instant(r)
	r.applyMs = 2
}

func TestBulkFindsThePaceThatTheMostPressedFollowerCanSpareWhateverAnEntryCosts(t *testing.T) {
	t.Parallel()
	for _, costMs := range []float64{5, 10, 30} {
		r := newRegion(t, 18, quick)
		leader, a, b, _, _ := r.settle()
		leader.withProcessor(0, costMs)
		a.withProcessor(0.3, costMs)
		b.withProcessor(1, costMs)
		percent := 100 * (1 + a.bulkPerSecond(3000)*costMs/1000) / 2
		if percent < flow.FullPercent-15 || percent > flow.FullPercent {
			t.Errorf("at %v ms an entry the follower is %.0f%% busy", costMs, percent)
		}
	}
}

func TestAFloodIsPacedFromItsFirstSecond(t *testing.T) {
	r := newRegion(t, 18, quick)
	_, a, b, _, _ := r.settle()
	b.withProcessor(0.8, 15)
	if percent := 100 * (0.8 + a.bulkPerSecond(0)*15/1000) / 2; percent > flow.FullPercent {
		t.Errorf("the follower is %.0f%% busy", percent)
	}
}

func TestABareMajorityWithNothingToSpareTakesOnlyATrickleOfBulk(t *testing.T) {
	r := newRegion(t, 19, quick)
	leader, a, b, c, d := r.settle()
	c.pausedUntil, d.pausedUntil = r.now+60_000, r.now+60_000
	for _, n := range []*member{leader, a, b} {
		n.withProcessor(1.2, 0)
	}
	if got := a.bulkPerSecond(2000); got > flow.TricklePerSecond+1 || got == 0 {
		t.Errorf("%v entries a second", got)
	}
}

// withWait has the node's members wait so long, from now on.
func (n *member) withWait(wait time.Duration) {
	n.core.config.Processor.Members = func() (bool, time.Duration) { return true, wait }
}

func TestBulkYieldsWithin150msToATrickleThatNothingStops(t *testing.T) {
	t.Parallel()
	keepWaiting := func(n *member) { n.withWait(50 * time.Millisecond) }
	collect := func(n *member) { n.core.config.Processor.Collecting = func() bool { return true } }
	for name, press := range map[string]func(leader, b, c *member){
		"members wait at a follower": func(_, b, _ *member) { keepWaiting(b) },
		"members wait at the leader": func(leader, _, _ *member) { keepWaiting(leader) },
		"a follower collects":        func(_, b, _ *member) { collect(b) },
		"the leader collects":        func(leader, _, _ *member) { collect(leader) },
		"a follower falls silent":    func(_, _, c *member) { c.pausedUntil = c.now + 60_000 },
		"all at once": func(leader, b, c *member) {
			keepWaiting(leader)
			collect(b)
			c.pausedUntil = c.now + 60_000
		},
	} {
		r := newRegion(t, 19, quick)
		leader, a, b, c, _ := r.settle()
		for _, n := range r.nodes[1:] {
			n.withProcessor(1.2, 0)
		}
		if got := a.bulkPerSecond(0); got < 50 {
			t.Fatalf("a calm region takes %v entries a second", got)
		}
		press(leader, b, c)
		r.run(150)
		before := leader.core.last
		if r.run(1000); leader.core.last-before < flow.TricklePerSecond-1 || leader.core.last-before > flow.TricklePerSecond+1 {
			t.Errorf("%s: %d entries a second", name, leader.core.last-before)
		}
	}
}

func TestBulkYieldsUntilANodeThatWasAwayHasCaughtUp(t *testing.T) {
	r := newRegion(t, 19, quick)
	_, a, b, _, _ := r.settle()
	for _, n := range r.nodes[1:] {
		n.withProcessor(1.2, 0)
	}
	b.extraApplyMs = 300
	if got := a.bulkPerSecond(1000); got > flow.TricklePerSecond+1 {
		t.Errorf("%v entries a second while it is behind", got)
	}
	b.extraApplyMs = 0
	if got := a.bulkPerSecond(1000); got < 50 {
		t.Errorf("%v entries a second once it has caught up", got)
	}
}

func TestAQuietRegionImportsThoughTwoNodesAreAway(t *testing.T) {
	r := newRegion(t, 19, quick)
	leader, a, b, c, d := r.settle()
	c.cutPower()
	d.cutPower()
	for _, n := range []*member{leader, a, b} {
		n.withProcessor(0.1, 10)
	}
	if got := a.bulkPerSecond(1000); got < 50 {
		t.Errorf("%v entries a second", got)
	}
}

func TestBulkIsNotPacedForANodeThatServesNoMembers(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*member){
		"nobody pays through it": func(n *member) { n.withProcessor(0, 20) },
		"it has died": func(n *member) {
			n.withProcessor(2, 0)
			n.run(500)
			n.cutPower()
		},
		"it is behind": func(n *member) {
			n.withProcessor(2, 0)
			n.extraApplyMs = 300
		},
	} {
		r := newRegion(t, 20, quick)
		_, a, b, _, _ := r.settle()
		spoil(b)
		if got := a.bulkPerSecond(1000); got < 300 {
			t.Errorf("%s: %v entries a second", name, got)
		}
	}
}

// flood offers bulk proposals through a node, and returns the last.
func (n *member) flood(proposals int) (last *outcome) {
	for range proposals {
		last = n.offer("bulk", Bulk)
	}
	return last
}

func TestTwoSlowFollowersDoNotHoldUpBulk(t *testing.T) {
	floodMs := func(extraApplyMs int64) int64 {
		r := newRegion(t, 15)
		_, a, _, c, d := r.settle()
		c.extraApplyMs, d.extraApplyMs = extraApplyMs, extraApplyMs
		began := r.now
		r.await("the flood to end", a.flood(300).ok)
		return r.now - began
	}
	if healthy, slowed := floodMs(0), floodMs(100); slowed > 2*healthy {
		t.Errorf("by the fake clock it took %d ms, against %d", slowed, healthy)
	}
}

func TestAFollowerThatBulkHasLeftBehindSaysBusyAtOnce(t *testing.T) {
	for name, slowDown := range map[string]func(*member){
		"its processor is slow": func(n *member) { n.extraApplyMs = 300 },
		"its disk is stuck":     func(n *member) { n.diskStuck = true },
	} {
		r := newRegion(t, 16)
		_, a, b, slow, _ := r.settle()
		slowDown(slow)
		r.await("the flood to end", a.flood(2*flow.MaxLagBulk).ok)
		if paid, read := slow.offer("too soon", Urgent), slow.read(); paid.err != ErrBusy || read.err != ErrBusy {
			t.Errorf("%s: it answered %+v and %+v", name, paid, read)
		}
		b.commit("elsewhere")
		if !slow.diskStuck {
			slow.commit("later")
		}
	}
}

func TestBulkNeverLeavesAMajorityBehind(t *testing.T) {
	r := newRegion(t, 17)
	leader, a, b, c, d := r.settle()
	b.extraApplyMs, c.extraApplyMs, d.extraApplyMs = 50, 300, 300
	last := leader.flood(100)
	r.await("the flood to end", func() bool {
		if !ready(leader, a, b) {
			t.Fatalf("one of the quickest three says busy:\n%s", r)
		}
		return last.ok()
	})
}

func TestThePaceComesThroughACollectionUnchanged(t *testing.T) {
	t.Parallel()
	for name, collector := range map[string]int{"the leader's": 0, "a follower's": 1} {
		r := newRegion(t, 19, quick)
		leader, a, b, _, _ := r.settle()
		for _, n := range r.nodes[1:] {
			n.withProcessor(1.5, 0)
		}
		a.bulkPerSecond(0)
		before, processor := leader.core.leading.pacer.GapMs(), &[]*member{leader, b}[collector].core.config.Processor
		processor.Collecting = func() bool { return true }
		r.run(1000)
		processor.Collecting = nil
		r.run(150)
		if after := leader.core.leading.pacer.GapMs(); after > before || after < 0.9*before {
			t.Errorf("%s: entries were %.1f ms apart, and are %.1f", name, before, after)
		}
	}
}

func TestANodeIsStrainedOnlyWhileItsMembersMayGoUnanswered(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		cores    float64
		wait     time.Duration
		away     bool
		strained bool
	}{
		"a flood fills its cores":            {cores: 1.9, wait: 30 * time.Millisecond},
		"a node is away, and is not missed":  {cores: 1.1, away: true},
		"a node is away, and it is busy":     {cores: 1.5, away: true, strained: true},
		"its members are about to dial anew": {cores: 1, wait: 100 * time.Millisecond, strained: true},
	} {
		r := newRegion(t, 19, quick)
		leader, a, b, _, _ := r.settle()
		for _, n := range []*member{leader, a} {
			n.withProcessor(story.cores, 0)
			n.withWait(story.wait)
		}
		if story.away {
			b.cutPower()
		}
		r.run(5000)
		for _, n := range []*member{leader, a} {
			if n.core.strain.Holds() != story.strained {
				t.Errorf("%s: node %d is strained: %t", name, n.core.self.id, !story.strained)
			}
			n.withProcessor(0.5, 0)
		}
		if r.run(5000); leader.core.strain.Holds() || a.core.strain.Holds() {
			t.Errorf("%s: the strain outlasts its cause", name)
		}
	}
}
