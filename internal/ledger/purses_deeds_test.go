package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func TestAPurseFollowsARecoveryThoughARegistrarHasSinceRetired(t *testing.T) {
	s := tell(t)
	s.accepted(s.ada.Order(order.LoadPurse{Region: 2, Amount: 40}))
	s.Settle()
	recovered := with(s.ada, s.Secret("new phone"))
	s.accepted(s.skerry.AsRegistrars(order.Recover{Account: s.ada.Account, Key: recovered.Secret.Key()}))
	region := *s.Charter.Region(1)
	region.Registrars = []charter.Key{region.Registrars[0], s.Secret("successor").Key()}
	amendment := s.Amend(region)
	s.skerry.Unload([][]byte{amendment})
	s.holm.Unload([][]byte{amendment})
	s.Settle()
	if purse, _ := s.holm.Account(recovered.In(s.holm).Account); !purse.MayRead(nil, recovered.Secret.Key()) {
		t.Error("her new key is not the purse's")
	}
}

func TestARevocationAtAPurseOutlastsThePurseAndItsSigner(t *testing.T) {
	s := tell(t)
	stolen := with(s.ada, s.Secret("stolen phone"))
	s.accepted(s.ada.Order(order.AddKey{Key: stolen.Secret.Key()}))
	s.outliveRevoker(func(by ledgertest.Member) {
		s.accepted(by.In(s.holm).Order(order.RevokeKey{Key: stolen.Secret.Key()}))
	})
	if s.paysAtHolm(stolen) {
		t.Error("the revoked key pays from the next purse")
	}
}

func TestAPurseThatIsCurrentAgainTakesOverARevocation(t *testing.T) {
	s := tell(t)
	stolen := with(s.ada, s.Secret("stolen phone"))
	s.accepted(s.ada.Order(order.AddKey{Key: stolen.Secret.Key()}))
	first := s.newPurse()
	backup := s.skerry.Books.Clone()
	s.accepted(s.newPurse().Order(order.RevokeKey{Key: stolen.Secret.Key()}))
	s.skerry.Restart(backup)
	s.skerry.Unload([][]byte{s.NewGeneration(1)})
	s.Settle()
	if purse, _ := s.holm.Account(first.Account); purse.Retired || !purse.MayRead(nil, s.ada.Secret.Key()) || purse.MayRead(nil, stolen.Secret.Key()) {
		t.Errorf("the first purse is %+v", purse)
	}
	s.passesTheDeepAudit()
}

func TestACancelForAReplacedPursePassesItsBudget(t *testing.T) {
	for network, newestMay := range map[*ledgertest.Network]bool{ledgertest.NewAtLevel3(3): false, ledgertest.New(3): true} {
		s := tellOf(t, network)
		dan := s.Ledgers[2].Member("dan", 0)
		cancel := order.Cancel{Destination: dan.Region.ID, Index: s.accepted(s.newPurse().Pay(dan, 20))}
		newest := s.outgrowDeed()
		s.skerry.Sail(s.holm)
		passes := func(key charter.Key) bool {
			return s.holm.View.Protects(s.Now, &order.Order{Account: s.ada.In(s.holm).Account, Body: cancel}, key)
		}
		if !passes(s.ada.Secret.Key()) || passes(newest.Key()) != newestMay || passes(s.ben.Secret.Key()) {
			t.Errorf("at level %d the cancel must pass for a key that can make it, and for no other", s.holm.Level())
		}
	}
}
