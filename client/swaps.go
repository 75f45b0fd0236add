package client

import (
	"context"

	"kestrelsound.coop/islandline/charter"
)

// A Swapping names a dead node, and the spare that is to take its place.
type Swapping struct {
	Dead  charter.NodeID `json:"dead"`
	Spare charter.NodeID `json:"spare"`
}

// Swap puts one of the charter's spares in a dead node's place, for good. It may be repeated. It fails with
// [CodeCannot] while the node is heard from, or the spare is not. [Client.Charter] has the swap once it is signed.
func (c *Client) Swap(ctx context.Context, dead, spare charter.NodeID) error {
	_, err := c.fetch(ctx, postJSON("/v1/swaps", Swapping{dead, spare}))
	return err
}
