package node_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

func TestABesiegedPayersOtherOrderIsNotGivenTheFirstOnesReceipt(t *testing.T) {
	region := village(t)
	first := pay(region, 1, 2, 300)
	paid := region.Submit(first)
	for _, through := range region.Nodes {
		wantBalance(t, through, 1, 700) // Now it has the receipt.
		through.Flood(first)
	}
	other := first.Order
	other.Body = order.Pay{To: charter.Address{Region: region.ID, Account: 3}, Amount: 5}
	signed, err := other.Sign(region.Member(1))
	if err != nil {
		t.Fatal(err)
	}
	if answer := region.Submit(signed); !errors.Is(answer.Err, ledger.ErrIDReused) {
		t.Errorf("a payment that was never made got %+v", answer)
	}
	if answer := region.Submit(first); !answer.Replayed || answer.Receipt != paid.Receipt {
		t.Errorf("the first got %+v, and then %+v", paid, answer)
	}
}

// A restore voids every order that it forgot, and the tills still have them.
func TestCopiesOfAnOrderFromBeforeARestoreDoNotKeepItsPayerOut(t *testing.T) {
	region := village(t)
	void := pay(region, 1, 2, 1)
	loseAndRestore(t, region)
	wantFenced(t, region, region.Any().Node)
	liftFence(t, region)
	own := void.Order
	own.ID = order.NewID()
	own.Generation = 1
	signed, err := own.Sign(region.Member(1))
	if err != nil {
		t.Fatal(err)
	}
	rush := append(slices.Repeat([]*order.Signed{void}, 1000), signed)
	through := region.Any().Node
	for range 20 { // The node is taken in at first.
		err = through.Submit(nodetest.Patience(t), rush...)[1000].Err
		if err == nil {
			return
		}
	}
	t.Errorf("the payer still gets %v", err)
}

func restartBehindFence(t *testing.T, region *nodetest.Region, destroyed bool) (fence ledger.Fence, entry charter.Region) {
	nodetest.Eventually(t, "the fence's number", func(context.Context) bool {
		err := region.Any().Store.Read(func(l *ledger.Ledger) { fence = l.Fence() })
		return err == nil && fence.Number != 0
	})
	entry = *region.Network.Charter.Region(region.ID)
	entry.Generation++
	restart := region.Network.Charter.Next(charter.Amendment{Region: &entry, Fence: fence.Number, Destroyed: destroyed})
	submitToAll(t, region, region.Network.Sign(restart.Draft()))
	return fence, entry
}

func liftFence(t *testing.T, region *nodetest.Region) {
	fence, entry := restartBehindFence(t, region, true)
	lift := region.Sign(charter.Treasury, order.Reconcile{Fence: fence.Number, StatesCaps: true}).Order
	lift.Generation = entry.Generation
	signed, err := lift.Sign(region.Network.Trustees...)
	if err != nil {
		t.Fatal(err)
	}
	if answer := region.Submit(signed); answer.Err != nil || answer.Receipt.Refusal != ledger.Accepted {
		t.Fatalf("the reconciliation got %+v", answer)
	}
}

// Nothing is wrong with such an order but its time, so each copy would pass a check of its signature.
func TestCopiesOfAnOrderForAFutureGenerationDoNotKeepItsPayerOut(t *testing.T) {
	region := village(t)
	early := pay(region, 1, 2, 1).Order
	early.Generation = 1
	seen, err := early.Sign(region.Member(1))
	if err != nil {
		t.Fatal(err)
	}
	rush := append(slices.Repeat([]*order.Signed{seen}, 1000), pay(region, 1, 2, 1))
	through := region.Any().Node
	for range 20 { // The node may be taken in at first.
		if err = through.Submit(nodetest.Patience(t), rush...)[1000].Err; err == nil {
			return
		}
	}
	t.Errorf("after twenty rushes of copies the payer still gets: %v", err)
}
