package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// addDevices gives Ada so many more keys, and returns her as the last holds her account.
func (s *story) addDevices(count int) (last ledgertest.Member) {
	for device := range count {
		last = with(s.ada, s.Secret("device", device))
		s.accepted(s.ada.Order(order.AddKey{Key: last.Secret.Key()}))
	}
	return last
}

func TestANinthLinkRetiresAPurseWhichThenSendsHomeAllThatItGets(t *testing.T) {
	s := tell(t)
	s.accepted(s.ada.Order(order.Standing{Region: 2, Cap: 80, Low: 1, High: 40}))
	s.Settle()
	old := s.ada.In(s.holm)
	s.accepted(old.Pay(s.cai, 15))
	last := s.addDevices(certificate.MaxLinks + 1)
	s.Settle()
	s.has(s.ada, 85)
	s.mayNotSpend(old)

	s.holm.Restart(s.holm.Books)
	s.accepted(s.cai.Order(order.Refund{Posting: s.holm.Books.Posted(s.cai.Account), Amount: 5}))
	s.accepted(s.ben.Pay(old, 3))
	s.holm.Restart(s.holm.Books)
	s.Settle()
	s.has(s.ada, 93)

	s.refused(last.In(s.holm).Pay(s.cai, 40), ledger.InsufficientFunds) // The allowance has passed on, so that asks for a top-up.
	s.Settle()
	s.accepted(last.In(s.holm).Pay(s.cai, 40))
	s.passesTheDeepAudit()
}

func TestALoadThatARetirementOvertookComesBack(t *testing.T) {
	s := tell(t)
	index := s.accepted(s.ada.Order(order.LoadPurse{Region: 2, Amount: 40}))
	s.addDevices(certificate.MaxLinks + 1)
	s.holm.Unload(s.skerry.Load(s.holm, control))
	s.Settle()
	s.exportIs(index, ledger.Refunded, certificate.Recalled)
}

func TestALinkKeepsNoSignatureThatItsOrderDidNotNeed(t *testing.T) {
	s := tell(t)
	s.accepted(s.ada.Order(order.LoadPurse{Region: 2, Amount: 40}))
	tablet := with(s.ada, s.Secret("tablet"))
	signers := []*charter.Secret{tablet.Secret, s.ben.Secret, s.cai.Secret, s.ada.Secret}
	s.accepted(s.skerry.Order(s.ada.Account, order.AddKey{Key: tablet.Secret.Key()}, signers...))
	s.Settle()
	s.accepted(tablet.In(s.holm).Pay(s.cai, 40))
}

func TestEveryLinkCountsAsWork(t *testing.T) {
	s := tell(t)
	s.accepted(s.ada.Order(order.LoadPurse{Region: 2, Amount: 1}))
	s.addDevices(certificate.MaxLinks)
	const loads = 20
	for range loads {
		s.accepted(s.ada.Order(order.LoadPurse{Region: 2, Amount: 1}))
		s.accepted(s.skerry.AsRegistrars(order.Freeze{Account: s.ada.Account, Frozen: true}))
		s.accepted(s.skerry.AsRegistrars(order.Freeze{Account: s.ada.Account}))
	}
	for _, kind := range []certificate.Kind{exports, control} {
		slice, _ := certificate.Verify(s.Charter, s.skerry.Slice(s.holm, kind, 0, loads))
		if _, bites, _ := s.holm.View.Weigh(slice); len(bites) < 2 {
			t.Errorf("%d records with all their links are one bite of the stream of %v", loads, kind)
		}
	}
}

func TestARetiredPurseDoesNotSendARefusedHomecomingAgainUntilItIsRecalled(t *testing.T) {
	s := tell(t)
	s.accepted(s.ada.Order(order.LoadPurse{Region: 2, Amount: 40}))
	s.Settle()
	old := s.ada.In(s.holm)
	fill := func(by charter.Amount) {
		s.accepted(s.skerry.AsTrustees(order.Reconcile{Corrections: []order.Correction{{Amount: by}}, Loss: -by}))
	}
	room := charter.MaxAmount - s.skerry.View.Totals().Balances
	fill(room)
	s.addDevices(certificate.MaxLinks + 1)
	s.Settle()
	s.has(old, 40)

	fill(-room)
	s.accepted(s.ada.Order(order.SendHome{Region: 2}))
	s.Settle()
	s.has(s.ada, 100)
}

func TestARecallTakesAStrandedHomecomingThatHerOwnOrderHadSent(t *testing.T) {
	s := tell(t)
	s.accepted(s.ada.Order(order.LoadPurse{Region: 2, Amount: 40}))
	s.Settle()
	s.accepted(s.ada.In(s.holm).Order(order.SendHome{Region: 2}))
	s.accepted(s.ada.Order(order.SendHome{Region: 2}))
	s.skerry.Unload([][]byte{s.NewGeneration(1)})
	s.Settle()
	s.has(s.ada, 100)
}

func TestTheLastOfManyRecallsAtSeaLeavesOnlyTheLastLoad(t *testing.T) {
	s := tell(t)
	for range 3 * ledger.MaxOpenTrips {
		s.accepted(s.ada.Order(order.LoadPurse{Region: 2, Amount: 3}))
		s.accepted(s.ada.Order(order.SendHome{Region: 2}))
	}
	s.accepted(s.ada.Order(order.LoadPurse{Region: 2, Amount: 7}))
	s.holm.Unload(s.skerry.Load(s.holm, exports))
	s.Settle()
	s.has(s.ada.In(s.holm), 7)
	s.passesTheDeepAudit()
}

func TestAKeyRevokedAtThePurseCannotFoundAnotherAlone(t *testing.T) {
	s := tellOf(t, ledgertest.NewAtLevel3(2)) // From level 4 home hears of it, and freezes the account.
	loadTwice := func() {
		for range 2 { // The first comes back, and home founds the purse anew.
			s.accepted(s.ada.Order(order.LoadPurse{Region: 2, Amount: 10}))
			s.Settle()
		}
	}
	second, third := with(s.ada, s.Secret("second phone")), with(s.ada, s.Secret("third phone"))
	s.accepted(s.ada.Order(order.LoadPurse{Region: 2, Amount: 40}))
	s.accepted(s.ada.Order(order.AddKey{Key: second.Secret.Key()}))
	s.Settle()
	s.accepted(second.In(s.holm).Order(order.RevokeKey{Key: s.ada.Secret.Key()}))
	s.accepted(s.ada.Order(order.RevokeKey{Key: second.Secret.Key()}))
	loadTwice()
	if s.paysAtHolm(s.ada) {
		t.Fatal("the revoked key pays")
	}
	s.has(s.ada, 60)

	s.accepted(s.ada.Order(order.SendHome{Region: 2}))
	s.Settle()
	s.has(s.ada, 100)

	s.accepted(s.ada.Order(order.AddKey{Key: third.Secret.Key()}))
	loadTwice()
	s.accepted(third.In(s.holm).Pay(s.cai, 10))
	s.passesTheDeepAudit()
}

// paysAtHolm has a member's key try to pay from her current purse.
func (s *story) paysAtHolm(m ledgertest.Member) bool {
	receipt, _, err := s.holm.Submit(s.holm.Sign(m.In(s.holm).Account, order.Pay{To: s.cai.Address(), Amount: 1}, m.Secret))
	return err == nil && receipt.Refusal == ledger.Accepted
}
