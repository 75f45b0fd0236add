package server

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestTheRoomForGarbageIsCountedFromTheLastCollection(t *testing.T) {
	var watch heapWatch
	for _, step := range []struct {
		name string
		heap heapState
		used uint64
	}{
		{"just collected", heapState{live: 200, goal: 1200, allocated: 5000, cycles: 1}, 0},
		{"half is used", heapState{live: 200, goal: 1200, allocated: 5500, cycles: 1}, 50},
		{"most is used", heapState{live: 200, goal: 1200, allocated: 5850, cycles: 1}, 85},
		{"collected again", heapState{live: 200, goal: 1200, allocated: 5900, cycles: 2}, 0},
		{"no room at all", heapState{live: 1200, goal: 1200, allocated: 9000, cycles: 2}, 0},
	} {
		if used := watch.usedPercent(step.heap); used != step.used {
			t.Errorf("%s: %d%% is used", step.name, used)
		}
	}
}

func TestACollectionRunsThoughGoWouldStartNoneAndLeavesItsSetting(t *testing.T) {
	const seldom = 1_000_000
	defer debug.SetGCPercent(debug.SetGCPercent(seldom))
	runtime.GC()
	c, before := newCollector(), readHeap().cycles
	c.collect()
	setting := debug.SetGCPercent(-1) // That waits for one that is under way.
	if cycles := readHeap().cycles - before; cycles == 0 || setting != seldom || c.collecting.Load() {
		t.Errorf("there were %d collections, and the setting is %d", cycles, setting)
	}
}
