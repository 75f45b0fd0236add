package node_test

import (
	"errors"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func TestABesiegedPayersOtherOrderIsNotGivenTheFirstOnesReceipt(t *testing.T) {
	region := village(t)
	first := pay(region, 1, 2, 300)
	paid := region.Submit(first)
	for _, through := range region.Nodes {
		wantBalance(t, through, 1, 700) // Now it has the receipt.
		through.Besiege(first)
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
