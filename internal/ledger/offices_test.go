package ledger_test

import (
	"slices"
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

func TestOneRegistrarCannotUseUpARegionsAccounts(t *testing.T) {
	if limit := ledger.LimitAdmitted(t, 10); limit > charter.MaxAccounts/2 {
		t.Errorf("one registrar may open %d accounts", limit)
	}
	s := tell(t)
	honest, crook := s.Regions[2].Registrars[0], s.Regions[2].Registrars[1]
	members := func(count int) order.Body {
		return order.Open{Members: slices.Repeat([]order.Member{{Key: crook.Key()}}, count)}
	}
	s.accepted(s.holm.Order(charter.Treasury, members(9), crook))
	s.refused(s.holm.Order(charter.Treasury, members(2), crook), ledger.Overflow)
	s.accepted(s.holm.Order(charter.Treasury, order.Invite{Invitation: s.Secret("tenth").Key()}, crook))
	s.holm.Restart(s.holm.Books)
	s.refused(s.holm.Order(charter.Treasury, order.Invite{Invitation: s.Secret("eleventh").Key()}, crook), ledger.Overflow)
	s.refused(s.holm.Order(charter.Treasury, members(1), crook, s.Secret("a stranger")), ledger.Overflow)
	s.accepted(s.holm.Order(charter.Treasury, members(1), honest))
}
