package consensus

import (
	"testing"
	"time"
)

// promisedPerSecond is the floor that the documents state. It is not the pacer's constant, so that lowering that fails here.
const promisedPerSecond = 8

func TestNoPressureHoldsBulkBelowEightEntriesASecondHoweverLongItLasts(t *testing.T) {
	t.Parallel()
	fill := func(n *member) { n.withProcessor(2, 0) }
	crush := func(n *member) {
		fill(n)
		n.withWait(time.Minute)
		n.core.config.Processor.Collecting = func() bool { return true }
	}
	// It is calm for one tick a second, so that the pace and not the trickle decides.
	flicker := func(n *member) {
		n.withProcessor(0.5, 0)
		ticks := 0
		n.core.config.Processor.Collecting = func() bool { ticks++; return ticks%20 != 0 }
	}
	for name, story := range map[string]struct {
		press         func(*member)
		pressed, dead []int // 0 is the leader
		payments      bool
	}{
		"one follower is full":               {press: fill, pressed: []int{1}},
		"the leader is full":                 {press: fill, pressed: []int{0}},
		"the leader is pressed in fits":      {press: flicker, pressed: []int{0}},
		"all five are crushed":               {press: crush, pressed: []int{0, 1, 2, 3, 4}},
		"the last three are crushed":         {press: crush, pressed: []int{0, 1, 2}, dead: []int{3, 4}},
		"payments crush the last three, too": {press: crush, pressed: []int{0, 1, 2}, dead: []int{3, 4}, payments: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, 19, quick)
			leader, a, b, c, d := r.settle()
			nodes := []*member{leader, a, b, c, d}
			for _, i := range story.pressed {
				story.press(nodes[i])
			}
			for _, i := range story.dead {
				nodes[i].cutPower()
			}
			r.run(1000)
			b.flood(1500)
			const spanSeconds = 5
			for span := range 6 {
				before := b.bulkApplied()
				for range spanSeconds * 100 {
					if story.payments {
						a.offer("payment", Urgent)
					}
					r.run(10)
				}
				// One entry may be on its way as the span ends.
				if got := b.bulkApplied() - before; got < spanSeconds*promisedPerSecond-1 {
					t.Fatalf("%d entries were applied in the %d s after second %d", got, spanSeconds, span*spanSeconds)
				}
			}
		})
	}
}

// bulkApplied returns how many of a flood's proposals the node has applied.
func (n *member) bulkApplied() (applied int) {
	for _, line := range n.diary.lines() {
		if line == "bulk" {
			applied++
		}
	}
	return applied
}
