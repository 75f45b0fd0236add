package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func (s *story) replays(signed *order.Signed, want ledger.Receipt) {
	s.Helper()
	before := s.skerry.Books.Digest()
	if got, replayed, err := s.skerry.Submit(signed); got != want || !replayed || err != nil || s.skerry.Books.Digest() != before {
		s.Fatalf("the retry gives %+v, replayed %t, error %v; want only %+v again", got, replayed, err, want)
	}
}

func TestAPaymentIsMadeOnceHoweverOftenItIsSent(t *testing.T) {
	s := tell(t)
	signed := s.skerry.Sign(s.ada.Account, order.Pay{To: s.ben.Address(), Amount: 30}, s.ada.Secret)
	receipt, _, _ := s.skerry.Submit(signed)
	s.Now += 1 << 40
	s.skerry.Restart(s.skerry.Books)
	s.replays(signed, receipt)
	s.has(s.ada, 70)
	s.has(s.ben, 130)
}

func TestARefusalIsReplayedEvenOnceTheMoneyIsThere(t *testing.T) {
	s := tell(t)
	signed := s.skerry.Sign(s.ada.Account, order.Pay{To: s.ben.Address(), Amount: 101}, s.ada.Secret)
	receipt, _, _ := s.skerry.Submit(signed)
	s.refused(receipt, ledger.InsufficientFunds)
	s.ben.Pay(s.ada, 50)
	s.replays(signed, receipt)
}

func TestAnIDBelongsToOneOrderOfOneAccount(t *testing.T) {
	s := tell(t)
	first := s.skerry.Sign(s.ada.Account, order.Pay{To: s.ben.Address(), Amount: 1}, s.ada.Secret)
	s.skerry.Submit(first)

	other := first.Order
	other.Body = order.Pay{To: s.ben.Address(), Amount: 2}
	signed, _ := other.Sign(s.ada.Secret)
	s.rejected(s.skerry, signed, ledger.ErrIDReused)

	other.Account = s.ben.Account
	signed, _ = other.Sign(s.ben.Secret)
	if _, replayed, err := s.skerry.Submit(signed); replayed || err != nil {
		t.Fatalf("another account's use of the id: replayed %t, error %v", replayed, err)
	}
}

func TestAStrangerNeitherUsesUpAnIDNorLearnsItsAnswer(t *testing.T) {
	s := tell(t)
	forged := s.skerry.Sign(s.ada.Account, order.Pay{To: s.ben.Address(), Amount: 5}, s.ben.Secret)
	s.rejected(s.skerry, forged, ledger.ErrNotEntitled)
	genuine, _ := forged.Sign(s.ada.Secret)
	s.skerry.Submit(genuine)
	s.has(s.ada, 95)
	s.rejected(s.skerry, forged, ledger.ErrNotEntitled)
}

func TestAnOrderForElsewhereIsRejected(t *testing.T) {
	s := tell(t)
	pay := order.Pay{To: s.ben.Address(), Amount: 1}
	s.rejected(s.holm, s.skerry.Sign(s.ada.Account, pay, s.ada.Secret), ledger.ErrWrongRegion)
	s.rejected(s.skerry, s.skerry.Sign(99, pay, s.ada.Secret), ledger.ErrUnknownAccount)
	foreign, _ := order.Order{Network: charter.NetworkID{1}, Region: 1, Account: s.ada.Account, Body: pay}.Sign(s.ada.Secret)
	s.rejected(s.skerry, foreign, ledger.ErrWrongNetwork)
}

func TestAnOrderIsNotAppliedAfterItsTime(t *testing.T) {
	s := tell(t)
	o := order.Order{Network: s.Charter.Network, Region: 1, Account: s.ada.Account, Body: order.Pay{To: s.ben.Address(), Amount: 1}}
	for i, want := range []ledger.Refusal{ledger.Expired, ledger.Accepted} {
		o.ID[0], o.NotAfter = byte(i+1), s.Now-1+charter.Time(i)
		signed, _ := o.Sign(s.ada.Secret)
		receipt, _, _ := s.skerry.Submit(signed)
		s.refused(receipt, want)
	}
	s.has(s.ada, 99)
}

func TestEachOfficeHasOnlyItsOwnPowers(t *testing.T) {
	s := tell(t)
	officers := s.Regions[1]
	signers := map[string][]*charter.Secret{
		"member": {s.ada.Secret}, "operator": {officers.Operator}, "treasurer": {officers.Treasurer},
		"registrar": officers.Registrars[:1], "registrars": officers.Registrars, "foreign registrars": s.Regions[2].Registrars,
		"trustee": s.Trustees[:1], "trustees": s.Trustees[1:],
	}
	for _, c := range []struct {
		body    order.Body
		allowed map[string]bool
	}{
		{order.Pay{To: s.ada.Address(), Amount: 1}, map[string]bool{"treasurer": true}},
		{order.Freeze{Account: s.ben.Account}, map[string]bool{"registrar": true, "registrars": true}},
		{order.Recover{Account: s.ben.Account, Key: charter.Key{1}}, map[string]bool{"registrars": true}},
		{order.Enrol{Key: charter.Key{1}}, nil},
		{order.Issue{Number: 9, Amount: 1}, map[string]bool{"trustees": true}},
		{order.SetCap{Source: 2}, map[string]bool{"trustees": true}},
		{order.Reconcile{}, map[string]bool{"trustees": true}},
	} {
		for who, secrets := range signers {
			if _, _, err := s.skerry.Submit(s.skerry.Sign(charter.Treasury, c.body, secrets...)); (err == nil) != c.allowed[who] {
				t.Errorf("%s by the %s: error %v", c.body.Kind(), who, err)
			}
		}
		if c.body.Kind() != order.KindPay {
			s.rejected(s.skerry, s.skerry.Sign(s.ada.Account, c.body, s.ada.Secret), ledger.ErrNotEntitled)
		}
	}
}

func TestEveryReplicaChecksTheTrusteesForItself(t *testing.T) {
	s := tell(t)
	issue := s.skerry.Sign(charter.Treasury, order.Issue{Number: 7, Amount: 1000}, s.Trustees[0])
	twice, _ := issue.With(issue.Signers[0], issue.Signers[0])
	s.rejected(s.skerry, twice, ledger.ErrNotEntitled)
	forged, _ := issue.With(issue.Signers[0], order.Signer{Key: s.Trustees[1].Key()})
	s.rejected(s.skerry, forged, order.ErrSignature)
}

func TestAnIssueNumberIsAppliedOnceUnderAnyID(t *testing.T) {
	s := tell(t)
	s.accepted(s.holm.AsTrustees(order.Issue{Number: 2, Amount: 20}))
	s.accepted(s.holm.AsTrustees(order.Issue{Number: 1, Amount: 10}))
	s.refused(s.holm.AsTrustees(order.Issue{Number: 2, Amount: 20}), ledger.AlreadyIssued)
	s.refused(s.holm.AsTrustees(order.Issue{Number: 3, Amount: charter.MaxAmount}), ledger.Overflow)
	s.has(s.holm.Treasury(), 30)
}

func TestAPayrollPaysAllOrNone(t *testing.T) {
	s := tell(t)
	dee := s.skerry.Member("dee", 0)
	payroll := func(last charter.AccountID, amount charter.Amount) ledger.Receipt {
		return s.ada.Order(order.PayMany{Shares: []order.Share{{To: s.ben.Account, Amount: 60}, {To: last, Amount: amount}}})
	}
	s.refused(payroll(dee.Account, 41), ledger.InsufficientFunds)
	s.refused(payroll(99, 1), ledger.UnknownPayee)
	s.has(s.ben, 100)
	s.accepted(payroll(dee.Account, 40))
	s.has(s.ada, 0)
	s.has(s.ben, 160)
	s.has(dee, 40)
}

func TestTheLargestPayrollCannotWrapAround(t *testing.T) {
	s := tell(t)
	shares := make([]order.Share, order.MaxList)
	for i := range shares {
		shares[i] = order.Share{To: s.ben.Account, Amount: charter.MaxAmount}
	}
	s.refused(s.ada.Order(order.PayMany{Shares: shares}), ledger.InsufficientFunds)
}

func TestRefundsNeverExceedTheirPayment(t *testing.T) {
	s := tell(t)
	s.ada.Pay(s.ben, 30) // Line 2 of both histories.
	s.accepted(s.ben.Order(order.Refund{Posting: 2, Amount: 20}))
	s.refused(s.ben.Order(order.Refund{Posting: 2, Amount: 11}), ledger.RefundTooLarge)
	s.accepted(s.ben.Order(order.Refund{Posting: 2, Amount: 10}))
	s.has(s.ada, 100)
	s.historyEnds(s.ada, ledger.Paid, ledger.RefundReceived, ledger.RefundReceived)
	for _, line := range []uint64{0, 2, 3, 99} {
		s.refused(s.ada.Order(order.Refund{Posting: line, Amount: 1}), ledger.NotRefundable)
	}
}

func TestARefundToAnotherRegionThatComesBackCanBeMadeAgain(t *testing.T) {
	s := tell(t)
	s.ada.Pay(s.cai, 30)
	s.Settle()
	index := s.accepted(s.cai.Order(order.Refund{Posting: 1, Amount: 30}))
	s.refused(s.cai.Order(order.Refund{Posting: 1, Amount: 1}), ledger.RefundTooLarge)
	s.accepted(s.cai.Order(order.Cancel{Destination: s.skerry.ID, Index: index}))
	s.Settle()
	s.accepted(s.cai.Order(order.Refund{Posting: 1, Amount: 30}))
	s.Settle()
	s.has(s.ada, 100)
	s.historyEnds(s.ada, ledger.Exported, ledger.RefundReceived)
}

func TestBooksWhoseBalancesDoNotAddUpWillNotOpen(t *testing.T) {
	s := tell(t)
	balances := s.skerry.Books.Balances()
	balances[s.ada.Account]++
	if _, err := ledger.Open(s.skerry.Books, s.Founding, s.skerry.ID, balances); err == nil {
		t.Error("it opened with a balance too large")
	}
	if _, err := ledger.Open(s.skerry.Books, s.Founding, s.holm.ID, s.skerry.Books.Balances()); err == nil {
		t.Error("it opened as another region")
	}
}

func TestARegionAddedLaterJoinsByItsAmendment(t *testing.T) {
	s := tell(t)
	amendment := s.Amend(s.NewRegion(3))
	s.refused(s.ada.Order(order.Pay{To: charter.Address{Region: 3}, Amount: 5}), ledger.UnknownRegion)
	voe := s.Open(3, new(ledgertest.Books))
	s.Ledgers = append(s.Ledgers, voe)
	s.takes(voe, amendment, nil)
	dee := voe.Member("dee", 0)
	s.Settle()
	s.accepted(s.ada.Pay(dee, 5))
	s.Settle()
	s.has(dee, 5)
}
