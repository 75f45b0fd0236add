package cli

import (
	"runtime"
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

func TestACollectionGivesTheThreadsBack(t *testing.T) {
	many := runtime.NumCPU() + 2
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(many))
	c, before := newCollector(), readHeap()
	c.collect(0)
	if readHeap().cycles == before.cycles || runtime.GOMAXPROCS(0) != many || c.collecting.Load() {
		t.Errorf("after it there are %d threads, and the heap is %+v", runtime.GOMAXPROCS(0), readHeap())
	}
}
