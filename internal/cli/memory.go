package cli

import (
	"cmp"
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/schedule"
)

const (
	// heapPercent of a node's memory is Go's. The rest is for the store's caches and the program.
	heapPercent = 65
	// A collection begins when duePercent of the room for garbage is used, which is before Go
	// would begin one. In a lull, joinPercent is enough.
	duePercent, joinPercent = 75, 35
	heapCheck               = 100 * time.Millisecond
	// notice is how long a lull takes to begin: this node's next tick, and then the leader's.
	notice = 2 * consensus.TickInterval
	// With fewer goroutines than this a node holds few connections, and collects quickly unaided.
	crowd = 3000
)

// budgetMemory trades memory for fewer collections, each of which shows in the
// slowest payments. GOGC and GOMEMLIMIT override it.
func budgetMemory(config home.Config) {
	if os.Getenv("GOGC") == "" && !config.Small {
		debug.SetGCPercent(400)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(cmp.Or(config.MemoryMiB, 2048) << 20 * heapPercent / 100)
	}
}

// A collector chooses when a node collects its garbage. With ten thousand connections that
// takes a core for a quarter of a second, which a node in a flood does not have. So it gives
// notice, and the leader holds imports back meanwhile: see consensus/lull.go.
type collector struct {
	collecting atomic.Bool
	lulls      chan struct{}
}

func newCollector() *collector { return &collector{lulls: make(chan struct{})} }

// hearOfLull never waits.
func (c *collector) hearOfLull() {
	select {
	case c.lulls <- struct{}{}:
	default:
	}
}

func (c *collector) run(ctx context.Context) {
	var watch heapWatch
	for tick := time.Tick(heapCheck); ; {
		enough, wait := uint64(duePercent), notice
		select {
		case <-ctx.Done():
			return
		case <-tick:
		case <-c.lulls:
			enough, wait = joinPercent, 0
		}
		if watch.usedPercent(readHeap()) >= enough && runtime.NumGoroutine() >= crowd {
			c.collect(wait)
			watch.usedPercent(readHeap())
		}
	}
}

// collect gives up the spare threads meanwhile. Go would take them for idle cores, and
// fill them with marking, at the members' cost.
func (c *collector) collect(after time.Duration) {
	c.collecting.Store(true)
	defer c.collecting.Store(false)
	time.Sleep(after)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(schedule.Cores()))
	runtime.GC()
}

// A heapState is in bytes, but for cycles. Allocated and cycles only grow.
type heapState struct{ live, goal, allocated, cycles uint64 }

func readHeap() heapState {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	metrics.Read(samples)
	return heapState{
		live: samples[0].Value.Uint64(), goal: samples[1].Value.Uint64(),
		allocated: samples[2].Value.Uint64(), cycles: samples[3].Value.Uint64(),
	}
}

// A heapWatch remembers the first state that it saw after the last collection.
type heapWatch struct{ collected heapState }

// usedPercent returns how much of the room for garbage has been used since then.
func (w *heapWatch) usedPercent(now heapState) uint64 {
	if now.cycles != w.collected.cycles {
		w.collected = now
	}
	if now.goal <= now.live {
		return 0 // Memory is short, and Go is collecting all that it dares.
	}
	return 100 * (now.allocated - w.collected.allocated) / (now.goal - now.live)
}
