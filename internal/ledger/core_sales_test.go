package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// atTheTill gives Ada a purse of 40 on Holm, where Cai has a till.
func atTheTill(t *testing.T) (s *story, purse ledgertest.Member) {
	s = tell(t)
	s.accepted(s.ada.Order(order.LoadPurse{Region: s.holm.ID, Amount: 40}))
	s.Settle()
	return s, s.ada.In(s.holm)
}

func (s *story) forSale(payer ledgertest.Member, name, try byte, amount charter.Amount) *order.Signed {
	payment := payer.Region.Sign(payer.Account, order.Pay{To: s.cai.Address(), Amount: amount}).Order
	payment.ID = order.ID{'s', 'a', 'l', 'e', name, 15: try}
	signed, _ := payment.Sign(payer.Secret)
	return signed
}

func (s *story) paySale(payer ledgertest.Member, name, try byte, amount charter.Amount) ledger.Receipt {
	s.Helper()
	receipt, _, err := payer.Region.Submit(s.forSale(payer, name, try, amount))
	if err != nil {
		s.Fatal(err)
	}
	return receipt
}

func TestHomesPaymentComesBackIfAPursePaidTheSaleDuringASplit(t *testing.T) {
	s, purse := atTheTill(t)
	index := s.accepted(s.paySale(s.ada, 1, 0, 15))
	s.accepted(s.paySale(purse, 1, 1, 15))
	s.holm.Restart(s.holm.Books)
	s.Settle()
	s.has(s.cai, 15)
	s.has(s.ada, 60)
	s.has(purse, 25)
	if export, _ := s.skerry.View.Export(s.holm.ID, index); export.Reason != certificate.AlreadyPaid {
		t.Errorf("it came back as %s", export.Reason)
	}
	s.passesTheDeepAudit()
}

func TestAPurseCannotPayASaleThatHomesPaymentHasReached(t *testing.T) {
	s, purse := atTheTill(t)
	s.accepted(s.paySale(s.ada, 1, 0, 15))
	s.skerry.Sail(s.holm)
	if s.holm.Covers(s.Now, &s.forSale(purse, 1, 1, 15).Order) {
		t.Error("the refusal would pass the budget")
	}
	s.refused(s.paySale(purse, 1, 1, 15), ledger.AlreadyPaid)
	s.has(s.cai, 15)
	s.passesTheDeepAudit()
}

func TestOnlyTheSameMembersFullPaymentKeepsASaleFromBeingPaid(t *testing.T) {
	for name, first := range map[string]func(s *story, purse ledgertest.Member){
		"another sale":   func(s *story, _ ledgertest.Member) { s.accepted(s.paySale(s.ada, 2, 0, 15)) },
		"another member": func(s *story, _ ledgertest.Member) { s.accepted(s.paySale(s.ben, 1, 0, 15)) },
		"too little":     func(s *story, _ ledgertest.Member) { s.accepted(s.paySale(s.ada, 1, 0, 1)) },
		"no sale":        func(s *story, _ ledgertest.Member) { s.accepted(s.ada.Pay(s.cai, 15)) },
		"a payment that was cancelled": func(s *story, _ ledgertest.Member) {
			index := s.accepted(s.paySale(s.ada, 1, 0, 15))
			s.accepted(s.ada.Order(order.Cancel{Destination: s.holm.ID, Index: index}))
			s.holm.Unload(s.skerry.Load(s.holm, control))
		},
		"a payment that was refused": func(s *story, purse ledgertest.Member) {
			s.accepted(purse.Pay(s.cai, 30))
			s.refused(s.paySale(purse, 1, 0, 15), ledger.InsufficientFunds)
			s.accepted(s.cai.Pay(purse, 30))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, purse := atTheTill(t)
			first(s, purse)
			s.Settle()
			s.accepted(s.paySale(purse, 1, 1, 15))
		})
	}
}

func TestAPaymentThatWaitsUnderACapHasNotPaidASale(t *testing.T) {
	s, purse := atTheTill(t)
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: 10}))
	s.accepted(s.paySale(s.ada, 1, 0, 15))
	s.Settle()
	s.accepted(s.paySale(purse, 1, 1, 15))
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID}))
	s.Settle()
	s.has(s.cai, 15)
	s.has(s.ada, 60)
}

// lastLine returns the number of the newest line in a member's history.
func lastLine(member ledgertest.Member) uint64 {
	return uint64(len(member.Region.Books.Postings(member.Account)))
}

// Ada shows Cai that home's payment is on its way too, and he gives the purse's back.
func TestASaleThatTheShopHasGivenBackIsPaidByTheOtherPayment(t *testing.T) {
	for refund, want := range map[charter.Amount]charter.Amount{15: 15, 14: 1} {
		s, purse := atTheTill(t)
		s.accepted(s.paySale(s.ada, 1, 0, 15))
		s.accepted(s.paySale(purse, 1, 1, 15))
		s.accepted(s.cai.Order(order.Refund{Posting: lastLine(s.cai), Amount: refund}))
		s.Settle()
		s.has(s.cai, want)
		s.refused(s.paySale(purse, 1, 2, 15), ledger.AlreadyPaid)
		s.passesTheDeepAudit()
	}
}

// refundHomesPayment has Ada pay a sale from home, and returns Cai's refund of it, which has yet to sail.
func (s *story) refundHomesPayment() order.Cancel {
	s.accepted(s.paySale(s.ada, 1, 0, 15))
	s.Settle()
	index := s.accepted(s.cai.Order(order.Refund{Posting: lastLine(s.cai), Amount: 15}))
	return order.Cancel{Destination: s.skerry.ID, Index: index}
}

func (s *story) cancelRefund(cancel order.Cancel) {
	s.accepted(s.cai.Order(cancel))
	s.skerry.Unload(s.holm.Load(s.skerry, control))
	s.holm.Unload(s.skerry.Load(s.holm, control))
}

func TestACancelledRefundGoesAgainIfThePurseHasPaidTheSaleMeanwhile(t *testing.T) {
	s, purse := atTheTill(t)
	cancel := s.refundHomesPayment()
	s.accepted(s.paySale(purse, 1, 1, 15))
	s.holm.Restart(s.holm.Books)
	s.cancelRefund(cancel)
	s.has(s.cai, 15)
	cancel.Index++
	s.cancelRefund(cancel)
	s.Settle()
	s.has(s.cai, 15)
	s.has(s.ada, 60)
	s.has(purse, 25)
	s.passesTheDeepAudit()
}

// A till and a statement know a refund only by the line that its export names.
func TestARefundThatGoesAgainStillNamesItsPayment(t *testing.T) {
	s, purse := atTheTill(t)
	cancel := s.refundHomesPayment()
	s.accepted(s.paySale(purse, 1, 1, 15))
	s.cancelRefund(cancel)
	first, _ := s.holm.View.Export(s.skerry.ID, cancel.Index)
	again, found := s.holm.View.Export(s.skerry.ID, cancel.Index+1)
	if !found || again.Refunds == 0 || again.Refunds != first.Refunds {
		t.Errorf("the refund of line %d went again as %+v", first.Refunds, again)
	}
}

func TestAStrandedRefundIsAdjustedIfThePurseHasPaidTheSaleMeanwhile(t *testing.T) {
	s, purse := atTheTill(t)
	s.refundHomesPayment()
	s.accepted(s.paySale(purse, 1, 1, 15))
	s.restartStreams()
	var held recovery.Confirmations
	if err := held.Add(s.Charter, append(s.skerry.Confirm(s.holm), s.holm.Confirm(s.skerry)...)); err != nil {
		t.Fatal(err)
	}
	round, _ := recovery.Round(t.Context(), s.Charter, s.holm.ID, &held, s.holm.Books, recovery.ApproveAll)
	for _, reconcile := range round.Orders("a stranded refund") {
		s.accepted(s.holm.AsTrustees(reconcile))
	}
	s.Settle()
	s.has(s.cai, 15)
	s.has(s.ada, 60)
	s.passesTheDeepAudit()
}

func TestACancelledRefundPaysTheSaleIfTheOtherPaymentWasRefundedToo(t *testing.T) {
	s, purse := atTheTill(t)
	cancel := s.refundHomesPayment()
	s.accepted(s.paySale(purse, 1, 1, 15))
	s.accepted(s.cai.Order(order.Refund{Posting: lastLine(s.cai), Amount: 15}))
	s.cancelRefund(cancel)
	s.Settle()
	s.refused(s.paySale(purse, 1, 2, 15), ledger.AlreadyPaid)
	s.has(s.cai, 15)
	s.passesTheDeepAudit()
}

func TestASaleStaysPaidIfItsRefundComesBack(t *testing.T) {
	s, purse := atTheTill(t)
	s.accepted(s.paySale(s.ada, 1, 0, 15))
	s.Settle()
	index := s.accepted(s.cai.Order(order.Refund{Posting: lastLine(s.cai), Amount: 15}))
	s.accepted(s.cai.Order(order.Cancel{Destination: s.skerry.ID, Index: index}))
	s.skerry.Unload(s.holm.Load(s.skerry, control))
	s.Settle()
	s.refused(s.paySale(purse, 1, 1, 15), ledger.AlreadyPaid)
	s.has(s.cai, 15)
	s.passesTheDeepAudit()
}
