package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func TestADismissedTreasurerReadsTheTreasuryNoMore(t *testing.T) {
	s := tell(t)
	rogue, successor := s.skerry.Treasury(), s.Secret("successor")
	his := []charter.Key{rogue.Secret.Key(), s.Secret("his other phone").Key()}
	for _, key := range his {
		s.accepted(rogue.Order(order.AddKey{Key: key, ReadOnly: true}))
	}
	entry := *s.Charter.Region(1)
	entry.Treasurers = []charter.Key{rogue.Secret.Key(), successor.Key()}
	s.takes(s.skerry, s.Amend(entry), nil)
	if !s.skerry.MayRead(charter.Treasury, his[1]) {
		t.Error("a reader was revoked, though no treasurer left")
	}

	entry.Treasurers = entry.Treasurers[1:]
	s.takes(s.skerry, s.Amend(entry), nil)
	s.skerry.Restart(s.skerry.Books)
	for i, key := range his {
		if s.skerry.MayRead(charter.Treasury, key) {
			t.Errorf("his key %d still reads the treasury", i)
		}
	}
	s.passesTheDeepAudit()
	s.refused(with(rogue, successor).Order(order.AddKey{Key: his[1], ReadOnly: true}), ledger.KeyKnown)
	s.accepted(with(rogue, successor).Order(order.AddKey{Key: s.Secret("auditor").Key(), ReadOnly: true}))
	s.passesTheDeepAudit()
}
