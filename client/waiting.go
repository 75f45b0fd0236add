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
func WaitingOrders(ctx context.Context, from ProposalReader) ([]*order.Signed, error) {
	return ProposedOrders(ctx, from, ProposalWaiting)
}

// ProposedOrders returns the orders in some state, of the proposals in that state.
func ProposedOrders(ctx context.Context, from ProposalReader, state string) (orders []*order.Signed, err error) {
	all, err := AllProposals(ctx, from)
	if err != nil {
		return nil, err
	}
	for _, listed := range all {
		if listed.State != state {
			continue
		}
		proposal, err := from.Proposal(ctx, listed.Number)
		if err != nil {
			return nil, err
		}
		drafts, err := proposal.ordersIn(state)
		if err != nil {
			return nil, err
		}
		orders = append(orders, drafts...)
	}
	return orders, nil
}

// WaitingOrders returns those of one proposal.
func (p Proposal) WaitingOrders() ([]*order.Signed, error) { return p.ordersIn(ProposalWaiting) }

func (p Proposal) ordersIn(state string) (orders []*order.Signed, err error) {
	for _, proposed := range p.Orders {
		if proposed.State != state {
			continue
		}
		draft, err := order.Parse(proposed.Order)
		if err != nil {
			return nil, err
		}
		orders = append(orders, draft)
	}
	return orders, nil
}
