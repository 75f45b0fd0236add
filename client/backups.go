package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"

	"kestrelsound.coop/islandline/charter"
)

// Copied says whether what a region has acknowledged would outlast the loss of all its nodes.
type Copied struct {
	Copied    bool   `json:"copied" doc:"All that the region acknowledged before this request is on the disk of its backup follower"`
	Following bool   `json:"following" doc:"The region has a backup follower. If not, copied is always false"`
	Awaited   bool   `json:"awaited,omitempty" doc:"The region confirms a revocation, freeze or recovery only once it is copied"`
	Lineage   string `json:"lineage" doc:"As in the status. It changes at a restore"`
}

// Copied waits a moment for the region's backup follower to hold all that has been acknowledged. It needs no key.
func (c *Client) Copied(ctx context.Context) (Copied, error) {
	return fetchJSON[Copied](ctx, c, get("/v1/copied"))
}

// BackupStatus is what a node has heard of its region's backups.
type BackupStatus struct {
	Last       charter.Time `json:"last,omitempty" doc:"When the newest was made. A follower that keeps up renews it every few minutes"`
	AgeSeconds int64        `json:"age_seconds" doc:"Of the newest, or of the region if it has had none"`
	// GrantNumber is the number of the newest FollowerGrant.
	GrantNumber uint64          `json:"grant_number,omitempty"`
	Follower    *FollowerStatus `json:"follower,omitempty" doc:"Absent if none is allowed"`
}

// FollowerStatus is how far a backup follower has got.
type FollowerStatus struct {
	Key       charter.Key `json:"key"`
	Awaited   bool        `json:"awaited,omitempty" doc:"Exports and the receipts of revocations wait for it. False from when it is given up until it has caught up"`
	Index     uint64      `json:"index" doc:"The last entry on its disk, or 0 if this node has not heard from it"`
	LagMillis int64       `json:"lag_ms" doc:"How long ago it last had everything, or 0 if it still has"`
	Site      string      `json:"site,omitempty" doc:"The building that it says it stands in"`
}

// A FollowerGrant is an operator's word that one key may fetch a region's backup, encrypted
// to some recipients. Below level 4 it lapses when that operator leaves office.
type FollowerGrant struct {
	Number     uint64            `json:"number" doc:"Above that of every earlier grant, which this one replaces"`
	Follower   charter.Key       `json:"follower" doc:"All zeros to give the follower up. The charter's may return"`
	Recipients string            `json:"recipients" doc:"The public halves of backup keys, one on each line"`
	Operator   charter.Key       `json:"operator"`
	Signature  charter.Signature `json:"signature"`
}

func (g FollowerGrant) text(network charter.NetworkID, region charter.RegionID) []byte {
	return fmt.Appendf(nil, "islandline follower v1\n%s\n%d\n%d\n%s\n%s", network, region, g.Number, g.Follower, g.Recipients)
}

// Sign returns the grant as an operator's.
func (g FollowerGrant) Sign(operator *charter.Secret, network charter.NetworkID, region charter.RegionID) FollowerGrant {
	g.Operator, g.Signature = operator.Key(), operator.Sign(g.text(network, region))
	return g
}

// Verify checks the grant's signature. The caller judges its Operator.
func (g FollowerGrant) Verify(network charter.NetworkID, region charter.RegionID) bool {
	return g.Operator.Verify(g.text(network, region), g.Signature[:])
}

// AllowFollower gives the region a signed grant. Like the next two calls, it needs an operator's key.
func (c *Client) AllowFollower(ctx context.Context, grant FollowerGrant) error {
	_, err := c.fetch(ctx, postJSON("/v1/backup/follower", grant))
	return err
}

// NoteBackup tells the region that a backup of it has just been made durable.
func (c *Client) NoteBackup(ctx context.Context) error {
	made := postJSON("/v1/backup/made", struct{}{})
	if _, err := c.fetch(ctx, made); CodeOf(err) != CodeNotFound {
		return err
	}
	return c.tellAny(ctx, made) // That node has yet to be upgraded, and another may have been.
}

// AcceptContradiction lets a region certify again, although it has forgotten some of what its follower holds.
func (c *Client) AcceptContradiction(ctx context.Context) error {
	_, err := c.fetch(ctx, postJSON("/v1/backup/accept", struct{}{}))
	return err
}

// FollowLog, FollowBase, Contradict and ExchangeGrant need a follower's key, and a Client that is pinned.
// What they send and return is for "islandline backup follow" alone, and may change with any release.
func (c *Client) FollowLog(ctx context.Context, request json.RawMessage) ([]byte, error) {
	return c.asFollower().fetch(ctx, followersRequest("log", request))
}

// FollowBase is described at FollowLog.
func (c *Client) FollowBase(ctx context.Context, request json.RawMessage) (io.ReadCloser, error) {
	return c.asFollower().download(ctx, followersRequest("base", request))
}

// Contradict is described at FollowLog.
func (c *Client) Contradict(ctx context.Context, request json.RawMessage) error {
	_, err := c.asFollower().fetch(ctx, followersRequest("contradiction", request))
	return err
}

// ExchangeGrant is described at FollowLog.
func (c *Client) ExchangeGrant(ctx context.Context, sealed []byte) ([]byte, error) {
	return c.asFollower().fetch(ctx, followersRequest("grant", sealed))
}

func followersRequest(name string, body json.RawMessage) *request {
	r := post("/v1/follower/"+name, body)
	r.changes = false
	return r
}
