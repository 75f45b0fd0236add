package client

import (
	"context"

	"kestrelsound.coop/islandline/charter"
)

// Halts lists a region's halted streams.
type Halts struct {
	Halts []Halt `json:"halts"`
}

// A Halt is a stream that stopped because two signed things disagree.
type Halt struct {
	Source      charter.RegionID `json:"source"`
	Destination charter.RegionID `json:"destination"`
	Time        charter.Time     `json:"time"`
	Why         string           `json:"why"`
	Evidence    [][]byte         `json:"evidence" doc:"Slices and notices as they came. With only one, the other side of the disagreement is this region's own stream"`
}

// Halts returns the halted streams with their evidence. It needs an operator's key.
func (c *Client) Halts(ctx context.Context) ([]Halt, error) {
	held, err := fetchJSON[Halts](ctx, c, get("/v1/halts"))
	return held.Halts, err
}
