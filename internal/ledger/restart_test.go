package ledger_test

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func (s *story) restartStreams() {
	s.skerry.Unload([][]byte{s.NewGeneration(2)})
	s.Settle()
	s.holm.MarkReconciled()
	s.Settle()
}

func TestARecallThatWasLostWithItsGenerationIsMadeAgain(t *testing.T) {
	s := tell(t)
	s.accepted(s.ada.Order(order.LoadPurse{Region: 2, Amount: 40}))
	s.Settle()
	s.accepted(s.ada.Order(order.SendHome{Region: 2}))
	s.restartStreams()
	s.has(s.ada, 100)
}

func TestARecallThatWasHonouredIsNotHonouredAgain(t *testing.T) {
	s := tell(t)
	s.accepted(s.ada.Order(order.LoadPurse{Region: 2, Amount: 40}))
	s.accepted(s.ben.Pay(s.cai, 7))
	s.Settle()
	s.accepted(s.ada.Order(order.SendHome{Region: 2}))
	s.Settle()
	s.accepted(s.ada.Order(order.LoadPurse{Region: 2, Amount: 1}))
	s.Settle()
	s.accepted(s.cai.Pay(s.ada.In(s.holm), 7))
	s.restartStreams()
	s.has(s.ada.In(s.holm), 8)
}

func TestAPurseThatItsHolderSentHomeIsNotFilledAgainByANewGeneration(t *testing.T) {
	s := tell(t)
	terms := order.Standing{Region: 2, Cap: 100, Low: 10, High: 40}
	s.accepted(s.ada.Order(terms))
	s.Settle()
	s.accepted(s.ada.In(s.holm).Order(order.SendHome{Region: 2}))
	s.Settle()
	s.restartStreams()
	s.has(s.ada, 100)

	s.accepted(s.ada.Order(terms))
	s.restartStreams()
	s.has(s.ada.In(s.holm), 40)
}

func TestEveryPurseIsRestatedHoweverManyStepsItTakes(t *testing.T) {
	s := tell(t)
	var travellers []ledgertest.Member
	for i := range 600 {
		traveller := s.skerry.Member(fmt.Sprint("traveller ", i), 1)
		s.accepted(traveller.Order(order.LoadPurse{Region: 2, Amount: 1}))
		travellers = append(travellers, traveller)
	}
	s.Settle()
	for _, traveller := range travellers {
		s.accepted(traveller.Order(order.SendHome{Region: 2}))
	}
	s.takes(s.skerry, s.NewGeneration(2), nil)
	if told := s.skerry.Size(s.skerry.Stream(2, control)) - certificate.Floor(1); told >= 600 {
		t.Errorf("one entry wrote %d records", told)
	}
	s.skerry.Restart(s.skerry.Books)
	s.Settle()
	s.holm.Restart(s.holm.Books)
	s.holm.MarkReconciled()
	s.Settle()
	for _, traveller := range travellers {
		s.has(traveller, 1)
	}
}

func TestARestoreRevivesNoRevokedKeyAtAPurseAndBansNoForgottenOne(t *testing.T) {
	s := tell(t)
	s.accepted(s.ada.Order(order.LoadPurse{Region: 2, Amount: 40}))
	s.Settle()
	backup, phone := s.skerry.Books.Clone(), s.Secret("new phone")
	replacePhone := func() {
		s.accepted(s.ada.Order(order.AddKey{Key: phone.Key()}))
		s.accepted(s.ada.Order(order.RevokeKey{Key: s.ada.Secret.Key()}))
		s.Settle()
	}
	replacePhone()
	s.skerry.Unload([][]byte{s.Rotate(1)})
	s.Settle()

	s.restore(s.skerry, backup)
	s.skerry.Unload(s.holm.Notices())
	s.reopen(s.skerry, order.Reconcile{Reason: "fire"})
	s.Settle()
	s.mayNotSpend(s.ada.In(s.holm))
	replacePhone()
	s.accepted(with(s.ada.In(s.holm), phone).Pay(s.cai, 1))
}

func TestCancellingAGrantThatACapHoldsEndsItsRequest(t *testing.T) {
	s := tell(t)
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: 1, Cap: 5}))
	s.accepted(s.ada.Order(order.Standing{Region: 2, Cap: 100, Low: 10, High: 40}))
	s.Settle()
	s.accepted(s.cancel(s.ada, 0))
	s.Settle()
	s.has(s.ada, 100)
	if asked := s.holm.View.Allowances(s.ada.In(s.holm).Account)[0].Asked; asked != 0 {
		t.Errorf("the purse still waits for %d", asked)
	}
}

func TestAThiefCannotUseUpAnAccountsKeys(t *testing.T) {
	s := tell(t)
	for i := range 300 {
		s.accepted(s.ada.Order(order.AddKey{Key: s.Secret("junk", i).Key()}))
		s.accepted(s.ada.Order(order.RevokeKey{Key: s.Secret("junk", i).Key()}))
	}
	owner := with(s.ada, s.Secret("new phone"))
	s.accepted(s.skerry.AsRegistrars(order.Recover{Account: owner.Account, Key: owner.Secret.Key()}))
	s.accepted(owner.Order(order.AddKey{Key: s.Secret("till").Key(), ReadOnly: true}))
	s.refused(owner.Order(order.AddKey{Key: s.Secret("junk", 0).Key()}), ledger.KeyKnown)
}

func TestAPurseKeepsFewKeysInItsRowHoweverManyItsHomeHasNamed(t *testing.T) {
	f := rob(t)
	keysOf := func(round int) (keys []charter.Key) {
		for i := range certificate.MaxKeys {
			keys = append(keys, charter.Key{1, byte(round), byte(i)})
		}
		return keys
	}
	for round := range 20 {
		f.tellHolm(certificate.VisitorChange{Home: f.ada.Account, Keys: keysOf(round)})
	}
	f.tellHolm(certificate.VisitorChange{Home: f.ada.Account, Keys: keysOf(0)})
	purse, _ := f.holm.Account(f.ada.In(f.holm).Account)
	if len(purse.Keys) > 3*certificate.MaxKeys || f.holm.MayRead(purse.ID, keysOf(0)[0]) {
		t.Errorf("the row has %d keys, or the first have come back", len(purse.Keys))
	}
}

func TestALoadNeverLandsInAPurseThatNoKeyCanOpen(t *testing.T) {
	s := tellOf(t, ledgertest.NewAtLevel3(2)) // From level 4 see TestTwoKeysThatRevokeEachOtherLeaveTheAccountToTheRegistrars.
	owner := with(s.ada, s.Secret("second device"))
	s.accepted(s.ada.Order(order.AddKey{Key: owner.Secret.Key()}))
	s.accepted(s.ada.Order(order.LoadPurse{Region: 2, Amount: 1}))
	s.Settle()
	s.accepted(s.ada.In(s.holm).Order(order.RevokeKey{Key: owner.Secret.Key()}))
	s.accepted(owner.Order(order.RevokeKey{Key: s.ada.Secret.Key()}))
	index := s.accepted(owner.Order(order.LoadPurse{Region: 2, Amount: 90}))
	s.Settle()
	s.exportIs(index, ledger.Refunded, certificate.NoKey)

	third := with(s.ada, s.Secret("third device"))
	s.accepted(owner.Order(order.AddKey{Key: third.Secret.Key()}))
	s.accepted(owner.Order(order.LoadPurse{Region: 2, Amount: 90}))
	s.Settle()
	s.accepted(third.In(s.holm).Pay(s.cai, 90))
	s.has(s.ada, 10) // The keyless purse was retired.
}
