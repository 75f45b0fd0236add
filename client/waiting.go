package client

import (
	"context"

	"kestrelsound.coop/islandline/order"
)

// A ProposalReader is a [Client], or whatever else reads proposals as it does.
type ProposalReader interface {
	Proposals(ctx context.Context, before uint64) (ProposalPage, error)
	Proposal(ctx context.Context, number uint64) (Proposal, error)
}

// AllProposals returns the last seven days', newest first.
func AllProposals(ctx context.Context, from ProposalReader) (all []Proposal, err error) {
	for before := uint64(0); ; before = all[len(all)-1].Number {
		page, err := from.Proposals(ctx, before)
		all = append(all, page.Proposals...)
		if err != nil || !page.More {
			return all, err
		}
	}
}

// WaitingOrders returns every order that waits for a second officer.
func WaitingOrders(ctx context.Context, from ProposalReader) (waiting []*order.Signed, err error) {
	all, err := AllProposals(ctx, from)
	if err != nil {
		return nil, err
	}
	for _, listed := range all {
		if listed.State != ProposalWaiting {
			continue
		}
		proposal, err := from.Proposal(ctx, listed.Number)
		if err != nil {
			return nil, err
		}
		drafts, err := proposal.WaitingOrders()
		if err != nil {
			return nil, err
		}
		waiting = append(waiting, drafts...)
	}
	return waiting, nil
}

// WaitingOrders returns those of one proposal.
func (p Proposal) WaitingOrders() (waiting []*order.Signed, err error) {
	for _, proposed := range p.Orders {
		if proposed.State != ProposalWaiting {
			continue
		}
		draft, err := order.Parse(proposed.Order)
		if err != nil {
			return nil, err
		}
		waiting = append(waiting, draft)
	}
	return waiting, nil
}
