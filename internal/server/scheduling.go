package server

import (
	"context"
	"os"
	"runtime"
	"time"
)

// threads are how many may run Go at once, while phones crowd in and otherwise.
//
// Go lets a goroutine keep a thread for 10 ms, and looks at no socket while all threads are
// taken, so on two cores an import beside a flush holds up every payment. Two spare threads
// let the kernel cut in. But a crowd's work is short, and leaves imports little. Spare threads
// then only take turns at the cores, and add a tenth to a payment: see journal/poller.md.
type threads struct{ crowded, calm int }

// shareCores keeps long work from standing in the way of short. GOMAXPROCS overrides it.
func shareCores() threads {
	preferShortTurns()
	cores := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") != "" {
		return threads{crowded: cores, calm: cores}
	}
	t := threads{crowded: max(cores, 2), calm: cores + 2}
	runtime.GOMAXPROCS(t.calm)
	return t
}

// follow changes the number only at a tick, since that stops the whole program for a moment.
func (t threads) follow(ctx context.Context, ticks <-chan time.Time, isCrowded func() bool) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if isCrowded() {
			runtime.GOMAXPROCS(t.crowded)
		} else {
			runtime.GOMAXPROCS(t.calm)
		}
	}
}
