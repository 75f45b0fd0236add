package node_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/node"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/replica/agreement"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

func plant(t *testing.T, region *nodetest.Region, id charter.NodeID, signed *order.Signed) *node.Node {
	t.Helper()
	nodetest.CatchUp(t, region.Nodes[id]) // Or it may not yet know the payer.
	if err := region.Nodes[id].Plant(signed); err != nil {
		t.Fatal(err)
	}
	return region.Nodes[id]
}

func changeBuild(region *nodetest.Region, ids ...charter.NodeID) {
	for _, id := range ids {
		region.Stop(id)
		region.Configs[id] = region.Configs[id].OfBuild("another")
		region.StartAll()
	}
}

func awaitState(t *testing.T, n *node.Node, state agreement.State) {
	t.Helper()
	nodetest.Eventually(t, "the verdict "+string(state), func(context.Context) bool {
		verdict, err := n.Verdict()
		return err == nil && verdict.State == state
	})
}

func wantStopped(t *testing.T, region *nodetest.Region, id charter.NodeID, why string) {
	t.Helper()
	n, ctx := region.Nodes[id], nodetest.Patience(t)
	if status := n.Consensus(); status.Ready || n.Leads() || !strings.Contains(status.Waiting, why) || !raises(n, "ledger_disputed") {
		t.Errorf("node %d has the status %+v", id, n.Status())
	}
	if err := n.CatchUp(ctx); !errors.Is(err, replica.ErrBusy) {
		t.Errorf("node %d would answer a read: %v", id, err)
	}
	if answer := n.Submit(ctx, pay(region, 2, 1, 1))[0]; answer.Err != replica.ErrBusy {
		t.Errorf("node %d answers %+v", id, answer)
	}
	checkpoint, err := n.Checkpoint(certificate.Stream{Source: region.ID, Destination: region.ID + 1, Kind: certificate.Exports})
	if _, refusal := n.SignCheckpoint(checkpoint); err != nil || !errors.Is(refusal, replica.ErrBusy) {
		t.Errorf("node %d, asked to sign, says %v and %v", id, err, refusal)
	}
}

func wantAllToHold(t *testing.T, region *nodetest.Region, balance charter.Amount) {
	t.Helper()
	for _, n := range region.Nodes {
		nodetest.Eventually(t, "the alarms to end", func(context.Context) bool { return !raises(n, "replicas_differ") && !raises(n, "ledger_disputed") })
	}
	for _, n := range region.Nodes {
		wantBalance(t, n, 1, balance)
	}
}

// wantEvidence opens the ledger that a node kept.
func wantEvidence(t *testing.T, config node.Config, balance charter.Amount) {
	t.Helper()
	kept, _ := filepath.Glob(filepath.Join(config.DataDir, "disputed-ledger-*.backup"))
	if len(kept) != 1 {
		t.Fatalf("node %d has kept %v", config.ID, kept)
	}
	file, err := os.Open(kept[0])
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	books, _, err := store.Unpack(store.Config{Dir: t.TempDir(), Charter: config.Charter, Memory: store.Small}, file)
	if err != nil {
		t.Fatal(err)
	}
	defer books.Close()
	err = books.View(func(view *store.View) error {
		if got := view.Balance(1); got != balance {
			t.Errorf("the kept ledger has a balance of %d, not %d", got, balance)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestAReplicaThatDiffersKeepsItsLedgerAndRejoinsByItself(t *testing.T) {
	region := village(t)
	odd := plant(t, region, 3, pay(region, 1, 2, 1))
	nodetest.Eventually(t, "the copy", func(context.Context) bool { return raises(odd, "ledger_replaced") })
	wantAllToHold(t, region, 1000)
	wantEvidence(t, region.Configs[3], 999)
	region.Stop(3)
	region.StartAll()
	region.Submit(pay(region, 1, 2, 5))
	wantAllToHold(t, region, 995)
}

func TestALeaderThatDiffersUnderLoadGivesWayAndNoPaymentIsLost(t *testing.T) {
	region := village(t)
	odd := region.Nodes[region.Leader()]
	sound := region.Nodes[odd.ID()%charter.RegionSize+1]
	var payers sync.WaitGroup
	load, stop := context.WithCancel(t.Context())
	defer payers.Wait()
	defer stop()
	for range 8 {
		payers.Go(func() {
			for from := charter.AccountID(1); load.Err() == nil || from == 2; from = 3 - from {
				payment, answer := pay(region, from, 3-from, 1), replica.Answer{Err: replica.ErrBusy}
				for ctx := nodetest.Patience(t); answer.Err != nil && sound.WaitReady(ctx) == nil && ctx.Err() == nil; {
					answer = sound.Submit(ctx, payment)[0]
				}
			}
		})
	}
	plant(t, region, odd.ID(), pay(region, 1, 3, 1))
	nodetest.Eventually(t, "the copy", func(context.Context) bool { return raises(odd, "ledger_replaced") && !odd.Disputed() })
	stop()
	payers.Wait()
	wantAllToHold(t, region, 1000)
}

func TestAReplicaOfAnotherBuildStaysStoppedUntilAnOperatorDecides(t *testing.T) {
	region := village(t)
	changeBuild(region, 3)
	plant(t, region, 3, pay(region, 1, 2, 1))
	awaitState(t, region.Nodes[3], agreement.Outvoted)
	wantStopped(t, region, 3, "islandline recopy 3")
	region.Submit(pay(region, 1, 2, 5))

	region.StopAll()
	region.Start(3)
	wantStopped(t, region, 3, "different builds")
	for _, id := range []charter.NodeID{1, 2, 4, 5} {
		region.Start(id)
	}
	region.Submit(pay(region, 1, 2, 5))
	wantStopped(t, region, 3, "different builds")
	if _, err := region.Nodes[3].Recopy(0); err != nil {
		t.Fatal(err)
	}
	wantAllToHold(t, region, 990)
}

func TestAReplicaThatDiffersRaisesAnAlarmUntilItIsEmptied(t *testing.T) {
	region := village(t)
	changeBuild(region, 3)
	plant(t, region, 3, pay(region, 1, 2, 1))
	alarmed := func(context.Context) bool {
		region.Submit(pay(region, 2, 1, 1))
		return raises(region.Nodes[1], "replicas_differ")
	}
	nodetest.Eventually(t, "the alarm is raised", alarmed)
	region.Stop(3)
	os.RemoveAll(region.Configs[3].DataDir)
	region.StartAll()
	nodetest.Eventually(t, "the alarm ends", func(ctx context.Context) bool { return !alarmed(ctx) })
}

func TestAReplicaWithARowThatItsDigestMissedStopsAtTheNextSeal(t *testing.T) {
	region := withTinyVolumes(village(t))
	changeBuild(region, 3)
	region.Stop(3)
	rows, err := pebble.Open(filepath.Join(region.Configs[3].DataDir, "store"), &pebble.Options{DisableWAL: true})
	if err != nil {
		t.Fatal(err)
	}
	const unusedTable = 62
	if err := errors.Join(rows.Set([]byte{unusedTable, 1}, []byte{1}, pebble.NoSync), rows.Flush(), rows.Close()); err != nil {
		t.Fatal(err)
	}
	region.Start(3)
	region.Submit(pay(region, 1, 2, 5))
	awaitState(t, region.Nodes[3], agreement.Outvoted)
	region.Stop(3)
	region.Start(3)
	region.Submit(pay(region, 1, 2, 5))
	wantStopped(t, region, 3, "seal")
}

func TestARegionWhereNoThreeAgreeWaitsUntilANodeReturns(t *testing.T) {
	region := village(t)
	region.Stop(4)
	region.Submit(pay(region, 1, 2, 5)) // So node 4 will need a leader to catch up from.
	region.Stop(5)
	plant(t, region, 3, pay(region, 1, 2, 1))
	for id, n := range region.Nodes {
		awaitState(t, n, agreement.Undecided)
		wantStopped(t, region, id, "no three are known to hold the same")
	}
	region.Start(4)
	region.Submit(pay(region, 1, 2, 5))
	region.StartAll()
	wantAllToHold(t, region, 990)
}

func TestAnOperatorCanOverruleThreeNodesThatAreWrong(t *testing.T) {
	region := village(t)
	wrong, unlogged := []charter.NodeID{1, 2, 3}, pay(region, 1, 2, 1)
	changeBuild(region, 4, 5)
	for _, id := range wrong {
		plant(t, region, id, unlogged)
	}
	awaitState(t, region.Nodes[4], agreement.Outvoted)
	awaitState(t, region.Nodes[5], agreement.Outvoted)
	nodetest.Eventually(t, "the word to be taken", func(context.Context) bool {
		_, err := region.Nodes[1].Recopy(4)
		return err == nil
	})
	for _, id := range wrong[1:] {
		awaitState(t, region.Nodes[id], agreement.Outvoted)
		if _, err := region.Nodes[id].Recopy(0); err != nil {
			t.Fatal(err)
		}
	}
	wantAllToHold(t, region, 1000)
	wantEvidence(t, region.Configs[1], 999)
}

func TestARefusalThatNoOtherNodeMakesIsNeverGiven(t *testing.T) {
	region := village(t)
	release := sync.OnceFunc(region.Nodes[3].HoldVerdict())
	defer release()
	odd, payment := plant(t, region, 3, pay(region, 1, 2, 1000)), pay(region, 1, 2, 5)
	answered := make(chan replica.Answer, 1)
	go func() {
		answer := replica.Answer{Err: replica.ErrBusy}
		for ctx := nodetest.Patience(t); errors.Is(answer.Err, replica.ErrBusy) && odd.WaitReady(ctx) == nil; {
			answer = odd.Submit(ctx, payment)[0]
		}
		answered <- answer
	}()
	nodetest.Eventually(t, "the odd node to refuse", func(context.Context) bool { return odd.Counts().Refused > 0 })
	release()
	if answer := <-answered; answer.Err != replica.ErrUnknown {
		t.Errorf("the others paid, and the odd node answers %+v", answer)
	}
	wantBalance(t, region.Nodes[1], 1, 995)
}

func TestAReplicaWhoseBalanceWentBadInMemoryStartsAgainBeforeItHasItsCopy(t *testing.T) {
	region := village(t)
	changeBuild(region, 3) // So that it takes no copy by itself.
	nodetest.CatchUp(t, region.Nodes[3])
	if err := region.Nodes[3].FlipBalance(1); err != nil {
		t.Fatal(err)
	}
	payment := pay(region, 1, 2, 5)
	nodetest.Eventually(t, "the payment", func(ctx context.Context) bool { return region.Nodes[1].Submit(ctx, payment)[0].Err == nil })
	awaitState(t, region.Nodes[3], agreement.Outvoted)
	region.Stop(3)
	region.StartAll()
	wantAllToHold(t, region, 995)
	if !raises(region.Nodes[3], "store_set_aside") {
		t.Error("it has not kept its wrong ledger")
	}
}
