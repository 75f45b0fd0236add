// Sim runs seeded simulations of whole networks, and reports every seed that
// breaks a promise.
//
//	go run ./cmd/sim --for 10m     fresh seeds, on every core
//	go run ./cmd/sim --replay 42   one seed, with its story
package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/alecthomas/kong"

	"kestrelsound.coop/islandline/internal/lab/sim"
)

var options struct {
	Replay *uint64       `help:"Run this one seed, and tell its story."`
	For    time.Duration `default:"1m" help:"How long to go on starting seeds."`
	First  *uint64       `help:"The first seed. The default is a random one."`
	Seeds  uint64        `help:"Stop after this many seeds."`
}

func main() {
	kong.Parse(&options, kong.Description("Simulates whole networks under faults."))
	debug.SetGCPercent(400)
	if options.Replay != nil {
		if failure := sim.Run(*options.Replay, os.Stdout).Failure; failure != nil {
			fmt.Println(failure)
			os.Exit(1)
		}
		return
	}
	first := uint64(rand.Uint32()) * 1_000_000
	if options.First != nil {
		first = *options.First
	}
	if !soak(first, cmp.Or(options.Seeds, math.MaxUint64), time.Now().Add(options.For)) {
		os.Exit(1)
	}
}

func soak(first, seeds uint64, deadline time.Time) (passed bool) {
	fmt.Fprintln(os.Stderr, "the first seed is", first) // A crash would take it along.
	var (
		workers     sync.WaitGroup
		started     atomic.Uint64
		mu          sync.Mutex
		ran, failed uint64
		seen        = map[string]int{}
		seenBy      = map[string]int{} // how many seeds saw each event
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for time.Now().Before(deadline) {
				next := started.Add(1) - 1
				if next >= seeds {
					return
				}
				outcome := sim.Run(first+next, nil)
				mu.Lock()
				ran++
				for event, count := range outcome.Seen {
					seen[event] += count
					seenBy[event]++
				}
				if outcome.Failure != nil {
					failed++
					fmt.Printf("go run ./cmd/sim --replay %d  # %v\n", first+next, outcome.Failure)
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	fmt.Printf("%12s %9s  %s\n", "TIMES", "SEEDS", "EVENT")
	for _, event := range slices.Sorted(maps.Keys(seen)) {
		fmt.Printf("%12d %9d  %s\n", seen[event], seenBy[event], event)
	}
	fmt.Printf("seeds from %d: %d passed, %d failed\n", first, ran-failed, failed)
	return failed == 0
}
