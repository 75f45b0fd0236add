package ledger_test

import (
	"testing"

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
