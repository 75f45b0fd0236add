package server

import (
	"context"
	"os"
	"runtime"
	"time"

	"kestrelsound.coop/islandline/internal/consensus/flow"
	"kestrelsound.coop/islandline/internal/replica"
)

// threads are how many may run Go at once, while phones crowd in, while a flood comes in beside them, and otherwise.
//
// Go lets a goroutine keep a thread for 10 ms, and looks at no socket while all threads are
// taken, so on two cores an import beside a flush holds up every payment. Two spare threads
// let the kernel cut in. But a crowd's work is short, and leaves imports little. Spare threads
// then only take turns at the cores, and add a tenth to a payment: see journal/poller.md.
// Beside a flood one spare is worth that, since each step of a round would queue for a thread: see journal/even-pace.md.
type threads struct{ crowded, flooded, calm int }

// shareCores keeps long work from standing in the way of short. GOMAXPROCS overrides it.
func shareCores() threads {
	preferShortTurns()
	cores := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") != "" {
		return threads{crowded: cores, flooded: cores, calm: cores}
	}
	t := threads{crowded: max(cores, 2), flooded: cores + 1, calm: cores + 2}
	runtime.GOMAXPROCS(t.calm)
	return t
}

// follow changes the number only at a tick, since that stops the whole program for a moment.
func (t threads) follow(ctx context.Context, ticks <-chan time.Time, isCrowded, isFlooded func() bool) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		switch crowded, flooded := isCrowded(), isFlooded(); {
		case !crowded:
			runtime.GOMAXPROCS(t.calm)
		case flooded:
			runtime.GOMAXPROCS(t.flooded)
		default:
			runtime.GOMAXPROCS(t.crowded)
		}
	}
}

// floodWatch returns a function to be called once a second. A mere trickle is no flood: the node then has no time to spare.
func floodWatch(stats func() replica.Stats) (isFlooded func() bool) {
	seen := stats().LargeDeliveries
	return func() bool {
		before := seen
		seen = stats().LargeDeliveries
		return seen-before > 2*flow.TricklePerSecond
	}
}
