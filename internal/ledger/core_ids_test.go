package ledger_test

import (
	"errors"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// underID signs a treasury's order under an id of the caller's choosing.
func underID(region *ledgertest.Region, id order.ID, body order.Body, secrets ...*charter.Secret) *order.Signed {
	o := region.Sign(charter.Treasury, body).Order
	o.ID = id
	signed, _ := o.Sign(secrets...)
	return signed
}

func TestNoOfficerCanUseUpAnothersID(t *testing.T) {
	n := ledgertest.New(2)
	home, officers := n.Ledgers[0], n.Regions[1]
	ada, rogue := home.Member("ada", 1), officers.Registrars[0]
	invitation := n.Secret("invitation")
	home.AsRegistrars(order.Invite{Invitation: invitation.Key()})
	id := order.EnrolID(invitation.Key())
	orders := []*order.Signed{
		underID(home, id, order.Freeze{Account: 99}, rogue),
		underID(home, id, order.Issue{Number: 9, Amount: 10}, n.Trustees[:2]...),
		underID(home, id, order.Recover{Account: ada.Account, Key: n.Secret("phone").Key()}, officers.Registrars...),
		underID(home, id, order.Enrol{Key: n.Secret("newcomer").Key()}, invitation),
		underID(home, id, order.Pay{To: ada.Address(), Amount: 1}, officers.Treasurer),
	}
	var receipts []ledger.Receipt
	for i, signed := range orders {
		receipt, replayed, err := home.Submit(signed)
		if err != nil || replayed || i > 0 && receipt.Refusal != ledger.Accepted {
			t.Fatalf("the %s gets %+v, %v", signed.Body.Kind(), receipt, err)
		}
		receipts = append(receipts, receipt)
	}
	for i, signed := range orders {
		if receipt, replayed, _ := home.Submit(signed); !replayed || receipt != receipts[i] {
			t.Errorf("sent again, the %s gets %+v", signed.Body.Kind(), receipt)
		}
	}
	for _, signed := range []*order.Signed{
		underID(home, id, order.Freeze{Account: 98}, rogue, n.Secret("alias")),
		underID(home, id, order.Issue{Number: 10, Amount: 10}, n.Trustees[:2]...),
		underID(home, id, order.Pay{To: ada.Address(), Amount: 2}, officers.Treasurer),
	} {
		if _, _, err := home.Submit(signed); !errors.Is(err, ledger.ErrIDReused) {
			t.Errorf("its own signers' second %s gets %v", signed.Body.Kind(), err)
		}
	}
	if got := home.AsRegistrars(order.Withdraw{Invitation: invitation.Key()}); got.Refusal != ledger.AlreadyEnrolled {
		t.Errorf("withdrawing the invitation gets %+v", got)
	}
}

func TestAnOfficerWhoRepeatsAnothersOrderWithANewDeadlineDoesItOnce(t *testing.T) {
	n := ledgertest.New(1)
	home, registrars := n.Ledgers[0], n.Regions[1].Registrars
	open := underID(home, order.NewID(), order.Open{Members: []order.Member{{Key: n.Secret("ada").Key()}}}).Order
	submit := func(notAfter charter.Time, by *charter.Secret) (ledger.Receipt, error) {
		open.NotAfter = notAfter
		signed, _ := open.Sign(by)
		receipt, _, err := home.Submit(signed)
		return receipt, err
	}
	submit(0, registrars[0])
	if receipt, err := submit(n.Now+1000, registrars[1]); !errors.Is(err, ledger.ErrIDReused) {
		t.Errorf("after it was done: %+v, %v", receipt, err)
	}
	open.ID = order.NewID()
	submit(1, registrars[0])
	if receipt, err := submit(0, registrars[1]); err != nil || receipt.Refusal != ledger.Accepted {
		t.Errorf("after a copy that had expired: %+v, %v", receipt, err)
	}
}

func TestATreasurersRetryWithAFreshDeadlinePaysOnce(t *testing.T) {
	const hour = 3_600_000
	for _, deadline := range []string{"not_after", "deliver_by"} {
		s := tell(t)
		first, second := s.Regions[1].Treasurer, s.Secret("second treasurer")
		region := *s.Charter.Region(1)
		region.Treasurers = []charter.Key{first.Key(), second.Key()}
		s.takes(s.skerry, s.Amend(region), nil)
		s.accepted(s.skerry.AsTrustees(order.Issue{Number: 99, Amount: 1000}))
		id := order.NewID()
		for attempt, treasurer := range []*charter.Secret{first, second} {
			by := s.Now + 48*hour + charter.Time(attempt)*60_000
			pay := order.Pay{To: s.cai.Address(), Amount: 100, Memo: "invoice 17"}
			o := s.skerry.Sign(charter.Treasury, pay).Order
			o.ID = id
			if deadline == "not_after" {
				o.NotAfter = by
			} else {
				pay.DeliverBy = by
				o.Body = pay
			}
			signed, err := o.Sign(treasurer)
			if err != nil {
				t.Fatal(err)
			}
			s.skerry.Submit(signed)
		}
		s.Settle()
		if paid := s.cai.Balance(); paid != 100 {
			t.Errorf("sent again under its id with a new %s, a payment of 100 paid %d", deadline, paid)
		}
	}
}

func TestTheTrusteesRetryGetsItsReceiptAfterTheirQuorumWasRaised(t *testing.T) {
	s := tell(t)
	issue := s.skerry.Sign(charter.Treasury, order.Issue{Number: 7, Amount: 1000}, s.Trustees[:2]...)
	first, _, _ := s.skerry.Submit(issue)
	s.accepted(first)
	s.skerry.Unload([][]byte{s.SetQuorum(3)})
	s.skerry.Restart(s.skerry.Books)
	if again, replayed, err := s.skerry.Submit(issue); again != first || !replayed {
		t.Errorf("the retry gets %+v, %v", again, err)
	}
	s.rejected(s.skerry, s.skerry.Sign(charter.Treasury, order.Issue{Number: 8, Amount: 1}, s.Trustees[:2]...), ledger.ErrNotEntitled)
}
