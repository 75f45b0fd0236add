package client

import (
	"context"
	"net/url"

	"kestrelsound.coop/islandline/charter"
)

// A Member is what a registrar may know of an account that was opened in the region.
type Member struct {
	Address   string        `json:"address"`
	Name      string        `json:"name,omitempty"`
	Key       charter.Key   `json:"key" doc:"The account's first key, which may have been revoked since"`
	Revoked   bool          `json:"revoked,omitempty" doc:"That key has been"`
	LaterKeys []charter.Key `json:"later_keys,omitempty" doc:"The other keys that can spend it now"`
	Closed    bool          `json:"closed,omitempty"`
}

// A MemberPage has some of a region's members, in the order of their accounts.
type MemberPage struct {
	Members []Member `json:"members"`
	Next    string   `json:"next,omitempty" doc:"Send it as after for the next page. Absent on the last"`
}

// Members reads, for a registrar, the page that follows another's Next. An empty one gives the first.
func (c *Client) Members(ctx context.Context, after string) (MemberPage, error) {
	return c.members(ctx, "after="+url.QueryEscape(after))
}

// MembersWith reads, for a registrar, the accounts that have or once had a key.
// A node of the last release gives the first page of all members instead.
func (c *Client) MembersWith(ctx context.Context, key charter.Key) (MemberPage, error) {
	return c.members(ctx, "key="+key.String())
}

func (c *Client) members(ctx context.Context, query string) (MemberPage, error) {
	page, err := fetchJSON[MemberPage](ctx, c, get("/v1/registry/members?"+query))
	if CodeOf(err) == CodeBadAddress { // A node of level 1 takes "members" for an address.
		err = NewProblem(CodeNotFound, "a node runs an older version, which lists no members")
	}
	return page, err
}
