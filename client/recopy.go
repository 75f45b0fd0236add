package client

import (
	"context"

	"kestrelsound.coop/islandline/charter"
)

// Recopying is an operator's word that one node's ledger is wrong, and another's right.
type Recopying struct {
	// Node is the wrong one. No other takes the request.
	Node charter.NodeID `json:"node"`
	// From is the right one. Zero stands for the three that agree against Node.
	From charter.NodeID `json:"from,omitempty"`
}

// Recopy has a node keep its ledger as evidence, and copy another's. The Client must reach
// only that node. It returns once the copy has begun.
func (c *Client) Recopy(ctx context.Context, word Recopying) error {
	_, err := c.fetch(ctx, postJSON("/v1/node/recopy", word))
	return err
}
