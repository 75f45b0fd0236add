package consensus

import (
	"math"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/consensus/flow"
)

// withProcessor gives a node two cores, of which its members keep so many busy. Each bulk
// entry costs it costMs more.
func (n *member) withProcessor(membersCores, costMs float64) {
	const millisecond = float64(time.Millisecond)
	began := n.now
	serving := func() time.Duration { return time.Duration(membersCores * float64(n.now-began) * millisecond) }
	used := func() time.Duration {
		return serving() + time.Duration(costMs*float64(len(n.diary.lines()))*millisecond)
	}
	n.core.config.Processor = Processor{Cores: 2, Used: used, Serving: serving}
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

func TestBulkLeavesTheMostPressedFollowerItsHeadroomWhateverAnEntryCosts(t *testing.T) {
	t.Parallel()
	for _, costMs := range []float64{1.5, 3, 8} {
		r := newRegion(t, 18, quick)
		leader, a, b, _, _ := r.settle()
		leader.withProcessor(0, costMs)
		a.withProcessor(0.3, costMs)
		b.withProcessor(1, costMs)
		busy := (1 + a.bulkPerSecond(1500)*costMs/1000) / 2
		if want := 1 - flow.MostHeadroom; busy < want-0.03 || busy > want+0.03 {
			t.Errorf("at %v ms an entry the follower is %.2f busy, want %.2f", costMs, busy, want)
		}
	}
}

func TestAFloodIsPacedFromItsFirstSecond(t *testing.T) {
	r := newRegion(t, 18, quick)
	_, a, b, _, _ := r.settle()
	b.withProcessor(0.8, 3)
	if busy := (0.8 + a.bulkPerSecond(0)*3/1000) / 2; busy > 1.03-flow.MostHeadroom {
		t.Errorf("the follower is %.2f busy", busy)
	}
}

func TestANodeWithNothingToSpareCannotStallBulk(t *testing.T) {
	r := newRegion(t, 19, quick)
	_, a, b, _, _ := r.settle()
	b.withProcessor(2, 0)
	if got, want := a.bulkPerSecond(500), float64(flow.LeastBulkPerSecond); got < want-2 || got > want+2 {
		t.Errorf("%v entries a second, want %v", got, want)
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

// withWait has the node's members wait so long for each turn, from now on.
func (n *member) withWait(wait time.Duration) {
	n.core.config.Processor.Wait = func() time.Duration { return wait }
}

func TestBulkGivesWayToMembersWhoWaitThoughTheCoresSeemIdle(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		waiting, dead []int // 0 is the leader
		want          float64
	}{
		"at one follower":                {waiting: []int{1}, want: flow.LeastBulkPerSecond},
		"at two followers":               {waiting: []int{1, 2}, want: flow.LeastBulkPerSecond},
		"at the leader":                  {waiting: []int{0}, want: flow.TricklePerSecond},
		"at three followers":             {waiting: []int{1, 2, 3}, want: flow.TricklePerSecond},
		"at two of three that are alive": {waiting: []int{1, 2}, dead: []int{3, 4}, want: flow.TricklePerSecond},
	} {
		leader, a, b, c, d := newRegion(t, 19, quick).settle()
		nodes := []*member{leader, a, b, c, d}
		for _, i := range test.waiting {
			nodes[i].withProcessor(0.5, 0)
			nodes[i].withWait(50 * time.Millisecond)
		}
		for _, i := range test.dead {
			nodes[i].cutPower()
		}
		if got := a.bulkPerSecond(500); got < test.want-2 || got > test.want+2 {
			t.Errorf("%s: %v entries a second, want %v", name, got, test.want)
		}
	}
}

func TestHeadroomGrowsWithTheMembersWait(t *testing.T) {
	_, a, b, _, _ := newRegion(t, 18, quick).settle()
	b.withProcessor(1, 3)
	b.withWait(10 * time.Millisecond)
	busy := (1 + a.bulkPerSecond(1500)*3/1000) / 2
	if want := 1 - flow.MostHeadroom - math.Pow(0.010/flow.LongestWaitSeconds, 2); busy < want-0.03 || busy > want+0.03 {
		t.Errorf("the follower is %.2f busy, want %.2f", busy, want)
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
