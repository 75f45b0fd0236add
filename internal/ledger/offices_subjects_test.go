package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

const week = 7 * 24 * 3600 * 1000

// kept gives an order just as it was drafted, with the signatures of both registrars or two trustees.
func (s *story) kept(region *ledgertest.Region, body order.Body) ledger.Receipt {
	if body.Kind() == order.KindSetCap {
		return region.Order(charter.Treasury, body, s.Trustees[:2]...)
	}
	return region.Order(charter.Treasury, body, s.Regions[region.ID].Registrars...)
}

func TestAnOlderCapNeverUndoesANewerOne(t *testing.T) {
	s := tell(t)
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: 1, Cap: 50}))
	renewal := s.holm.View.Replacing(order.SetCap{Source: 1, Cap: 100})
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: 1, Cap: 1}))
	s.ada.Pay(s.cai, 100)
	s.takes(s.holm, s.NewGeneration(1), nil)
	s.holm.Restart(s.holm.Books)

	s.refused(s.kept(s.holm, renewal), ledger.Superseded)
	if held := peerOf(s.holm, s.skerry).Cap; held != 1 {
		t.Errorf("the cap is %d", held)
	}
}

func TestAnOlderRecoveryNeverUndoesANewerOneWhateverTheClocksSay(t *testing.T) {
	for _, weeksKept := range []charter.Time{-57, 0, 57} {
		s := tell(t)
		lostAtSea := order.Recover{Account: s.ada.Account, Key: s.Secret("second phone").Key()}
		s.accepted(s.skerry.AsRegistrars(order.Recover{Account: s.ada.Account, Key: s.Secret("third phone").Key()}))
		s.Now += weeksKept * week

		s.refused(s.kept(s.skerry, lostAtSea), ledger.Superseded)
		s.accepted(with(s.ada, s.Secret("third phone")).Pay(s.ben, 1))
		lostAtSea.Account = s.ben.Account
		s.accepted(s.kept(s.skerry, lostAtSea))
	}
}

func TestCapsDraftedFarFromTheRegionAreTakenInTheirOrder(t *testing.T) {
	s := tell(t)
	first := s.holm.Sign(charter.Treasury, order.SetCap{Source: 1, Cap: 100}, s.Trustees[:2]...)
	second := order.SetCap{Source: 1, Cap: 1, Replaces: first.Digest()}
	s.refused(s.kept(s.holm, second), ledger.Superseded)
	s.holm.Submit(first)
	s.accepted(s.kept(s.holm, second))
}

func TestAnOrderWaitsForTheGenerationThatItNames(t *testing.T) {
	s := tell(t)
	backup := s.skerry.Books.Clone()
	draft := s.skerry.Sign(charter.Treasury, order.Reconcile{Corrections: []order.Correction{{Account: s.ben.Account, Amount: 500}}}).Order
	draft.Generation = 9999
	signed, _ := draft.Sign(s.Trustees[:2]...)
	s.rejected(s.skerry, signed, ledger.ErrFutureGeneration)

	s.restore(s.skerry, backup)
	s.reopen(s.skerry, order.Reconcile{})
	s.rejected(s.skerry, signed, ledger.ErrFutureGeneration)
}

func TestACapThatARestoreForgotCanBeSetAgainBeforeAnythingComesIn(t *testing.T) {
	s := tell(t)
	backup := s.holm.Books.Clone()
	emergency := order.SetCap{Source: 1, Cap: 1}
	s.accepted(s.holm.AsTrustees(emergency))
	s.restore(s.holm, backup)
	restart := s.NewGeneration(2)
	s.takes(s.holm, restart, nil)
	s.takes(s.skerry, restart, nil)
	s.ada.Pay(s.cai, 100)

	s.accepted(s.kept(s.holm, emergency))
	s.accepted(s.holm.AsTrustees(order.Reconcile{Fence: s.holm.Fence().Number}))
	s.Settle()
	s.has(s.cai, 0)
}

func TestAThawNeverUndoesAFreezeThatCameAfterItWasSigned(t *testing.T) {
	for _, thawedBetween := range []bool{true, false} {
		s := tell(t)
		freeze := order.Freeze{Account: s.ada.Account, Frozen: true}
		s.accepted(s.skerry.AsRegistrars(freeze))
		unanswered := s.skerry.View.Replacing(order.Freeze{Account: s.ada.Account})
		if thawedBetween {
			s.accepted(s.skerry.AsRegistrars(unanswered))
		}
		s.accepted(s.skerry.AsRegistrars(freeze))

		s.refused(s.kept(s.skerry, unanswered), ledger.Superseded)
		s.refused(s.kept(s.skerry, order.Freeze{Account: s.ada.Account}), ledger.Superseded)
		s.refused(s.ada.Pay(s.ben, 1), ledger.AccountFrozen)
		s.accepted(s.skerry.AsRegistrars(order.Freeze{Account: s.ada.Account}))
		s.accepted(s.ada.Pay(s.ben, 1))
	}
}

func TestNoOtherOfficerCanUseUpTheIDOfADraft(t *testing.T) {
	s := tell(t)
	draft := s.skerry.Sign(charter.Treasury, order.SetCap{Source: 2, Cap: 1}).Order
	draft.ID = order.NewDraftID(order.KindSetCap)
	for officer, body := range map[*charter.Secret]order.Body{
		s.Regions[1].Registrars[0]: order.Freeze{Account: s.ada.Account},
		s.Regions[1].Treasurer:     order.Pay{To: s.ada.Address(), Amount: 1},
	} {
		squatter := draft
		squatter.Body = body
		signed, _ := squatter.Sign(officer)
		s.rejected(s.skerry, signed, ledger.ErrNotEntitled)
	}
	signed, _ := draft.Sign(s.Trustees[:2]...)
	if receipt, _, err := s.skerry.Submit(signed); err != nil || receipt.Refusal != ledger.Accepted {
		t.Errorf("the draft got %v, error %v", receipt.Refusal, err)
	}
}

// under gives an order an id of the drafter's choosing, and the signatures of some officers.
func (s *story) under(id order.ID, body order.Body, officers ...*charter.Secret) ledger.Receipt {
	s.Helper()
	draft := s.skerry.Sign(charter.Treasury, s.skerry.View.Replacing(body), officers...).Order
	draft.ID = id
	signed, _ := draft.Sign(officers...)
	receipt, _, err := s.skerry.Submit(signed)
	if err != nil {
		s.Fatal(err)
	}
	return receipt
}

func TestNoChoiceOfIDMakesAnOldDraftGoodAgain(t *testing.T) {
	kinds := map[string]func(s *story) (old, newer order.Body, officers []*charter.Secret){
		"a cap": func(s *story) (old, newer order.Body, officers []*charter.Secret) {
			return order.SetCap{Source: 2}, order.SetCap{Source: 2, Cap: 1}, s.Trustees[:2]
		},
		"a recovery": func(s *story) (old, newer order.Body, officers []*charter.Secret) {
			old = order.Recover{Account: s.ada.Account, Key: s.Secret("stolen phone").Key()}
			return old, order.Recover{Account: s.ada.Account, Key: s.Secret("new phone").Key()}, s.Regions[1].Registrars
		},
		"a thaw": func(s *story) (old, newer order.Body, officers []*charter.Secret) {
			return order.Freeze{Account: s.ada.Account}, order.Freeze{Account: s.ada.Account, Frozen: true}, s.Regions[1].Registrars[:1]
		},
	}
	for kind, orders := range kinds {
		for name, named := range map[string]order.ID{"none": {}, "an order that was never submitted": {7}} {
			t.Run(kind+" that names "+name, func(t *testing.T) {
				s := tell(t)
				old, newer, officers := orders(s)
				s.accepted(s.under(named, newer, officers...))
				s.refused(s.kept(s.skerry, order.Replacing(named, old)), ledger.Superseded)
			})
		}
	}
}

func TestASecondRegistrarCannotBringBackTheFreezeThatAnOldThawNames(t *testing.T) {
	s := tell(t)
	registrars := s.Regions[1].Registrars
	freeze := order.Freeze{Account: s.ada.Account, Frozen: true}
	s.accepted(s.under(order.ID{7}, freeze, registrars[0]))
	old := s.skerry.View.Replacing(order.Freeze{Account: s.ada.Account})
	s.accepted(s.skerry.AsRegistrars(freeze))

	freeze.Replaces = order.ID{1} // A freeze ignores it, and yet is now another order.
	s.accepted(s.under(order.ID{7}, freeze, registrars[1]))
	s.refused(s.kept(s.skerry, old), ledger.Superseded)
}
