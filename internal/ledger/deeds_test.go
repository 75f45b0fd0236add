package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func TestAPurseFollowsARecoveryThoughARegistrarHasSinceRetired(t *testing.T) {
	if knownbug.StillFails(t, "a-purse-misses-a-recovery-if-a-registrar-retires", "her new key is not the purse's") {
		return
	}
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
	if knownbug.StillFails(t, "a-replaced-purse-forgets-a-revocation", "the revoked key pays from the next purse") {
		return
	}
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
