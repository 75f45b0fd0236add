package node_test

import (
	"context"
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

const week = 7 * 24 * time.Hour

// blackOut stops the region, and starts it with clocks that are so far ahead of the true time.
func blackOut(region *nodetest.Region, ahead time.Duration) {
	region.StopAll()
	for id, config := range region.Configs {
		config.ClockSkew = ahead
		region.Configs[id] = config
	}
	region.StartAll()
}

func TestARegionThatWasLongOffSpendsOnlyOnItsOperatorsWord(t *testing.T) {
	region := village(t)
	blackOut(region, charter.DefaultMaxOutage-time.Hour)
	earlier := pay(region, 1, 2, 1)
	if answer := region.Submit(earlier); answer.Err != nil {
		t.Fatalf("after an ordinary power cut a payment got %+v", answer)
	}

	payment := pay(region, 1, 2, 10)
	for range 2 { // Another restart does not make it forget.
		blackOut(region, week)
		if answer := region.Submit(payment); !errors.Is(answer.Err, ledger.ErrOnHold) {
			t.Fatalf("after a week a payment got %+v", answer)
		}
	}
	if answer := region.Submit(earlier); !answer.Replayed {
		t.Errorf("a retry got %+v", answer)
	}
	wantBalance(t, region.Nodes[1], 1, 999)
	if !raises(region.Nodes[1], "on_hold") {
		t.Error("no alarm says why")
	}

	nodetest.Eventually(t, "the operator's word", func(ctx context.Context) bool { return region.Any().Reopen(ctx) == nil })
	if answer := region.Submit(payment); answer.Err != nil {
		t.Fatalf("on the operator's word the payment got %+v", answer)
	}
	wantBalance(t, region.Any().Node, 1, 989)
}

// The trustees state that they are destroyed, and are wrong.
func TestLostMachinesWhoseClocksWereWipedAcknowledgeNoPayment(t *testing.T) {
	if knownbug.StillFails(t, "lost-machines-that-cannot-know-still-spend", `the lost machines acknowledged a payment`) {
		return
	}
	region := village(t)
	backup := backUp(t, region)
	region.StopAll()
	lost := maps.Clone(region.Configs)
	for id, config := range lost {
		config.HomeDir = t.TempDir()
		config.DataDir = t.TempDir()
		config.RunDir = t.TempDir()
		restoreAsFounder(t, config, backup)
		region.Configs[id] = config
	}
	region.StartAll()
	liftFence(t, region)

	region.Configs = lost
	blackOut(region, time.Until(time.Unix(0, 0)))
	if answer := region.Submit(pay(region, 1, 2, 1000)); answer.Err == nil {
		t.Error("the lost machines acknowledged a payment")
	}
}

func TestTheWaitOfARestoredRegionCountsDownThoughNobodySendsAnOrder(t *testing.T) {
	region := village(t)
	loseAndRestore(t, region)
	n := region.Any().Node
	restartBehindFence(t, region, false)

	waits := map[node.Alarm]bool{}
	nodetest.Eventually(t, "a shorter wait", func(context.Context) bool {
		for _, alarm := range n.Status().Alarms {
			if strings.Contains(alarm.Text, "must run for") {
				waits[alarm] = true
			}
		}
		return len(waits) >= 3
	})
}

func TestARestoredRegionWhoseFoundersHaveMetDoesNotAskForThem(t *testing.T) {
	region := village(t)
	backup := backUp(t, region)
	region.StopAll()
	for _, config := range region.Configs {
		restoreAsFounder(t, config, backup)
	}
	const asks = "its founders must"
	if first := region.Start(1); !warns(first, "fenced", asks) {
		t.Errorf("alone, a founder says %v", first.Status().Alarms)
	}
	for id := charter.NodeID(2); id <= charter.RegionSize; id++ {
		region.Start(id)
	}
	nodetest.Eventually(t, "the fence to be numbered", func(context.Context) bool {
		for id, n := range region.Nodes {
			if n.Consensus().ClusterID != 0 && warns(n, "fenced", asks) {
				t.Fatalf("node %d has met the others, and says %v", id, n.Status().Alarms)
			}
		}
		return warns(region.Nodes[1], "fenced", "restart its streams")
	})
}
