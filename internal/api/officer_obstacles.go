package api

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// tooSmallForRun keeps a payroll, or a roll's opening balances, from being begun and not finished.
const tooSmallForRun = "the treasury's balance is too small for all of this payroll's proposals that wait"

// obstacleToApproval is for one of the recent proposals, which waits. It names no balance, since a registrar may not be told it.
func (s *officerAPI) obstacleToApproval(view *store.View, recent []ledger.Proposal, at int, waiting charter.Amount) string {
	first := s.draftsOf(view, recent[at])[0].Body
	for _, row := range order.PaymentsOf(first, s.node.Region()) {
		if isClosed(view, row.To) {
			return "the account " + s.format(row.To) + " is closed, so it should be declined, and proposed again without that payee"
		}
	}
	if pay, is := first.(order.Pay); is && pay.DeliverBy != 0 && pay.DeliverBy < s.node.Now() && pay.To.Region != s.node.Region() {
		return "its time for delivery has passed, so it could only come back, and should be declined"
	}
	run, isRun := first.(order.PayRun)
	if isRun {
		if _, early := view.CompareRun(charter.Treasury, run); early {
			return client.NotItsTurn
		}
	}
	balance := view.Balance(charter.Treasury)
	switch {
	case waiting > balance && first.Kind() != order.KindStanding:
		return "the treasury's balance is too small"
	case isRun && !s.runWaitsFor(view, recent[at+1:], run.Run, 0) && s.runWaitsFor(view, recent[:at], run.Run, balance-waiting):
		return tooSmallForRun
	}
	return ""
}

func (s *officerAPI) draftsOf(view *store.View, p ledger.Proposal) []*order.Signed {
	drafts, _ := view.Proposed(p).Drafts(s.node.Charter().Network, s.node.Region())
	return drafts
}

// runWaitsFor reports whether some proposals hold more than a sum of one run that waits.
// To learn that one waits takes a read for each row, so that is asked only once they add up to more.
func (s *officerAPI) runWaitsFor(view *store.View, proposals []ledger.Proposal, name string, sum charter.Amount) bool {
	type part struct {
		ledger.Proposal
		draft *order.Signed
	}
	var unread []part
	var most charter.Amount
	for _, p := range proposals {
		drafts := s.draftsOf(view, p)
		if len(drafts) != 1 || drafts[0].Signers[0].Key != p.By {
			continue
		}
		if run, is := drafts[0].Body.(order.PayRun); !is || run.Run != name {
			continue
		}
		unread, most = append(unread, part{p, drafts[0]}), most+order.Commits(drafts[0].Body)
		if most <= sum {
			continue
		}
		for _, next := range unread {
			if state, _ := s.stateOfDraft(view, next.Proposal, next.draft); state != client.ProposalWaiting {
				most -= order.Commits(next.draft.Body)
			}
		}
		if unread = nil; most > sum {
			return true
		}
	}
	return false
}
