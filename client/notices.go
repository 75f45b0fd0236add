package client

import (
	"context"

	"kestrelsound.coop/islandline/charter"
)

// A Delivery counts what became of the records that were handed in.
type Delivery struct {
	Imported   uint64 `json:"imported" doc:"Exports credited"`
	Refused    uint64 `json:"refused" doc:"Exports refused, which their source will refund"`
	Duplicates uint64 `json:"duplicates" doc:"Records that had already arrived, or are from before a restart of their stream. They may not have been credited"`
	Held       uint64 `json:"held" doc:"Exports that wait for room under the cap on inflow"`
	Control    uint64 `json:"control" doc:"Outcomes, cancel requests and other control records applied"`
	// Repeated is set if another attempt of the same call may have brought what this counts as duplicates.
	Repeated bool `json:"-"`
}

// Notices are documents that verify alone: amendments, swaps and statements.
type Notices struct {
	Notices  [][]byte `json:"notices" doc:"In the order in which they apply"`
	Behind   bool     `json:"behind,omitempty" doc:"The region's books have changed since its own statement among these"`
	Withheld bool     `json:"withheld,omitempty" doc:"Statements are left out, since the caller showed no pass of an officer or a trustee"`
}

// A CharterView is the charter as a node holds it, for pages to display.
type CharterView struct {
	charter.Charter
	Amendments uint64           `json:"amendments" doc:"How many have been applied"`
	Version    string           `json:"version" doc:"Changes whenever the charter does, and is in the Region-Node header of every answer"`
	Here       charter.RegionID `json:"here" doc:"The answering node's region"`
}

// A BriefCharter is what a wallet or a till uses of the charter. It has no keys, which are most of the whole.
type BriefCharter struct {
	Network    charter.NetworkID `json:"network"`
	Name       string            `json:"name"`
	Currency   charter.Currency  `json:"currency"`
	Level      charter.Level     `json:"level"`
	Regions    []BriefRegion     `json:"regions"`
	Amendments uint64            `json:"amendments"`
	Version    string            `json:"version"`
	Here       charter.RegionID  `json:"here"`
}

// A BriefRegion says where a region answers.
type BriefRegion struct {
	ID         charter.RegionID `json:"id"`
	Name       string           `json:"name"`
	Hostname   string           `json:"hostname,omitempty"`
	Nodes      []BriefNode      `json:"nodes"`
	Generation uint32           `json:"generation,omitempty"`
}

// A BriefNode is a node's address for members.
type BriefNode struct {
	ID  charter.NodeID `json:"id"`
	API string         `json:"api"`
}

// HandIn gives the region a certificate or a refusal. Anyone may, and may again.
func (c *Client) HandIn(ctx context.Context, slice []byte) (Delivery, error) {
	r := post("/v1/certificates", slice)
	r.saysLittle = func(body []byte) bool {
		delivery, _ := decode[Delivery](body, true)
		return delivery == Delivery{Duplicates: delivery.Duplicates}
	}
	body, doubt, problem := c.call(ctx, r)
	if problem != nil {
		return Delivery{}, problem
	}
	delivery, err := decode[Delivery](body, true)
	delivery.Repeated = doubt && delivery.Duplicates > 0
	return delivery, err
}

// PostNotice gives the region an amendment or a statement.
func (c *Client) PostNotice(ctx context.Context, notice []byte) error {
	_, err := c.fetch(ctx, post("/v1/notices", notice))
	return err
}

// Notices returns every amendment and swap that the region holds, and to a trustee or
// any region's officer each region's newest statement.
func (c *Client) Notices(ctx context.Context) ([][]byte, error) {
	held, err := c.HeldNotices(ctx)
	return held.Notices, err
}

// HeldNotices is Notices, with whether the region's own statement is still current.
func (c *Client) HeldNotices(ctx context.Context) (Notices, error) {
	return fetchJSON[Notices](ctx, c, get("/v1/notices"))
}

// HeldCharter returns the charter that the region says it holds, which may be of another branch than the Config's.
// That is the node's word, and no signature is checked.
func (c *Client) HeldCharter(ctx context.Context) (CharterView, error) {
	return fetchJSON[CharterView](ctx, c, get("/v1/charter"))
}

// Charter returns the Config's charter with the region's later amendments and swaps
// applied. Their signatures are checked, not the node's word.
func (c *Client) Charter(ctx context.Context) (*charter.Charter, error) {
	notices, err := c.Notices(ctx)
	if err != nil {
		return nil, err
	}
	current := c.charter
	for _, notice := range notices {
		if amendment, err := charter.ReadAmendment(notice); err != nil || amendment.Number <= current.Number {
			continue
		}
		if current, err = current.Amend(notice); err != nil {
			return nil, because(CodeBadCargo, err)
		}
	}
	return current.WithSwaps(notices), nil
}
