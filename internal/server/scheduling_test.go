package server

import (
	"context"
	"runtime"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/consensus/flow"
	"kestrelsound.coop/islandline/internal/replica"
)

func TestSpareThreadsGoWithACrowdAndComeBackAfterIt(t *testing.T) {
	usual := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(usual)
	for _, c := range []struct {
		crowded, flooded bool
		spare            int
	}{{true, false, 1}, {true, true, 2}, {false, true, 3}, {false, false, 3}} {
		ctx, stop := context.WithCancel(t.Context())
		ticks := make(chan time.Time, 1)
		ticks <- time.Time{}
		isCrowded := func() bool {
			stop()
			return c.crowded
		}
		threads{crowded: usual + 1, flooded: usual + 2, calm: usual + 3}.follow(ctx, ticks, isCrowded, func() bool { return c.flooded })
		if got := runtime.GOMAXPROCS(0); got != usual+c.spare {
			t.Errorf("%+v: there are %d threads on %d cores", c, got, usual)
		}
	}
}

func TestOnlyMoreThanATrickleOfLargeDeliveriesIsAFlood(t *testing.T) {
	stats := replica.Stats{LargeDeliveries: 1000}
	isFlooded := floodWatch(func() replica.Stats { return stats })
	for _, inASecond := range []uint64{0, 50, flow.TricklePerSecond + 1, 50, 0} {
		if stats.LargeDeliveries += inASecond; isFlooded() != (inASecond == 50) {
			t.Errorf("%d in a second were misjudged", inASecond)
		}
	}
}
