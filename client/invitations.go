package client

import (
	"context"

	"kestrelsound.coop/islandline/charter"
)

// An Invitation is one that a registrar has made. Only its holder has its secret.
type Invitation struct {
	Key    charter.Key   `json:"key" doc:"By which it can be withdrawn"`
	Name   string        `json:"name"`
	By     []charter.Key `json:"by" doc:"The registrars who signed it"`
	Until  charter.Time  `json:"until,omitempty" doc:"Left out if it lasts for ever"`
	State  string        `json:"state" enum:"open,used,ended" doc:"ended: it expired or was withdrawn, or its registrars have left"`
	Opened string        `json:"opened,omitempty" doc:"The account that it opened"`
}

// An InvitationPage has some of a region's invitations, in the order of their keys.
type InvitationPage struct {
	Invitations []Invitation `json:"invitations"`
	More        bool         `json:"more"`
}

// Invitations reads, for a registrar, the page that follows an invitation's key. The zero key gives the first.
func (c *Client) Invitations(ctx context.Context, after charter.Key) (InvitationPage, error) {
	return fetchJSON[InvitationPage](ctx, c, get("/v1/registry/invitations?after="+after.String()))
}
