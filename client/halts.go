package client

import (
	"context"

	"kestrelsound.coop/islandline/charter"
)

// Halts lists a region's halted streams, and any fork of the charter.
type Halts struct {
	Halts  []Halt  `json:"halts"`
	Rivals []Rival `json:"rivals,omitempty"`
}

// A Rival is an amendment that the trustees signed for another branch of the charter.
type Rival struct {
	Number    uint64       `json:"number"`
	Time      charter.Time `json:"time" doc:"When the region was first shown it"`
	Amendment []byte       `json:"amendment"`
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

// Rivals returns the evidence that the charter has forked, until the trustees
// mend it. It needs an operator's key.
func (c *Client) Rivals(ctx context.Context) ([]Rival, error) {
	held, err := fetchJSON[Halts](ctx, c, get("/v1/halts"))
	return held.Rivals, err
}
