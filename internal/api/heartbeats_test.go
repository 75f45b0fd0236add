package api

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

func TestTheBeatStopsWithTheLastFeedAndStartsWithTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var steps atomic.Int64
		h := newHeartbeats(func(time.Duration) bool { return steps.Add(1) > 0 })
		go h.run(t.Context())
		stepsInASecond := func() int64 {
			<-time.After(time.Second + beatStep/2)
			return steps.Swap(0)
		}
		for range 2 {
			if got := stepsInASecond(); got > 1 {
				t.Errorf("%d steps with no feed", got)
			}
			place := h.join(&feed{watch: new(store.Watch)})
			if got := stepsInASecond(); got != int64(time.Second/beatStep) {
				t.Errorf("%d steps with a feed", got)
			}
			h.leave(place)
		}
	})
}
