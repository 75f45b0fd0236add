package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// travelWithTwoPhones gives Ada a second phone, and a purse on Holm.
func (s *story) travelWithTwoPhones() (second ledgertest.Member) {
	second = with(s.ada, s.Secret("second phone"))
	s.accepted(s.ada.Order(order.AddKey{Key: second.Secret.Key()}))
	s.newPurse()
	return second
}

func revoking(m ledgertest.Member) order.RevokeKey { return order.RevokeKey{Key: m.Secret.Key()} }

func (s *story) paysAtHome(m ledgertest.Member) bool {
	receipt, _, err := s.skerry.Submit(s.skerry.Sign(m.Account, order.Pay{To: s.ben.Address(), Amount: 1}, m.Secret))
	return err == nil && receipt.Refusal == ledger.Accepted
}

func TestAKeyRevokedAtOnePurseIsRevokedAtHomeAndAtTheOthers(t *testing.T) {
	s := tellOf(t, ledgertest.New(3))
	stolen, fara := s.travelWithTwoPhones(), s.Ledgers[2]
	s.accepted(s.ada.Order(order.LoadPurse{Region: fara.ID, Amount: 10}))
	s.Settle()
	s.accepted(s.ada.In(s.holm).Order(revoking(stolen)))
	s.Settle()
	if s.paysAtHome(stolen) || fara.MayRead(s.ada.In(fara).Account, stolen.Secret.Key()) || !s.paysAtHome(s.ada) {
		t.Error("the stolen key still works, or hers does not")
	}
	s.passesTheDeepAudit()
}

func TestAKeyIsBarredFromTheNextPurseWhileItsReportIsAtSea(t *testing.T) {
	for _, cured := range []bool{false, true} {
		s := tell(t)
		stolen, revoker := s.travelWithTwoPhones(), with(s.ada, s.Secret("third phone"))
		s.accepted(s.ada.Order(order.AddKey{Key: revoker.Secret.Key()}))
		s.Settle()
		s.accepted(revoker.In(s.holm).Order(revoking(stolen)))
		s.accepted(s.ada.Order(revoking(revoker)))
		if cured {
			cure := [][]byte{s.Cure(s.skerry.ID)}
			s.skerry.Unload(cure)
			s.holm.Unload(cure)
		}
		s.outgrowDeed()
		s.accepted(s.ada.Order(order.LoadPurse{Region: s.holm.ID, Amount: 5}))
		s.skerry.Sail(s.holm)
		s.holm.Restart(s.holm.Books.Clone())
		if s.paysAtHolm(stolen) || !s.paysAtHolm(s.ada) {
			t.Errorf("cured %t: the revoked key pays from the next purse, or hers does not", cured)
		}
		if s.Settle(); s.paysAtHome(stolen) {
			t.Errorf("cured %t: the revoked key pays at home", cured)
		}
		s.passesTheDeepAudit()
	}
}

func TestTwoKeysThatRevokeEachOtherLeaveTheAccountToTheRegistrars(t *testing.T) {
	s := tell(t)
	second := s.travelWithTwoPhones()
	s.accepted(s.ada.In(s.holm).Order(revoking(second)))
	s.accepted(second.Order(revoking(s.ada)))
	s.Settle()
	if s.paysAtHome(second) || s.paysAtHome(s.ada) || s.paysAtHolm(second) || s.paysAtHolm(s.ada) {
		t.Fatal("one of the two still pays")
	}
	s.refused(s.skerry.AsRegistrars(order.Freeze{Account: s.ada.Account}), ledger.RecoverFirst)

	recovered := with(s.ada, s.Secret("new phone"))
	s.accepted(s.skerry.AsRegistrars(order.Recover{Account: s.ada.Account, Key: recovered.Secret.Key()}))
	s.accepted(s.skerry.AsRegistrars(order.Freeze{Account: s.ada.Account}))
	restart := [][]byte{s.NewGeneration(s.holm.ID)}
	s.skerry.Unload(restart)
	s.holm.Unload(restart)
	s.Settle()
	s.has(recovered, 100) // The purse had no key, and came home.
	if !s.paysAtHome(recovered) {
		t.Error("the report has undone the recovery")
	}
	s.passesTheDeepAudit()
}

func TestARestoredHomeIsToldOfARevocationAgain(t *testing.T) {
	s := tell(t)
	stolen := s.travelWithTwoPhones()
	backup := s.skerry.Books.Clone()
	s.accepted(s.ada.In(s.holm).Order(revoking(stolen)))
	s.Settle()
	s.skerry.Restart(backup)
	s.skerry.Unload([][]byte{s.NewGeneration(s.skerry.ID)})
	if s.Settle(); s.paysAtHome(stolen) {
		t.Error("the revoked key pays")
	}
	s.passesTheDeepAudit()
}

// A gateway's thief strikes at a purse that has yet to hear that his key is confined. From level 5 home obeys that.
func TestADeclinedReportBarsNoLaterPurseInWhateverOrderHomeIsHeard(t *testing.T) {
	for _, backwards := range []bool{false, true} {
		s := tellOf(t, ledgertest.NewAtLevel4(2))
		gateway := s.travelWithTwoPhones()
		s.accepted(s.ada.Order(order.AddKey{Key: s.Secret("tablet").Key()}))
		s.accepted(gateway.Order(order.ConfineKey{Key: gateway.Secret.Key()}))
		s.accepted(gateway.In(s.holm).Order(revoking(s.ada)))
		s.accepted(s.ada.Order(revoking(gateway)))
		s.outgrowDeed()
		s.accepted(s.ada.Order(order.LoadPurse{Region: s.holm.ID, Amount: 5}))
		s.skerry.Sail(s.holm)

		first := s.skerry.Size(s.skerry.Stream(s.holm.ID, control))
		s.holm.Sail(s.skerry)
		for at := s.skerry.Size(s.skerry.Stream(s.holm.ID, control)); backwards && at > first; at-- {
			s.holm.Unload([][]byte{s.skerry.Slice(s.holm, control, at-1, at)})
		}
		if s.Settle(); !s.paysAtHome(s.ada) || !s.paysAtHolm(s.ada) {
			t.Errorf("backwards %t: a confined key has cost her her own", backwards)
		}
		s.passesTheDeepAudit()
	}
}

// At level 5 home declines a confined signer only for a key that came after its confinement.
func TestADeclinedReportOfALaterKeyBarsNoLaterPurse(t *testing.T) {
	for _, backwards := range []bool{false, true} {
		s := tell(t)
		gateway := s.travelWithTwoPhones()
		s.accepted(gateway.Order(order.ConfineKey{Key: gateway.Secret.Key()}))
		tablet := s.adding(s.ada, "tablet")
		s.refused(gateway.In(s.holm).Order(revoking(tablet)), ledger.UnknownKey)
		s.accepted(s.ada.Order(revoking(gateway)))
		s.outgrowDeed()
		s.accepted(s.ada.Order(order.LoadPurse{Region: s.holm.ID, Amount: 5}))
		if s.skerry.Sail(s.holm); s.paysAtHolm(tablet) {
			t.Error("the report barred nothing")
		}

		first := s.skerry.Size(s.skerry.Stream(s.holm.ID, control))
		s.holm.Sail(s.skerry)
		for at := s.skerry.Size(s.skerry.Stream(s.holm.ID, control)); backwards && at > first; at-- {
			s.holm.Unload([][]byte{s.skerry.Slice(s.holm, control, at-1, at)})
		}
		if s.Settle(); !s.paysAtHome(tablet) || !s.paysAtHolm(tablet) {
			t.Errorf("backwards %t: a confined key has cost her a later one", backwards)
		}
		s.passesTheDeepAudit()
	}
}

func TestNothingOfLevel4IsSentBeforeTheSwitchAndPursesAreToldAfterIt(t *testing.T) {
	s := tellOf(t, ledgertest.NewAtLevel3(2))
	gateway, old := s.travelWithTwoPhones(), with(s.ada, s.Secret("old phone"))
	s.skerry.Activate()
	s.holm.Activate()
	s.accepted(s.ada.Order(order.AddKey{Key: old.Secret.Key()}))
	s.accepted(gateway.Order(order.ConfineKey{Key: gateway.Secret.Key()}))
	s.accepted(s.ada.Order(order.LoadPurse{Region: s.holm.ID, Amount: 5}))
	cargo := s.skerry.Load(s.holm, control, exports)
	s.Settle()
	s.accepted(s.ada.In(s.holm).Order(revoking(old)))
	for _, raw := range append(cargo, s.holm.Load(s.skerry, control)...) {
		if slice, err := certificate.Verify(s.Charter, raw); err != nil || slice.Level() > charter.Level3 {
			t.Fatalf("a region of level 3 could not read a slice: %v", err)
		}
	}

	switched := [][]byte{s.Switch()}
	s.skerry.Unload(switched)
	s.holm.Unload(s.skerry.Load(s.holm, control)) // It overtakes the amendment, and must wait.
	confined := func() bool {
		purse, _ := s.holm.Account(s.ada.In(s.holm).Account)
		return slices.Contains(purse.Keys, ledger.AccountKey{Key: gateway.Secret.Key(), Confined: true})
	}
	if confined() {
		t.Error("the purse took a record of level 4 before the switch")
	}
	if s.Settle(); !confined() {
		t.Error("the purse does not know that the key is confined")
	}
	s.passesTheDeepAudit()
}

func TestATopUpAloneTellsAPurseWhichKeyIsConfined(t *testing.T) {
	s := tell(t)
	gateway := s.travelWithTwoPhones()
	s.accepted(s.ada.Order(order.Standing{Region: s.holm.ID, Cap: 40, Low: 50, High: 50}))
	s.skerry.Sail(s.holm)
	s.accepted(gateway.Order(order.ConfineKey{Key: gateway.Secret.Key()}))
	s.holm.Sail(s.skerry)
	s.holm.Unload(s.skerry.Load(s.holm, exports))
	s.has(s.ada.In(s.holm), 50)
	s.refused(gateway.In(s.holm).Pay(s.cai, 1), ledger.NeedsLimit)
	s.Settle()
	s.passesTheDeepAudit()
}

func TestAKeyThatIsGivenConfinedNeverHasMoreRightsAtAPurse(t *testing.T) {
	s := tellOf(t, ledgertest.NewAtLevel3(2))
	s.newPurse()
	gateway := with(s.ada, s.Secret("gateway"))
	add := s.skerry.Sign(s.ada.Account, order.AddKey{Key: gateway.Secret.Key(), Confined: true}, s.ada.Secret)
	if _, _, err := s.skerry.Submit(add); !errors.Is(err, order.ErrNewer) {
		t.Fatalf("below level 4 the order gets %v", err)
	}
	s.skerry.Activate()
	s.holm.Activate()
	s.accepted(s.ada.Order(add.Body))
	s.refused(gateway.Pay(s.ben, 1), ledger.NeedsLimit)
	if s.Settle(); s.holm.MayRead(s.ada.In(s.holm).Account, gateway.Secret.Key()) {
		t.Error("the purse has the key before it can know that it is confined")
	}

	s.skerry.Unload([][]byte{s.Switch()})
	s.Settle()
	s.refused(gateway.In(s.holm).Pay(s.cai, 1), ledger.NeedsLimit)
	s.accepted(s.ada.Order(order.SetLimit{Daily: 5}))
	s.Settle()
	s.accepted(gateway.In(s.holm).Pay(s.cai, 5))
	s.refused(gateway.In(s.holm).Pay(s.cai, 1), ledger.OverDailyLimit)
	s.passesTheDeepAudit()
}
