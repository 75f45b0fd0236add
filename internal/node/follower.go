package node

import (
	"context"
	"crypto/cipher"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/broadcast"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

const (
	// followerHeartbeat is how long a follower's request waits for a new entry.
	followerHeartbeat = 500 * time.Millisecond
	// followerSilence is how long a follower may go unheard before it is taken to be away.
	followerSilence = 3 * time.Second
	// copiedTimeout is how long a member waits to hear that her order has been copied.
	copiedTimeout = 2 * time.Second
)

// followerProgress is what the follower has said is on its disk. It is kept
// only in memory, so that no node believes it of a ledger that has since gone back.
type followerProgress struct {
	ClusterID consensus.ClusterID `json:"lineage"`
	Index     uint64              `json:"index"`
	AsOf      charter.Time        `json:"as_of"`
	Site      string              `json:"site,omitempty"`
	// Withdrawn means that it claims nothing just now, and Damaged that this is because its copy is.
	Withdrawn bool `json:"withdrawn,omitempty"`
	Damaged   bool `json:"damaged,omitempty"`
	// Contradicted is for a node that hears this before it hears of the contradiction.
	Contradicted bool `json:"contradicted,omitempty"`
}

// following is a node's side of its region's backup follower.
type following struct {
	advanced broadcast.Signal
	seal     atomic.Pointer[cipher.AEAD] // see grantSeal
	// shownGrant is the number of the last grant that the follower showed, and that this node did not have.
	shownGrant atomic.Uint64

	mu       sync.Mutex
	progress followerProgress
	heard    time.Time // of that
	untold   bool      // this node heard it first, and the others have yet to
	grant    client.FollowerGrant
	granted  time.Time // when this run of the node first saw that
	feed     *backup.Feed
}

func (f *following) advance(to followerProgress) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if to.Withdrawn {
		f.progress.Index, f.progress.Withdrawn, f.progress.Damaged = 0, true, to.Damaged
	} else if to.ClusterID != f.progress.ClusterID || to.Index >= f.progress.Index {
		f.progress, f.heard = to, time.Now()
		f.advanced.Raise()
	}
}

func (f *following) latest() followerProgress {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.progress
}

// follower returns the grant of the region's follower, with its feed, or nil if it has none.
func (n *Node) follower() (client.FollowerGrant, *backup.Feed) {
	f := &n.following
	f.mu.Lock()
	defer f.mu.Unlock()
	if grant := n.backupNotes.read().Grant; grant != f.grant {
		f.grant, f.granted, f.feed = grant, time.Now(), nil
		if recipients, err := backup.ParseRecipients(grant.Recipients); err == nil && grant.Follower != (charter.Key{}) {
			f.feed = backup.NewFeed(recipients, n.Store)
		}
	}
	return f.grant, f.feed
}

// IsFollower reports whether a serving operator has allowed a key to follow the log.
func (n *Node) IsFollower(key charter.Key) bool {
	grant, feed := n.follower()
	return feed != nil && key == grant.Follower && n.isOperator(grant.Operator)
}

// AllowFollower takes an operator's grant in place of any earlier one.
func (n *Node) AllowFollower(ctx context.Context, grant client.FollowerGrant) error {
	if _, err := backup.ParseRecipients(grant.Recipients); err != nil && grant.Follower != (charter.Key{}) {
		return fmt.Errorf("the grant's recipients: %w", err)
	}
	if n.Charter().InOffice(grant.Follower) {
		return errors.New("that key holds an office, and whoever takes the follower's machine would have it: make the follower a key of its own")
	}
	if err := n.addBackupNotes(ctx, backupNotes{Grant: grant}); err != nil {
		return err
	}
	if held, _ := n.follower(); held != grant {
		return fmt.Errorf("the grant must be signed by a serving operator, and be numbered above %d", held.Number)
	}
	return nil
}

// feedFor returns what to answer a follower from. A node that is cut off must not tell it that there
// is nothing new, and one that is behind must not deny what the follower has from another.
func (n *Node) feedFor(ctx context.Context, asked backup.Request) (*backup.Feed, consensus.CommittedLog, error) {
	_, feed := n.follower()
	if feed == nil {
		return nil, consensus.CommittedLog{}, replica.ErrBusy
	}
	var err error
	if n.freshness.Stale() || asked.Head.Index > n.runner.CommittedLog(ctx, 0).End() {
		waiting, cancel := context.WithTimeout(ctx, followerHeartbeat)
		defer cancel()
		err = n.CatchUp(waiting)
	}
	return feed, n.runner.CommittedLog(ctx, 0), err
}

// FeedLog writes the follower its next entries, encrypted. If there are none, it waits a moment for some.
func (n *Node) FeedLog(ctx context.Context, to io.Writer, asked backup.Request) error {
	feed, log, err := n.feedFor(ctx, asked)
	if err != nil {
		return err
	}
	if !feed.Continues(asked, log) {
		n.noteCopied(followerProgress{Withdrawn: true, Damaged: asked.Damaged})
	} else {
		n.noteCopied(followerProgress{
			ClusterID: asked.Head.ClusterID, Index: asked.Head.Index, AsOf: min(asked.AsOf, n.Now()), Site: asked.Site, Contradicted: n.isContradicted(),
		})
		waiting, cancel := context.WithTimeout(ctx, followerHeartbeat)
		defer cancel()
		log = n.runner.CommittedLog(waiting, asked.Head.Index)
	}
	if n.Lagging() {
		return replica.ErrBusy
	}
	return feed.WriteLog(to, asked, log, n.Now())
}

// FeedBase writes the follower what BackupIncrement would, encrypted.
func (n *Node) FeedBase(ctx context.Context, to io.Writer, asked backup.Request) error {
	feed, log, err := n.feedFor(ctx, asked)
	if err != nil {
		return err
	}
	return feed.WriteBase(to, asked, log, n.Now(), func(held store.Held) (io.ReadCloser, error) {
		return backup.Piped(func(w io.Writer) error { return n.BackupIncrement(ctx, w, held) }), nil
	})
}

func (n *Node) noteCopied(progress followerProgress) {
	f := &n.following
	f.advance(progress)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.untold = true
}

// tellOfFollower is a task of the node that the follower is asking.
func (n *Node) tellOfFollower(ctx context.Context) {
	f := &n.following
	f.mu.Lock()
	progress, untold := f.progress, f.untold
	f.untold = false
	f.mu.Unlock()
	if !untold {
		return
	}
	n.tellPeers(ctx, backupNews{Follower: &progress})
	if age, made := n.backupAge(); (!made || age > backupRenewal) && !progress.Withdrawn && sinceTime(progress.AsOf, n.Now()) < maxFollowerLag {
		_ = n.NoteBackup(ctx) // It is tried again.
	}
}

func sinceTime(then, now charter.Time) time.Duration {
	return time.Duration(max(0, now-then)) * time.Millisecond
}

// followerStatus returns nil if no follower is allowed.
func (n *Node) followerStatus() *client.FollowerStatus {
	grant, feed := n.follower()
	if feed == nil {
		return nil
	}
	own, now, f := n.runner.Status(), n.Now(), &n.following
	f.mu.Lock()
	defer f.mu.Unlock()
	status := &client.FollowerStatus{Key: grant.Follower, Index: f.progress.Index, Site: f.progress.Site}
	switch silence := time.Since(f.heard); {
	case f.heard.IsZero() || f.progress.ClusterID != own.ClusterID:
		status.Index, status.LagMillis = 0, time.Since(f.granted).Milliseconds()
	case f.progress.Index < own.Applied || silence > followerSilence:
		status.LagMillis = max(silence, sinceTime(f.progress.AsOf, now)).Milliseconds()
	}
	return status
}

// AwaitCopied reports whether the follower soon holds all that any node had acknowledged before the call.
// Nothing is copied in a region that has contradicted it, since the trustees may yet restore the other history.
func (n *Node) AwaitCopied(ctx context.Context) (client.Copied, error) {
	if err := n.CatchUp(ctx); err != nil {
		return client.Copied{}, err
	}
	own := n.runner.Status()
	ctx, cancel := context.WithTimeout(ctx, copiedTimeout)
	defer cancel()
	for {
		advanced := n.following.advanced.Next()
		follower := n.followerStatus()
		answer := client.Copied{Lineage: own.ClusterID.String(), Following: follower != nil}
		if n.isContradicted() {
			return answer, nil
		}
		answer.Copied = answer.Following && follower.Index >= own.Applied && !n.following.latest().Contradicted
		if answer.Copied || !answer.Following || follower.LagMillis > followerSilence.Milliseconds() || !broadcast.Await(ctx, n.life, advanced) {
			return answer, nil
		}
	}
}

// ErrContradicted means that the region signs no checkpoint, because it has forgotten
// some of its history. Another region may already hold a checkpoint that a new one would fork.
var ErrContradicted = fmt.Errorf("%w: the region has contradicted its backup follower, and certifies nothing until its operator has looked", replica.ErrBusy)

// Contradict takes the follower's word that the region has denied an entry which it once committed.
func (n *Node) Contradict(ctx context.Context, entry consensus.Cursor) error {
	clusterID := n.runner.Status().ClusterID
	if entry.ClusterID != clusterID {
		return nil // A restore has dealt with it.
	}
	if len(n.backupNotes.read().unaccepted(clusterID)) >= maxUnaccepted {
		return nil // The region is stopped already.
	}
	return n.addBackupNotes(ctx, backupNotes{Contradictions: []contradiction{{Entry: entry}}})
}

// maxUnaccepted keeps a thief of the follower's key from filling the notes.
const maxUnaccepted = 4

// AcceptContradiction takes an operator's word that the region is to go on with the history that it has.
func (n *Node) AcceptContradiction(ctx context.Context) error {
	notes := n.backupNotes.read()
	if len(notes.Contradictions) == 0 {
		return errors.New("the region has never contradicted its follower")
	}
	open := notes.unaccepted(n.runner.Status().ClusterID)
	for i := range open {
		open[i].Accepted = true
	}
	return n.addBackupNotes(ctx, backupNotes{Contradictions: open})
}

func (n *Node) isContradicted() bool {
	notes := n.backupNotes.read()
	return len(notes.Contradictions) > 0 && len(notes.unaccepted(n.runner.Status().ClusterID)) > 0
}

// SignCheckpoint is the Replica's, unless the region has contradicted its follower.
func (n *Node) SignCheckpoint(checkpoint certificate.Checkpoint) (certificate.Signature, error) {
	if n.isContradicted() {
		return certificate.Signature{}, ErrContradicted
	}
	return n.Replica.SignCheckpoint(checkpoint)
}
