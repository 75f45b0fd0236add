package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func TestWhatASuspendedRegistrarLeftWaitingIsVoid(t *testing.T) {
	s := tell(t)
	officers := s.Regions[1]
	honest, stolen, letter, phone := officers.Registrars[0], officers.Registrars[1], s.Secret("letter"), s.Secret("his phone").Key()
	opened := s.skerry.AsRegistrars(order.Open{Members: []order.Member{{Key: order.MemberHash{1}.Placeholder()}}})
	newcomer := charter.Address{Region: 1, Account: charter.AccountID(opened.Number)}
	s.accepted(s.skerry.Order(charter.Treasury, order.Letters{Letters: []order.Letter{{Account: newcomer.Account, Number: 1, Key: letter.Key()}}}, stolen))
	s.accepted(s.skerry.Treasury().Order(order.AddKey{Key: stolen.Key(), ReadOnly: true}))
	handover := s.skerry.Sign(charter.Treasury, order.Recover{Account: newcomer.Account, Key: phone}, stolen)
	s.accepted(s.skerry.Order(charter.Treasury, order.Note{Errand: order.Recovery, Account: newcomer.Account, Draft: handover.Bytes()}, stolen))

	s.accepted(s.skerry.Order(charter.Treasury, order.Suspend{Officer: stolen.Key()}, honest, officers.Treasurer))
	s.skerry.Restart(s.skerry.Books)
	handover.Countersign(honest)
	if _, _, err := s.skerry.Submit(handover); !errors.Is(err, ledger.ErrSuspended) {
		t.Errorf("her hand-over, countersigned: %v", err)
	}
	s.refused(s.skerry.Order(charter.Treasury, order.NewClaim(s.Charter.Network, newcomer, phone, letter), honest), ledger.WrongLetter)
	if s.skerry.MayRead(charter.Treasury, stolen.Key()) {
		t.Error("she still reads the treasury")
	}
	s.passesTheDeepAudit()
}

func TestASuspendedTreasurersOtherKeysReadTheTreasuryNoMore(t *testing.T) {
	s := tell(t)
	rogue, phone := s.skerry.Treasury(), s.Secret("his other phone").Key()
	s.accepted(rogue.Order(order.AddKey{Key: phone, ReadOnly: true}))
	s.accepted(s.skerry.AsRegistrars(order.Suspend{Officer: rogue.Secret.Key()}))
	if s.skerry.MayRead(charter.Treasury, phone) || s.skerry.Access(charter.Treasury, rogue.Secret.Key()).MayRead {
		t.Error("he still reads the treasury")
	}
	s.passesTheDeepAudit()
}

func TestASuspendedOperatorsFollowerStaysDroppedHoweverTheSuspensionEnds(t *testing.T) {
	for name, end := range map[string]func(*story, charter.Key){
		"she is reinstated": func(s *story, operator charter.Key) {
			s.accepted(s.skerry.Order(charter.Treasury, order.Reinstate{Officer: operator, Number: 1}, s.Trustees...))
		},
		"she is replaced": func(s *story, _ charter.Key) {
			entry := *s.Charter.Region(1)
			entry.Operators = []charter.Key{s.Secret("her successor").Key()}
			s.takes(s.skerry, s.Amend(entry), nil)
		},
	} {
		for _, late := range []bool{false, true} { // Her grant may be in the log behind the suspension.
			t.Run(fmt.Sprint(name, ", late: ", late), func(t *testing.T) {
				s := tell(t)
				operator := s.Regions[1].Operator.Key()
				named := ledger.Follower{Number: 1, Key: s.Secret("the thief's follower").Key(), Operator: operator, Awaited: true}
				steps := []func(){
					func() { s.skerry.ReplaceFollower(ledger.Follower{}, named); s.skerry.Flush() },
					func() { s.accepted(s.skerry.AsRegistrars(order.Suspend{Officer: operator})) },
				}
				if late {
					slices.Reverse(steps)
				}
				steps[0]()
				steps[1]()
				end(s, operator)
				if got, want := s.skerry.View.Follower(), (ledger.Follower{Number: 1, Operator: operator}); got != want || len(s.skerry.Suspended()) > 0 {
					t.Errorf("the follower is %+v, and %v are suspended", got, s.skerry.Suspended())
				}
				s.passesTheDeepAudit()
			})
		}
	}
}

func TestOnlyATreasurersSuspensionEndsTheTreasurysAllowances(t *testing.T) {
	s := tell(t)
	officers := s.Regions[1]
	s.skerry.AsTrustees(order.Issue{Number: 9, Amount: 900})
	s.accepted(s.holm.Treasury().Order(order.Standing{Region: s.skerry.ID, Cap: 1, Low: 1, High: 1}))
	s.accepted(s.skerry.Treasury().Order(order.Standing{Region: s.holm.ID, Cap: 1000, Low: 100, High: 300}))
	s.Settle()
	drain := func() {
		s.accepted(s.holm.Treasury().Pay(s.cai, 300))
		s.Settle()
	}
	s.accepted(s.skerry.AsRegistrars(order.Suspend{Officer: officers.Operator.Key()}))
	drain()
	s.has(s.skerry.Treasury(), 300)

	s.accepted(s.skerry.AsTrustees(order.Reinstate{Officer: officers.Operator.Key(), Number: 1}))
	s.accepted(s.skerry.AsRegistrars(order.Suspend{Officer: officers.Treasurer.Key()}))
	drain()
	s.has(s.skerry.Treasury(), 300)
	s.passesTheDeepAudit()
}
