package ledger_test

import (
	"errors"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// reopenUnreconciled restores a region as it is, and lets the other hear of that.
func (s *story) reopenUnreconciled(region, other *ledgertest.Region) {
	s.Settle()
	s.restore(region, region.Books)
	restart := s.NewGeneration(region.ID)
	s.takes(region, restart, nil)
	s.takes(other, restart, nil)
	s.accepted(region.AsTrustees(order.Reconcile{Fence: region.Fence().Number}))
	s.Settle()
}

func TestATopUpWaitsForTheReconciliationAndThenComesUnasked(t *testing.T) {
	s := tell(t)
	s.reopenUnreconciled(s.skerry, s.holm)
	s.accepted(s.ada.Order(order.Standing{Region: s.holm.ID, Cap: 50, Low: 10, High: 20}))
	holds := func(want charter.Amount) {
		t.Helper()
		if s.Settle(); s.ada.In(s.holm).Balance() != want {
			t.Fatalf("the purse holds %d, want %d", s.ada.In(s.holm).Balance(), want)
		}
	}
	holds(0)
	s.skerry.Flush()
	s.skerry.Restart(s.skerry.Books)
	s.accepted(s.skerry.MarkReconciled())
	holds(20)
}

func TestAPurseGoesHomeOnlyOnceItsRegionIsReconciled(t *testing.T) {
	s := tell(t)
	s.accepted(s.ada.Order(order.LoadPurse{Region: s.holm.ID, Amount: 20}))
	s.reopenUnreconciled(s.holm, s.skerry)
	signed := s.holm.Sign(s.ada.In(s.holm).Account, order.SendHome{Region: s.holm.ID}, s.ada.Secret)
	if _, _, err := s.holm.Submit(signed); !errors.Is(err, ledger.ErrUnreconciled) {
		t.Fatalf("before the corrections it gets %v", err)
	}
	s.accepted(s.holm.MarkReconciled())
	receipt, _, err := s.holm.Submit(signed)
	if s.accepted(receipt); err != nil || s.ada.In(s.holm).Balance() != 0 {
		t.Errorf("after them it gets %v", err)
	}
}

func TestARecallCanBeGivenAgainBehindTheFence(t *testing.T) {
	s := tell(t)
	s.accepted(s.ada.Order(order.Standing{Region: s.holm.ID, Cap: 50, Low: 10, High: 20}))
	s.Settle()
	s.restore(s.skerry, s.skerry.Books)
	restart := s.NewGeneration(s.skerry.ID)
	s.takes(s.skerry, restart, nil)
	s.takes(s.holm, restart, nil)
	s.accepted(s.ada.Order(order.SendHome{Region: s.holm.ID}))
	s.accepted(s.skerry.MarkReconciled())
	s.accepted(s.skerry.AsTrustees(order.Reconcile{Fence: s.skerry.Fence().Number}))
	if s.Settle(); s.ada.In(s.holm).Balance() != 0 || s.ada.Balance() != 100 {
		t.Errorf("she has %d at home, and %d in the purse", s.ada.Balance(), s.ada.In(s.holm).Balance())
	}
}
