package client

import (
	"context"
	"fmt"

	"kestrelsound.coop/islandline/charter"
)

// Confirmation returns one signed page of what the region's books say of its
// closed trade with a peer: of its exports if outward, and otherwise of what it has
// credited. certificate.OpenConfirmation reads it. It needs an operator's key.
func (c *Client) Confirmation(ctx context.Context, peer charter.RegionID, outward bool, first uint64) ([]byte, error) {
	return c.fetch(ctx, get(fmt.Sprintf("/v1/confirmations/%d?outward=%t&first=%d", peer, outward, first)))
}

// ConfirmationForPeer is Confirmation with the key of one of the peer's own operators.
func (c *Client) ConfirmationForPeer(ctx context.Context, peer charter.RegionID, outward bool, first uint64) ([]byte, error) {
	return c.fetch(ctx, get(fmt.Sprintf("/v1/peers/%d/confirmation?outward=%t&first=%d", peer, outward, first)))
}

// Stretch returns a page of a confirmation that sums a purse's long history, from some line on. The
// purse is that of an account of the peer's, which another page has listed as unread. Only a network at level 1 lists any.
func (c *Client) Stretch(ctx context.Context, peer charter.RegionID, home charter.AccountID, line uint64) ([]byte, error) {
	return c.fetch(ctx, get(fmt.Sprintf("/v1/confirmations/%d?first=%d&line=%d", peer, home, line)))
}
