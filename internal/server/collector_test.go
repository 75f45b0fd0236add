package server

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestACollectionIsDueOnceMostOfTheRoomSinceTheLastIsUsed(t *testing.T) {
	var watch heapWatch
	for _, step := range []struct {
		name                          string
		live, goal, allocated, cycles uint64 // in MiB, but for the last
		due                           bool
	}{
		{"just collected", 200, 1200, 5000, 1, false},
		{"half is used", 200, 1200, 5500, 1, false},
		{"most is used", 200, 1200, 5750, 1, true},
		{"collected again", 200, 1200, 5900, 2, false},
		{"a small heap is left to Go", 4, 20, 5915, 2, false},
		{"and so is one at its limit", 1300, 1200, 9000, 2, false},
	} {
		if due := watch.isDue(heapState{step.live << 20, step.goal << 20, step.allocated << 20, step.cycles}); due != step.due {
			t.Errorf("%s: due is %v", step.name, due)
		}
	}
}

func TestACollectionRunsThoughGoWouldStartNoneAndLeavesItsSetting(t *testing.T) {
	const seldom = 1_000_000
	defer debug.SetGCPercent(debug.SetGCPercent(seldom))
	runtime.GC()
	var c collector
	before := readHeap().cycles
	c.collect()
	setting := debug.SetGCPercent(-1) // That waits for one that is under way.
	if cycles := readHeap().cycles - before; cycles == 0 || setting != seldom || c.collecting.Load() {
		t.Errorf("there were %d collections, and the setting is %d", cycles, setting)
	}
}
