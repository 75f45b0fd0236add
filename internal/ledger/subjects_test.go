package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

const week = 7 * 24 * 3600 * 1000

func TestAnOlderCapNeverUndoesANewerOne(t *testing.T) {
	s := tell(t)
	renewal := order.SetCap{Source: 1, Cap: 100, Drafted: s.Now}
	s.Now += 3 * week
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: 1, Cap: 1, Drafted: s.Now}))
	s.ada.Pay(s.cai, 100)
	s.takes(s.holm, s.NewGeneration(1), nil)
	s.holm.Restart(s.holm.Books)

	s.refused(s.holm.AsTrustees(renewal), ledger.Superseded)
	if held := peerOf(s.holm, s.skerry).Cap; held != 1 {
		t.Errorf("the cap is %d", held)
	}
}

func TestAnOlderRecoveryNeverUndoesANewerOne(t *testing.T) {
	s := tell(t)
	lostAtSea := order.Recover{Account: s.ada.Account, Key: s.Secret("second phone").Key(), Drafted: s.Now}
	s.Now += week
	s.accepted(s.skerry.AsRegistrars(order.Recover{Account: s.ada.Account, Key: s.Secret("third phone").Key(), Drafted: s.Now}))

	s.refused(s.skerry.AsRegistrars(lostAtSea), ledger.Superseded)
	s.accepted(with(s.ada, s.Secret("third phone")).Pay(s.ben, 1))
	lostAtSea.Account = s.ben.Account
	s.accepted(s.skerry.AsRegistrars(lostAtSea))
}

func TestACapDatedInTheFutureShutsOutNoLaterOne(t *testing.T) {
	s := tell(t)
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: 1, Cap: 100, Drafted: s.Now + 500*week}))
	s.Now++
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: 1, Cap: 1, Drafted: s.Now}))
}

func TestACapSetWhileTheDateWasAheadShutsOutOnlyOlderOnes(t *testing.T) {
	s := tell(t)
	older := order.SetCap{Source: 1, Cap: 100, Drafted: s.Now - week}
	newer := order.SetCap{Source: 1, Cap: 5, Drafted: s.Now + week}
	s.Now += 57 * week
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: 1, Cap: 1, Drafted: s.Now}))
	s.Now -= 55 * week
	s.holm.SetElapsed(2 * week)
	s.refused(s.holm.AsTrustees(older), ledger.Superseded)
	s.accepted(s.holm.AsTrustees(newer))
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
	emergency := order.SetCap{Source: 1, Cap: 1, Drafted: s.Now}
	s.accepted(s.holm.AsTrustees(emergency))
	s.restore(s.holm, backup)
	restart := s.NewGeneration(2)
	s.takes(s.holm, restart, nil)
	s.takes(s.skerry, restart, nil)
	s.ada.Pay(s.cai, 100)

	s.accepted(s.holm.AsTrustees(emergency))
	s.accepted(s.holm.AsTrustees(order.Reconcile{Fence: s.holm.Fence().Number}))
	s.Settle()
	s.has(s.cai, 0)
}

func TestAThawNeverUndoesAFreezeThatCameAfterItWasSigned(t *testing.T) {
	for _, thawedBetween := range []bool{true, false} {
		s := tell(t)
		freeze := order.Freeze{Account: s.ada.Account, Frozen: true}
		s.accepted(s.skerry.AsRegistrars(freeze))
		unanswered := order.Freeze{Account: s.ada.Account, Drafted: s.Now}
		if thawedBetween {
			s.accepted(s.skerry.AsRegistrars(unanswered))
		}
		s.Now += week
		s.accepted(s.skerry.AsRegistrars(freeze))

		s.refused(s.skerry.AsRegistrars(unanswered), ledger.Superseded)
		s.refused(s.ada.Pay(s.ben, 1), ledger.AccountFrozen)
		s.accepted(s.skerry.AsRegistrars(order.Freeze{Account: s.ada.Account, Drafted: s.Now}))
		s.accepted(s.ada.Pay(s.ben, 1))
	}
}

func TestARecoveryDraftedWhileTheDateWasAheadUndoesNoLaterOne(t *testing.T) {
	s := tell(t)
	s.Now += 57 * week
	lostAtSea := order.Recover{Account: s.ada.Account, Key: s.Secret("second phone").Key(), Drafted: s.Now}
	s.Now -= 56 * week
	s.accepted(s.skerry.AsRegistrars(order.Recover{Account: s.ada.Account, Key: s.Secret("third phone").Key(), Drafted: s.Now}))
	s.refused(s.skerry.AsRegistrars(lostAtSea), ledger.Superseded)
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
