package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func TestANewcomerGetsNothingOfAMemberWhomARestoreForgot(t *testing.T) {
	s := tell(t)
	backup := s.skerry.Books.Clone()
	forgotten := s.skerry.Member("forgotten", 50)
	s.accepted(forgotten.Order(order.LoadPurse{Region: s.holm.ID, Amount: 30}))
	s.Settle()
	s.restore(s.skerry, backup)
	s.reopen(s.skerry, order.Reconcile{})
	newcomer := s.skerry.Member("newcomer", 1)
	s.skerry.Restart(s.skerry.Books)

	s.refused(s.ada.Pay(forgotten, 5), ledger.UnknownPayee)
	friend := s.holm.Member("friend", 7)
	s.Settle()
	index := s.accepted(friend.Pay(forgotten, 7))
	s.accepted(newcomer.Order(order.LoadPurse{Region: s.holm.ID, Amount: 1}))
	s.Settle()
	if export, _ := s.holm.View.Export(s.skerry.ID, index); export.Reason != certificate.UnknownPayee {
		t.Errorf("a payment to the forgotten address is %s (%s)", export.State, export.Reason)
	}
	s.has(friend, 7)
	s.has(newcomer, 0)
	s.has(newcomer.In(s.holm), 1)
	s.accepted(forgotten.In(s.holm).Pay(newcomer, 30))
	s.Settle()
	s.has(newcomer, 30)
	s.has(forgotten, 0)
	if deep, _ := audit.Deep(t.Context(), s.Founding, s.skerry.Books); len(deep.Findings) > 0 {
		t.Errorf("the deep audit finds %v", deep.Findings)
	}
}

func TestOfTheNumbersThatShareASlotOnlyOneNamesAnAccount(t *testing.T) {
	s := tell(t)
	s.takes(s.skerry, s.NewGeneration(1), nil)
	s.takes(s.skerry, s.NewGeneration(1), nil)
	late := s.skerry.Member("late", 0)
	for _, account := range []charter.AccountID{charter.Treasury, s.ben.Account, late.Account} {
		for generation := range 4 {
			number := charter.AccountID(generation*charter.MaxAccounts + account.Slot())
			if s.skerry.Exists(number) != (number == account) {
				t.Errorf("beside account %d, that %d exists is %t", account, number, number != account)
			}
		}
	}
}
