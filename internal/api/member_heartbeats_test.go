package api

import (
	"slices"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/httpd/door"
	"kestrelsound.coop/islandline/internal/store"
)

// A check that meets a change of leader can take a second.
func TestFeedsOutlastOneLateCheckButNotALostQuorum(t *testing.T) {
	for silence, want := range map[time.Duration]bool{0: true, 1500 * time.Millisecond: true, 3 * time.Second: false} {
		h := newHeartbeats(func(age time.Duration) bool { return silence <= age })
		if got := h.inTouch(); got != want {
			t.Errorf("%v after the last check that passed, feeds go on: %t", silence, got)
		}
	}
}

func TestAQuietFeedIsWokenOnlyIfItHasBeenSilentOrMustEnd(t *testing.T) {
	for _, c := range []struct{ quiet, spoke, ending, woken bool }{
		{quiet: true, spoke: true},
		{quiet: true, woken: true},
		{quiet: true, spoke: true, ending: true, woken: true},
		{spoke: true, woken: true},
	} {
		f := &feed{quiet: c.quiet, watch: new(store.Watch)}
		f.spoke.Store(c.spoke)
		if got := f.isDue(c.ending); got != c.woken || !f.isDue(false) {
			t.Errorf("%+v: woken is %t, or it missed the next beat too", c, got)
		}
	}
}

func TestStandbysBeatAsScreensDoForAWhileAfterANodeHasGone(t *testing.T) {
	h := newHeartbeats(nil)
	for _, c := range []struct {
		absent  door.Nodes
		lasting time.Duration
		beats   int
	}{
		{0, 10 * time.Second, 1},
		{0b10, time.Second / 2, 1}, {0b10, 14 * time.Second, 7}, {0b10, 8 * time.Second, 1},
		{0b110, time.Second / 2, 1}, {0b100, 14 * time.Second, 7}, {0, 8 * time.Second, 1},
	} {
		steps := 0
		for range c.lasting / beatStep {
			h.noteAbsent(c.absent)
			steps += h.standbySteps()
		}
		if steps != c.beats*len(h.standbys.slots) {
			t.Errorf("%+v: the wheel made %d steps of %d to a beat", c, steps, len(h.standbys.slots))
		}
	}
}

func TestAStandbyBeatsTenSecondsAfterItsLastLineUnlessANodeHasGone(t *testing.T) {
	const second = int64(time.Second / beatStep)
	for _, c := range []struct {
		told, beats []int64
		loss        int64
	}{
		{beats: []int64{10, 20, 30}},
		{told: []int64{3}, beats: []int64{13, 23}},
		{told: []int64{3, 12, 21}, beats: nil},
		{told: []int64{9, 20}, beats: []int64{19, 30}},
		{told: []int64{28}, loss: 29, beats: []int64{10, 20, 30, 30}}, // The first round is over in half a second.
	} {
		h := newHeartbeats(nil)
		f := &feed{standby: true, watch: new(store.Watch)}
		f.claimed.Store(true) // So a beat is only owed.
		h.join(f)
		var beats []int64
		for step := int64(1); step <= 30*second; step++ {
			if step == c.loss*second {
				h.noteAbsent(0b10)
			}
			if h.step(false); f.owesBeat.Swap(false) {
				beats = append(beats, (step+second-1)/second)
			}
			if step%second == 0 && slices.Contains(c.told, step/second) {
				f.toldAt.Store(step)
			}
		}
		if !slices.Equal(beats, c.beats) {
			t.Errorf("%+v: it beat in the seconds %v", c, beats)
		}
	}
}
