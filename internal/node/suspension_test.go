package node_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

// Scans are answered from memory, and budgets judged, on the word of CurrentWithin.
func TestANodeThatWasSuspendedDoesNotTakeItselfToBeCurrent(t *testing.T) {
	region := village(t)
	var slept atomic.Int64
	region.Stop(1)
	config := region.Configs[1]
	config.Uptime = func() time.Duration { return consensus.Uptime() + time.Duration(slept.Load()) }
	region.Configs[1] = config
	sleeper := region.Start(1)
	nodetest.Eventually(t, "the node to be current", func(context.Context) bool { return sleeper.CurrentWithin(time.Hour) })

	for id := range region.Configs {
		if id != 1 {
			region.Stop(id) // So that it cannot catch up when it wakes.
		}
	}
	slept.Store(int64(week))
	if sleeper.CurrentWithin(time.Hour) {
		t.Error("after a week's sleep, it believes that it has all that was acknowledged an hour ago")
	}
}
