package client

import (
	"context"

	"kestrelsound.coop/islandline/charter"
)

// Renewed says when the certificate that a node now serves lapses.
type Renewed struct {
	Lapses charter.Time `json:"lapses"`
}

// RenewCertificate has one node serve its own of some certificates, in PEM, with no restart. Pin the node. It needs an operator's key.
func (c *Client) RenewCertificate(ctx context.Context, certificates []byte) (Renewed, error) {
	return fetchJSON[Renewed](ctx, c, post("/v1/node/certificate", certificates))
}
