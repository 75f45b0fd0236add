package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// outgrowPurse gives Ada a purse of 40, and has home replace it. Forget makes home name the first again.
func (s *story) outgrowPurse(meanwhile func(first ledgertest.Member)) (first, second ledgertest.Member, forget func()) {
	s.accepted(s.ada.Order(order.LoadPurse{Region: 2, Amount: 40}))
	s.Settle()
	first, backup := s.ada.In(s.holm), s.skerry.Books.Clone()
	meanwhile(first)
	s.addDevices(certificate.MaxLinks + 1)
	s.Settle()
	return first, s.ada.In(s.holm), func() {
		s.skerry.Restart(backup)
		s.skerry.Unload([][]byte{s.NewGeneration(1)})
		s.skerry.MarkReconciled()
		s.Settle()
	}
}

func (s *story) freezeAtHolm(purse ledgertest.Member) {
	s.accepted(s.holm.AsRegistrars(order.Freeze{Account: purse.Account, Frozen: true}))
}

func TestAPurseThatIsCurrentAgainTakesOverAFreeze(t *testing.T) {
	s := tell(t)
	first, second, forget := s.outgrowPurse(func(ledgertest.Member) {})
	s.freezeAtHolm(second)
	forget()
	s.accepted(s.ada.Order(order.LoadPurse{Region: 2, Amount: 5}))
	s.Settle()
	s.refused(first.Pay(s.cai, 5), ledger.AccountFrozen)
}

func TestAPurseThatIsCurrentAgainTakesOverAClosure(t *testing.T) {
	s := tell(t)
	_, second, forget := s.outgrowPurse(func(ledgertest.Member) {})
	s.accepted(s.holm.AsRegistrars(order.Close{Account: second.Account}))
	forget()
	index := s.accepted(s.ada.Order(order.LoadPurse{Region: 2, Amount: 5}))
	s.Settle()
	s.exportIs(index, ledger.Refunded, certificate.ClosedPayee)
}

func TestOneThawFreesWhatAReplacedPurseHolds(t *testing.T) {
	s := tell(t)
	first, second, _ := s.outgrowPurse(s.freezeAtHolm)
	s.has(first, 40)
	s.accepted(s.holm.AsRegistrars(order.Freeze{Account: second.Account}))
	s.holm.Restart(s.holm.Books)
	s.Settle()
	s.has(s.ada, 100)
	s.passesTheDeepAudit()
}

func TestAFreezeOfAReplacedPurseReachesItsSuccessor(t *testing.T) {
	s := tell(t)
	first, second, _ := s.outgrowPurse(func(ledgertest.Member) {})
	s.freezeAtHolm(first)
	s.accepted(s.holm.AsRegistrars(order.Freeze{Account: first.Account})) // It cannot show that it knows of the successor's last freeze.
	s.refused(second.Pay(s.cai, 5), ledger.AccountFrozen)
	s.passesTheDeepAudit()
}

func TestAThawDoesNotEndALaterFreezeOfAReplacedPurse(t *testing.T) {
	s := tell(t)
	first, second, _ := s.outgrowPurse(func(ledgertest.Member) {})
	s.freezeAtHolm(second)
	thaw := s.holm.Sign(charter.Treasury, s.holm.View.Replacing(order.Freeze{Account: second.Account}), s.Regions[2].Registrars[0])
	s.freezeAtHolm(first)
	if _, _, err := s.holm.Submit(thaw); err != nil {
		t.Fatal(err)
	}
	if purse, _ := s.holm.View.Account(second.Account); !purse.Frozen {
		t.Error("the old thaw has ended the new freeze")
	}
	if receipt := s.holm.AsRegistrars(s.holm.View.Replacing(order.Freeze{Account: second.Account})); receipt.Refusal != ledger.Accepted {
		t.Errorf("a thaw that names the new freeze is %s", receipt.Refusal.Code())
	}
	if report, _ := audit.Deep(t.Context(), s.Founding, s.holm.Books); len(report.Findings) > 0 {
		t.Errorf("the deep audit finds %v", report.Findings)
	}
}
