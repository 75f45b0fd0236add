package ledger_test

import (
	"errors"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

var maxOutage = charter.DefaultMaxOutage.Milliseconds()

func TestAHeldRegionMovesNoMoneyUntilThatVeryHoldIsEnded(t *testing.T) {
	s := tell(t)
	s.holm.NoteOutage(maxOutage)
	if s.holm.Fence().Hold.On() {
		t.Fatal("an outage that the charter allows holds the region")
	}
	s.holm.SetElapsed(5)
	s.holm.NoteOutage(maxOutage + 1)
	s.holm.Flush()
	s.holm.Restart(s.holm.Books.Clone())
	s.ada.Pay(s.cai, 7)
	before := s.holm.Balance(s.cai.Account)
	s.skerry.Sail(s.holm)
	s.takes(s.holm, s.Rotate(2), nil)
	s.holm.Reopen(4)
	s.rejected(s.holm, s.holm.Sign(s.cai.Account, order.Pay{To: s.ada.Address(), Amount: 1}, s.cai.Secret), ledger.ErrOnHold)
	if s.holm.Balance(s.cai.Account) != before {
		t.Error("a held region credited an import")
	}

	s.holm.Reopen(5)
	s.holm.Flush()
	s.skerry.Sail(s.holm)
	if s.holm.Balance(s.cai.Account) != before+7 {
		t.Error("the import is not credited once the region is reopened")
	}
}

func TestARestoredRegionSpendsNothingUntilItsFormerMachinesWouldBeHeld(t *testing.T) {
	s := tell(t)
	s.skerry.PutUpFence()
	s.skerry.SetElapsed(1000)
	s.skerry.NoteOutage(10 * maxOutage) // The backup's age holds nothing.
	s.skerry.NumberFence(7)
	entry := *s.Charter.Region(1)
	entry.Generation++
	restart := s.Sign(s.Charter.Next(charter.Amendment{Region: &entry, Fence: s.skerry.Fence().Number}).Draft())
	s.takes(s.skerry, restart, nil)
	s.Charter = s.skerry.Charter()

	lift := s.reconciliation(s.skerry, order.Reconcile{})
	s.skerry.SetElapsed(1000 + maxOutage - 1)
	if _, _, err := s.skerry.Apply(s.Now, lift); !errors.Is(err, ledger.ErrFenced) {
		t.Fatalf("just too early, the reconciliation got %v", err)
	}
	s.skerry.SetElapsed(1000 + maxOutage)
	if _, _, err := s.skerry.Apply(s.Now, lift); err != nil || s.skerry.Fence().Up {
		t.Errorf("after the wait it got %v", err)
	}
}
