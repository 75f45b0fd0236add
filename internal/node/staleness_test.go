package node_test

import (
	"context"
	"errors"
	"os"
	"sync"
	"testing"

	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// firstVerdict offers an order to a node as it is, until it says more than that it is busy.
func firstVerdict(t *testing.T, n *node.Node, signed *order.Signed) (answer replica.Answer, overBudget bool) {
	t.Helper()
	nodetest.Eventually(t, "a verdict", func(ctx context.Context) bool {
		answer = n.Submit(ctx, signed)[0]
		_, overBudget = errors.AsType[ingress.OverBudget](answer.Err)
		return overBudget || !errors.Is(answer.Err, replica.ErrBusy)
	})
	return answer, overBudget
}

func TestANodeThatWasAwayLetsNoOrderPastItsBudget(t *testing.T) {
	region := withBudget(t, smallBudget)
	wantBalance(t, region.Nodes[3], 1, 1_000_000)
	region.Stop(3)
	region.Do(1, longPayroll(2), region.Member(1))
	next := pay(region, 1, 2, 1)
	if answer, overBudget := firstVerdict(t, region.Start(3), next); !overBudget {
		t.Errorf("the node that was away answers %+v", answer)
	}
}

func TestNoNodeLetsAnOrderPastABudgetThatAnotherHasJustSeenSpent(t *testing.T) {
	region := withBudget(t, 6*smallBudget)
	region.Do(1, longPayroll(2), region.Member(1))
	for _, n := range region.Nodes {
		wantBalance(t, n, 1, 999_000)
		if !warns(n, "over_budget", "of its budget") {
			t.Fatal("one payroll should use most of the share")
		}
	}
	next := pay(region, 1, 2, 1)
	leader := region.Nodes[region.Leader()]
	if answer := offer(t, leader, region.Sign(1, longPayroll(2), region.Member(1)))[0]; answer.Err != nil {
		t.Fatalf("the last payroll gets %v", answer.Err)
	}
	var offers sync.WaitGroup
	for id, n := range region.Nodes {
		offers.Go(func() {
			if answer := n.Submit(nodetest.Patience(t), next)[0]; !errors.Is(answer.Err, replica.ErrBusy) {
				t.Errorf("node %d answers %+v", id, answer)
			}
		})
	}
	offers.Wait()
}

func TestNodesThatRestartStillHoldAKeyToItsBudget(t *testing.T) {
	region := withBudget(t, smallBudget)
	region.Do(1, longPayroll(2), region.Member(1))
	next := pay(region, 1, 2, 1)
	mustWait(t, region, "the next payment", next)
	region.Stop(3)
	region.StartAll()
	mustWait(t, region, "the payment, after one restart,", next)
	region.StopAll()
	region.StartAll()
	mustWait(t, region, "the payment, after five restarts,", next)
	for id, n := range region.Nodes {
		if !warns(n, "over_budget", "of its budget") {
			t.Errorf("the alarms of node %d are %v", id, n.Status().Alarms)
		}
	}
}

func TestANodeThatTookASnapshotHoldsAKeyToItsBudget(t *testing.T) {
	region := village(t)
	region.StopAll()
	for id, config := range region.Configs {
		config.BudgetBytes = smallBudget
		config.LogBytes = 16 << 10
		region.Configs[id] = config
	}
	region.StartAll()
	region.Do(1, longPayroll(2), region.Member(1))
	nodetest.Eventually(t, "an emptied node to need a snapshot", func(context.Context) bool {
		for range 50 {
			region.Submit(pay(region, 2, 3, 1))
			region.Submit(pay(region, 3, 2, 1))
		}
		region.Stop(3)
		if err := os.RemoveAll(region.Configs[3].DataDir); err != nil {
			t.Fatal(err)
		}
		region.StartAll()
		return region.Nodes[3].Consensus().SnapshotsReceived > 0
	})
	mustWait(t, region, "the next payment", pay(region, 1, 2, 1))
}
