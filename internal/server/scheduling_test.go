package server

import (
	"context"
	"runtime"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/consensus/flow"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/sys/background"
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

func TestTheBackgroundIsLoweredOnlyInAFloodBesideACrowdAndWithThreadsToSpare(t *testing.T) {
	usual := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(usual)
	for _, c := range []struct {
		crowded, flooded bool
		spare            int
		lowered          bool
	}{{true, true, 2, runtime.GOOS == "linux"}, {true, true, 0, false}, {true, false, 2, false}, {false, true, 2, false}} {
		ctx, stop := context.WithCancel(t.Context())
		ticks, asked := make(chan time.Time, 2), 0
		ticks <- time.Time{}
		ticks <- time.Time{}
		isCrowded := func() bool {
			if asked++; asked == 2 {
				if stop(); background.Lowered() != c.lowered {
					t.Errorf("%+v is wrong", c)
				}
			}
			return c.crowded
		}
		threads{crowded: usual, flooded: usual + c.spare, calm: usual + c.spare}.follow(ctx, ticks, isCrowded, func() bool { return c.flooded })
		if stop(); background.Lowered() {
			t.Errorf("%+v: it outlasts the node", c)
		}
	}
}
