package client

import (
	"context"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A Registry says how an account stands, and gives the orders that its next recovery and thaw must replace.
type Registry struct {
	LastRecovery order.ID `json:"last_recovery" doc:"Its digest, or all zeros if there has been none"`
	LastFreeze   order.ID `json:"last_freeze" doc:"Its digest, or all zeros if there has been none"`
	Latest       string   `json:"latest,omitempty" enum:"freeze,recovery" doc:"For a frozen account, which of those two is the later. Absent if neither came at level 3"`

	Exists   bool      `json:"exists"`
	Name     string    `json:"name,omitempty"`
	Frozen   bool      `json:"frozen,omitempty"`
	Closed   bool      `json:"closed,omitempty"`
	Home     string    `json:"home,omitempty" doc:"Whose travel purse it is"`
	History  string    `json:"history,omitempty" doc:"It changes when the region is restored"`
	Handover *Handover `json:"handover,omitempty" doc:"The recovery that waits for a second registrar"`

	Unclaimed bool         `json:"unclaimed,omitempty" doc:"It was brought in from a roll, and nobody holds its key yet"`
	Number    string       `json:"number,omitempty" doc:"The member number under which an unclaimed account was opened. Absent if its card has another"`
	ClaimedBy *charter.Key `json:"claimed_by,omitempty" doc:"The first true key of an account from a roll, unless that has been revoked"`

	HandedTo    *charter.Key `json:"handed_to,omitempty" doc:"The key of the last hand-over, if that was carried out and no recovery has followed"`
	KeysChanged bool         `json:"keys_changed,omitempty" doc:"That key is no longer the only one that the account has"`
}

// A LastCap gives the order that the next cap on one source must replace.
type LastCap struct {
	Order order.ID       `json:"order" doc:"Its digest, or all zeros if there has been none"`
	Cap   charter.Amount `json:"cap,omitempty" doc:"The cap that the source has of its own. Without one, the charter's applies"`
}

// LastCap returns the cap on one source, and the order that the next must replace.
func (c *Client) LastCap(ctx context.Context, source charter.RegionID) (LastCap, error) {
	return fetchJSON[LastCap](ctx, c, get(fmt.Sprintf("/v1/caps/%d", source)))
}

// A LastReconciliation gives the order that the next to book a loss or change balances must name.
type LastReconciliation struct {
	Order order.ID `json:"order" doc:"Its digest, or all zeros if there has been none"`
}

// Replacing asks the region which order a cap, a recovery, a thaw or a reconciliation must
// replace, and fills that in. Any other order is returned as it is. Only a registrar may ask about an account.
//
// Call it once, and send that same body on every attempt. A body that was filled in
// afresh would undo whatever had been ordered in between.
func (c *Client) Replacing(ctx context.Context, body order.Body) (order.Body, error) {
	subject, replaces := order.SubjectOf(body)
	if !replaces {
		return body, nil
	}
	last, err := c.last(ctx, subject)
	if err != nil {
		return nil, err
	}
	return order.Replacing(last, body), nil
}

func (c *Client) last(ctx context.Context, subject order.Subject) (order.ID, error) {
	if subject.Kind == order.KindSetCap {
		last, err := c.LastCap(ctx, charter.RegionID(subject.Number))
		return last.Order, err
	}
	if subject.Kind == order.KindReconcile {
		last, err := fetchJSON[LastReconciliation](ctx, c, get("/v1/reconciliation"))
		return last.Order, err
	}
	registry, err := c.Registry(ctx, charter.AccountID(subject.Number))
	if subject.Kind == order.KindRecover {
		return registry.LastRecovery, err
	}
	return registry.LastFreeze, err
}
