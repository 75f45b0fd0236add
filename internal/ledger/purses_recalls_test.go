package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/order"
)

func (s *story) passesTheDeepAudit() {
	s.Helper()
	for _, region := range s.Ledgers {
		if deep, _ := audit.Deep(s.Context(), s.Founding, region.Books); len(deep.Findings) > 0 {
			s.Errorf("the deep audit of region %d finds %v", region.ID, deep.Findings)
		}
	}
}

func TestARecallLeavesTheLoadsThatWereMadeAfterIt(t *testing.T) {
	s := tell(t)
	s.accepted(s.ada.Order(order.LoadPurse{Region: s.holm.ID, Amount: 10}))
	s.Settle()

	// Both certificates come by hand, ahead of both requests.
	for _, load := range []order.LoadPurse{{Region: s.holm.ID, Amount: 20}, {Region: s.holm.ID, Amount: 60}} {
		s.accepted(s.ada.Order(order.SendHome{Region: s.holm.ID}))
		index := s.accepted(s.ada.Order(load))
		s.takes(s.holm, s.skerry.Slice(s.holm, exports, index, index+1), nil)
	}
	s.holm.Restart(s.holm.Books)
	s.Settle()
	s.has(s.ada.In(s.holm), 60)
	s.has(s.ada, 40)

	s.accepted(s.ada.Order(order.SendHome{Region: s.holm.ID}))
	s.Settle()
	s.has(s.ada, 100)
	s.passesTheDeepAudit()
}

func TestARecallThatMetAFreezeIsHonouredAtTheThaw(t *testing.T) {
	s := tell(t)
	s.accepted(s.ada.Order(order.LoadPurse{Region: s.holm.ID, Amount: 10}))
	s.Settle()
	purse := s.ada.In(s.holm)
	s.accepted(s.holm.AsRegistrars(order.Freeze{Account: purse.Account, Frozen: true}))
	s.accepted(s.ada.Order(order.SendHome{Region: s.holm.ID}))
	s.accepted(s.ada.Order(order.LoadPurse{Region: s.holm.ID, Amount: 60}))
	s.Settle()
	s.has(purse, 70)

	s.holm.Restart(s.holm.Books)
	s.accepted(s.holm.AsRegistrars(order.Freeze{Account: purse.Account}))
	s.Settle()
	s.has(purse, 60)
	s.has(s.ada, 40)
	s.passesTheDeepAudit()
}

func TestARecallIsHonouredHoweverManyLoadsOvertookIt(t *testing.T) {
	const later = 65
	s := tell(t)
	s.accepted(s.ada.Order(order.LoadPurse{Region: s.holm.ID, Amount: 10}))
	s.Settle()
	s.accepted(s.ada.Order(order.SendHome{Region: s.holm.ID}))
	for range later {
		s.accepted(s.ada.Order(order.LoadPurse{Region: s.holm.ID, Amount: 1}))
	}
	s.holm.Unload(s.skerry.Load(s.holm, exports))
	s.Settle()
	if held := s.ada.In(s.holm).Balance(); held != later {
		t.Errorf("the purse holds %d, and not just the %d loaded since", held, later)
	}
	s.passesTheDeepAudit()
}

func TestARecallLeavesJustTheLaterLoadsWhereverItFallsAmongThem(t *testing.T) {
	const loads = 11
	for earlier := 1; earlier <= loads; earlier++ {
		s := tell(t)
		// The new key is a control record for every load to overtake, even those before the recall.
		s.accepted(s.ada.Order(order.LoadPurse{Region: s.holm.ID, Amount: 1}))
		s.accepted(s.ada.Order(order.AddKey{Key: s.ben.Secret.Key()}))
		var later charter.Amount
		for i := 1; i <= loads; i++ {
			s.accepted(s.ada.Order(order.LoadPurse{Region: s.holm.ID, Amount: charter.Amount(i)}))
			if i == earlier {
				s.accepted(s.ada.Order(order.SendHome{Region: s.holm.ID}))
			}
			if i > earlier {
				later += charter.Amount(i)
			}
		}
		for step := range uint64(loads + 1) {
			index := step * 5 % (loads + 1) // Each once, out of order.
			s.takes(s.holm, s.skerry.Slice(s.holm, exports, index, index+1), nil)
		}
		s.holm.Restart(s.holm.Books)
		s.Settle()
		s.has(s.ada.In(s.holm), later)
		s.has(s.ada, 100-later)
		s.passesTheDeepAudit()
	}
}
