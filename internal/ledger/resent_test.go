package ledger_test

import (
	"errors"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// saves signs an order as a client does, and sends nothing.
func saves(by ledgertest.Member, body order.Body) *order.Signed {
	return by.Region.Naming(by.Region.Sign(by.Account, body, by.Secret), by.Secret)
}

func (s *story) deskOf(region *ledgertest.Region, registrar int) ledgertest.Member {
	return ledgertest.Member{Region: region, Secret: s.Regions[region.ID].Registrars[registrar]}
}

func TestAResentLimitLeavesALaterOneFromAnotherMachine(t *testing.T) {
	s := tell(t)
	saved := saves(s.deskOf(s.skerry, 0), order.GrantLimit{Account: s.ada.Account})
	s.accepted(s.decides(saves(s.deskOf(s.skerry, 1), order.GrantLimit{Account: s.ada.Account, Daily: 5})))
	s.refused(s.decides(saved), ledger.Superseded)
	s.refused(s.ada.Pay(s.ben, 50), ledger.OverDailyLimit)
	s.passesTheDeepAudit()
}

func TestALateOrderIsRefusedOnlyIfItWouldUndoALaterOne(t *testing.T) {
	type given struct {
		byDesk bool
		body   order.Body
	}
	cast := tell(t)
	ada, ben, holm, key := cast.ada.Account, cast.ben.Account, cast.holm.ID, charter.NewSecret().Key()
	terms := given{body: order.Standing{Region: holm, Cap: 9, Low: 1, High: 2}}
	limit, end := given{body: order.SetLimit{Daily: 9}}, given{body: order.EndStanding{Region: holm}}
	freeze, thaw := given{true, order.Freeze{Account: ada, Frozen: true}}, given{true, order.Freeze{Account: ada}}
	for name, c := range map[string]struct {
		late, later given
		want        ledger.Refusal
	}{
		"a limit after the same":              {limit, limit, ledger.Superseded},
		"a limit after a registrar's":         {limit, given{true, order.GrantLimit{Account: ada, Daily: 5}}, ledger.Superseded},
		"a registrar's limit after hers":      {given{true, order.GrantLimit{Account: ada}}, limit, ledger.Superseded},
		"a limit after another account's":     {limit, given{true, order.GrantLimit{Account: ben, Daily: 5}}, ledger.Accepted},
		"an allowance after a limit":          {terms, limit, ledger.Accepted},
		"an allowance after an idle end":      {terms, end, ledger.Superseded},
		"an allowance after an idle recall":   {terms, given{body: order.SendHome{Region: holm}}, ledger.Superseded},
		"an allowance after an end elsewhere": {terms, given{body: order.EndStanding{Region: 3}}, ledger.Accepted},
		"an end after an allowance":           {end, terms, ledger.Superseded},
		"a freeze after an idle thaw":         {freeze, thaw, ledger.Superseded},
		"a freeze after a freeze":             {freeze, freeze, ledger.Accepted},
		"a freeze after a thief's limit":      {freeze, limit, ledger.Accepted},
		"a key after its revocation":          {given{body: order.AddKey{Key: key}}, given{body: order.RevokeKey{Key: key}}, ledger.KeyKnown},
		"a key after another's revocation":    {given{body: order.AddKey{Key: key}}, given{body: order.RevokeKey{Key: charter.Key{1}}}, ledger.Accepted},
		"a revocation after its key":          {given{body: order.RevokeKey{Key: key}}, given{body: order.AddKey{Key: key}}, ledger.Accepted},
		"an invitation after its withdrawal":  {given{true, order.Invite{Invitation: key}}, given{true, order.Withdraw{Invitation: key}}, ledger.InvitationEnded},
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t)
			sign := func(g given) *order.Signed {
				if g.byDesk {
					return saves(s.deskOf(s.skerry, 0), g.body)
				}
				return saves(s.ada, g.body)
			}
			late := sign(c.late)
			s.decides(sign(c.later))
			s.skerry.Restart(s.skerry.Books)
			if got := s.decides(late).Refusal; got != c.want {
				t.Errorf("it is %s, want %s", got.Code(), c.want.Code())
			}
			s.passesTheDeepAudit()
		})
	}
}

func TestALateFreezeOfAReplacedPurseLeavesItsSuccessorThawed(t *testing.T) {
	s := tell(t)
	first, second, _ := s.outgrowPurse(func(ledgertest.Member) {})
	late := saves(s.deskOf(s.holm, 0), order.Freeze{Account: first.Account, Frozen: true})
	s.accepted(s.holm.AsRegistrars(order.Freeze{Account: second.Account}))
	if receipt, _, err := s.holm.Submit(late); err != nil || receipt.Refusal != ledger.Superseded {
		t.Errorf("it got %+v, %v", receipt, err)
	}
	s.passesTheDeepAudit()
}

func TestAnOrderIsTheSameWhateverItHasSeen(t *testing.T) {
	s := tell(t)
	for _, c := range []struct {
		by   ledgertest.Member
		body order.Body
	}{{s.ada, order.SetLimit{Daily: 9}}, {s.deskOf(s.skerry, 0), order.GrantLimit{Account: s.ada.Account, Daily: 5}}} {
		unnamed := s.skerry.Sign(c.by.Account, c.body, c.by.Secret)
		first := s.skerry.Naming(unnamed, c.by.Secret)
		receipt := s.decides(first)
		s.accepted(receipt)
		afresh := s.skerry.Naming(unnamed, c.by.Secret)
		if afresh.Seen == first.Seen || afresh.Digest() != first.Digest() {
			t.Errorf("the retry has seen %x, and has the digest %s", afresh.Seen, afresh.Digest())
		}
		s.replays(afresh, receipt)
		s.replays(unnamed, receipt)
	}
}

func TestLevel3NamesNothingAndRemembersNoIdleStop(t *testing.T) {
	s := tellOf(t, ledgertest.NewAtLevel3(2))
	limit := saves(s.ada, order.SetLimit{Daily: 9})
	if !limit.Seen.IsZero() {
		t.Errorf("level 3 has the version %x", limit.Seen)
	}
	named := limit.Order
	named.Seen = order.NeverSet
	signed, _ := named.Sign(s.ada.Secret)
	if _, _, err := s.skerry.Submit(signed); !errors.Is(err, ledger.NotActivated(charter.Level4)) {
		t.Errorf("level 3 answered %v", err)
	}
	key := charter.NewSecret().Key()
	s.refused(s.ada.Order(order.RevokeKey{Key: key}), ledger.UnknownKey)
	s.accepted(s.ada.Order(order.AddKey{Key: key}))
	s.accepted(s.ada.Order(order.SetLimit{Daily: 20}))
	s.skerry.Activate()
	s.accepted(s.decides(signed))
	s.passesTheDeepAudit()
}
