package client

import (
	"context"

	"kestrelsound.coop/islandline/charter"
)

// Activate takes the region to the newest level that its nodes know, after which none can go
// back to an older program. It needs an operator's key, and may be repeated.
func (c *Client) Activate(ctx context.Context) (charter.Activation, error) {
	return fetchJSON[charter.Activation](ctx, c, postJSON("/v1/activation", struct{}{}))
}

// Activation returns the region's word that it has activated, which the trustees need for the switch.
func (c *Client) Activation(ctx context.Context) (charter.Activation, error) {
	return fetchJSON[charter.Activation](ctx, c, get("/v1/activation"))
}

// OldPurses are the travel purses from before level 2 that one region's members still have in another.
type OldPurses struct {
	Home  string         `json:"home" doc:"The region of their owners"`
	Count int            `json:"count"`
	Sum   charter.Amount `json:"sum" doc:"What they hold"`
}

// OldPurses lists the purses in the client's region that the switch to level 4 sends home. It needs an operator's key.
func (c *Client) OldPurses(ctx context.Context) ([]OldPurses, error) {
	return fetchJSON[[]OldPurses](ctx, c, get("/v1/old-purses"))
}
