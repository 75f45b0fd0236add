package api

import (
	"bytes"
	"context"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// proposalsAtOnce keeps a page to some 5 MB of orders, since each is read to learn its state.
const proposalsAtOnce = 20

func (s *officerAPI) addProposalRoutes() {
	serve(s.Server, route{pattern: "GET /v1/proposals", name: "proposals", summary: "List the treasury's spending that was left for a second officer", access: approver}, s.listProposals)
	serve(s.Server, route{pattern: "GET /v1/proposals/{number}", name: "proposal", summary: "Read one proposal, with its payees' names and its orders", access: approver}, s.getProposal)
}

// readProposals is read for the last seven days', newest first.
func (s *officerAPI) readProposals(ctx context.Context, read func(*store.View, []ledger.Proposal) error) error {
	return s.read(ctx, func(view *store.View) error {
		var recent []ledger.Proposal
		if s.node.Charter().TreasuryLimit != 0 { // Otherwise to decline an order would pay it.
			recent = view.Proposals(s.everTreasurers(view), s.node.Now())
		}
		return read(view, recent)
	})
}

// everTreasurers has those too who no longer serve, since what they proposed may have been paid.
func (s *officerAPI) everTreasurers(view *store.View) (keys []charter.Key) {
	for past := range s.charterOf(view.View).History() {
		if region := past.Region(s.node.Region()); region != nil {
			keys = append(keys, region.Treasurers...)
		}
	}
	slices.SortFunc(keys, func(a, b charter.Key) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(keys)
}

type proposalsQuery struct {
	Before uint64 `query:"before" doc:"Unless 0, only proposals with a smaller number"`
}

func (s *officerAPI) listProposals(ctx context.Context, in *proposalsQuery) (page client.ProposalPage, err error) {
	page.Proposals = []client.Proposal{}
	err = s.readProposals(ctx, func(view *store.View, recent []ledger.Proposal) error {
		recent = slices.DeleteFunc(recent, func(p ledger.Proposal) bool { return in.Before != 0 && p.Number >= in.Before })
		page.More = len(recent) > proposalsAtOnce
		for _, p := range recent[:min(len(recent), proposalsAtOnce)] {
			page.Proposals = append(page.Proposals, s.proposal(view, p, false))
		}
		return nil
	})
	return page, err
}

type proposalPath struct {
	Number uint64 `path:"number"`
}

func (s *officerAPI) getProposal(ctx context.Context, in *proposalPath) (out client.Proposal, err error) {
	err = s.readProposals(ctx, func(view *store.View, recent []ledger.Proposal) error {
		at := slices.IndexFunc(recent, func(p ledger.Proposal) bool { return p.Number == in.Number })
		if at < 0 {
			return refuse(client.CodeNotFound, "no proposal of the last seven days has the number %d", in.Number)
		}
		out = s.proposal(view, recent[at], true)
		if out.State == client.ProposalWaiting {
			out.Obstacle = s.obstacleToApproval(view, recent, at, out.Waiting)
		}
		return nil
	})
	return out, err
}

// proposal shows one that is unfit to be approved as empty and lapsed.
func (s *officerAPI) proposal(view *store.View, p ledger.Proposal, inFull bool) client.Proposal {
	body := view.Proposed(p)
	out := client.Proposal{Number: p.Number, Title: body.Title, By: p.By, Made: p.Made, State: client.ProposalLapsed}
	drafts, _ := body.Drafts(s.node.Charter().Network, s.node.Region())
	if slices.ContainsFunc(drafts, func(draft *order.Signed) bool { return draft.Signers[0].Key != p.By }) {
		return out
	}
	// One of level 2 may hold several orders. To decline any declines them all, in case that was cut short.
	isDeclined := slices.ContainsFunc(drafts, func(draft *order.Signed) bool {
		receipt, _, decided := view.Answered(draft)
		return decided && receipt.Refusal == ledger.NeedsApproval
	})
	for i, draft := range drafts {
		state, refusal := s.stateOfDraft(view, p, draft)
		if state == client.ProposalWaiting && isDeclined {
			state = client.ProposalDeclined
		}
		if i == 0 || state == client.ProposalWaiting {
			out.State = state
		} else if state != out.State && out.State != client.ProposalWaiting {
			out.State = "mixed"
		}
		out.Total += order.Commits(draft.Body)
		if state == client.ProposalWaiting {
			out.Waiting += order.Commits(draft.Body)
		}
		out.Payments += max(len(order.PaymentsOf(draft.Body, draft.Region)), 1)
		if inFull {
			out.Orders = append(out.Orders, client.ProposedOrder{
				Order: draft.Bytes(), Kind: draft.Body.Kind().String(), State: state, Refusal: refusal, Payments: s.paymentsWithFates(view, draft),
			})
		}
	}
	return out
}

func (s *officerAPI) stateOfDraft(view *store.View, p ledger.Proposal, draft *order.Signed) (state, refusal string) {
	receipt, taken, decided := view.Answered(draft)
	switch {
	case decided && receipt.Refusal == ledger.Accepted:
		return client.ProposalApproved, ""
	case decided && receipt.Refusal == ledger.NeedsApproval:
		return client.ProposalDeclined, ""
	case decided:
		return client.ProposalRefused, receipt.Refusal.Error()
	case draft.Generation < s.node.Charter().RestoredGeneration(draft.Region) && paysAbroad(view, draft):
		return client.ProposalUnknown, ""
	case p.Void, !slices.Contains(s.regionIn(view.View).Treasurers, p.By):
		return client.ProposalLapsed, ""
	case taken, s.node.Now() > draft.NotAfter, s.node.EraEnded(&draft.Order):
		return client.ProposalLapsed, ""
	case view.UsedByTreasury(draft.ID.AsPayroll()): // At level 2, the same file was run in the moment that it was proposed.
		return client.ProposalLapsed, ""
	case isStale(view, draft.Body), view.Outdated(&draft.Order), refundsNothing(view, draft.Body), draft.Generation != s.regionIn(view.View).Generation:
		return client.ProposalLapsed, ""
	}
	return client.ProposalWaiting, ""
}

// paysAbroad picks out an order whose payment would outlast a restore that forgot it.
func paysAbroad(view *store.View, draft *order.Signed) bool {
	if refund, is := draft.Body.(order.Refund); is {
		original, found := view.Posting(charter.Treasury, refund.Posting)
		return found && view.RefundedTo(original).Region != draft.Region
	}
	return slices.ContainsFunc(order.PaymentsOf(draft.Body, draft.Region), func(row order.RunRow) bool { return row.To.Region != draft.Region })
}

// isStale picks out rows of a run whose payees it has paid since they were proposed.
func isStale(view *store.View, body order.Body) (stale bool) {
	if run, is := body.(order.PayRun); is {
		stale, _ = view.CompareRun(charter.Treasury, run)
	}
	return stale
}

// refundsNothing picks out the refund of a line that is yet to be written, whose payee nobody could be shown.
func refundsNothing(view *store.View, body order.Body) bool {
	refund, is := body.(order.Refund)
	return is && refund.Posting > view.Postings(charter.Treasury)
}

func (s *officerAPI) paymentsOf(view *store.View, body order.Body) (payments []client.ProposedPayment) {
	add := func(to charter.Address, amount charter.Amount, memo string) {
		payment := client.ProposedPayment{To: s.format(to), Amount: amount, Memo: memo}
		if to.Region == s.node.Region() {
			payment.Name = s.node.Names().Of(to.Account)
		}
		payments = append(payments, payment)
	}
	for _, row := range order.PaymentsOf(body, s.node.Region()) {
		add(row.To, row.Amount, row.Memo)
	}
	switch body := body.(type) {
	case order.Refund:
		original, _ := view.Posting(charter.Treasury, body.Posting)
		add(view.RefundedTo(original), body.Amount, body.Memo)
	case order.Standing:
		add(charter.Address{Region: body.Region}, body.Cap, "")
	}
	return payments
}
