package client

import (
	"context"

	"kestrelsound.coop/islandline/charter"
)

// Officers are all whom the charter names in one region.
type Officers struct {
	Officers []Officer `json:"officers"`
}

// An Officer is one key, whatever offices it holds.
type Officer struct {
	Key         charter.Key   `json:"key"`
	Offices     []string      `json:"offices" doc:"Of registrar, treasurer and operator"`
	Suspensions uint32        `json:"suspensions" doc:"How many there have been, with any that stands. A suspend order gives this as after, and a reinstate as number"`
	SuspendedAt charter.Time  `json:"suspended_at,omitempty" doc:"Left out if the key serves"`
	By          []charter.Key `json:"by,omitempty" doc:"Who signed the suspension, or, if the key serves, who has asked for one and waits for a second officer"`
}

// Officers reads them for any that serves.
func (c *Client) Officers(ctx context.Context) (Officers, error) {
	return fetchJSON[Officers](ctx, c, get("/v1/officers"))
}
