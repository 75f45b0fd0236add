package server

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/internal/cadence"
)

const (
	// A collection begins when duePercent of the room for garbage is used. The rest is more than
	// a node allocates meanwhile. If a peer is collecting, joinPercent is enough.
	duePercent, joinPercent = 85, 35
	heapCheck               = 100 * time.Millisecond
	// notice lets the leader hear of a collection, and the imports that it has let in be applied, before it begins.
	notice = 30 * time.Millisecond
	// sweeping is about how long Go goes on freeing garbage after it has marked the rest. Imports wait for that too.
	sweeping = 60 * time.Millisecond
	// A collection's end is looked for at each endCheck, until longestCollection.
	endCheck, longestCollection = 20 * time.Millisecond, 2 * time.Second
)

// A collector starts garbage collections early while phones crowd in.
//
// Left alone, Go starts one so late that every goroutine which allocates is made to mark, and the
// node nearly stops for a fifth of a second. Imports pause for a collection,
// so the nodes collect together. See journal/member-wait.md.
type collector struct {
	collecting atomic.Bool
	invited    chan struct{}
	// trigger is large enough that to allocate it makes Go ask whether a collection is due.
	trigger []byte
}

func newCollector() *collector { return &collector{invited: make(chan struct{}, 1)} }

// invite says that a peer is collecting. It never waits.
func (c *collector) invite() {
	select {
	case c.invited <- struct{}{}:
	default:
	}
}

func (c *collector) run(ctx context.Context, isCrowded func() bool) {
	var watch heapWatch
	for {
		enough := uint64(duePercent)
		select {
		case <-ctx.Done():
			return
		case <-time.After(cadence.Next(heapCheck)):
		case <-c.invited:
			enough = joinPercent
		}
		if watch.usedPercent(readHeap()) >= enough && isCrowded() {
			c.collect()
			watch.usedPercent(readHeap())
		}
	}
}

// collect is not runtime.GC, which goes on to sweep the whole heap at once, in the members' way.
func (c *collector) collect() {
	c.collecting.Store(true)
	defer c.collecting.Store(false)
	time.Sleep(notice)
	cycles := readHeap().cycles
	usual := debug.SetGCPercent(0)
	c.trigger = make([]byte, 64<<10)
	debug.SetGCPercent(usual)
	for began := time.Now(); readHeap().cycles == cycles && time.Since(began) < longestCollection; {
		time.Sleep(endCheck)
	}
	time.Sleep(sweeping)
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
