package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// The charter names a region's follower, so every backup and snapshot knows of it, and no operator's leaving ends it.
// The ledger adds what operators must be able to say in a split. See journal/the-follower-in-the-charter.md.

// readFollower returns the ledger's row, and the follower that is in force, as far as this node has applied.
func (n *Node) readFollower() (stored, inForce ledger.Follower, err error) {
	var note ledger.FollowerNote
	var level charter.Level
	err = n.ViewStale(func(view ledger.View) error {
		stored, note, level = view.Follower(), view.FollowerNote(), view.Level()
		return nil
	})
	if inForce = stored; stored == (ledger.Follower{}) {
		if inForce = n.grantedFollower(note); level >= charter.GateFollowerCard {
			inForce.Number = min(inForce.Number, math.MaxUint32) // It leaves room for later ones.
		}
	}
	held := n.Charter()
	region := held.Region(n.Region())
	if region == nil || held.Number < inForce.Amendments { // The charter may be a moment behind the row.
		return stored, inForce, err
	}
	switch card, none := region.Follower, (charter.Key{}); {
	case card != inForce.Card:
		inForce.Card, inForce.Key, inForce.Amendments = card, card, held.Number
		inForce.Awaited = card != none && (inForce.Awaited || stored == ledger.Follower{})
	case card != none && card != inForce.Key && !slices.Contains(region.Operators, inForce.Operator):
		inForce.Key, inForce.Awaited = card, false // Her key may have been stolen, and the stand-in be the thief's.
	}
	return stored, inForce, err
}

// follower returns the one that is in force, with its feed, or nil if nobody can be fed.
func (n *Node) follower() (ledger.Follower, *backup.Feed) {
	f := &n.following
	f.naming.Lock()
	defer f.naming.Unlock()
	stored, named, err := n.readFollower()
	applied := n.Store.Applied().Index
	f.mu.Lock()
	defer f.mu.Unlock()
	if was := f.named; err == nil && named != was {
		if named.Key != was.Key || named.Recipients != was.Recipients {
			f.progress, f.furthest, f.heard = followerProgress{}, 0, time.Time{}
			f.changed, f.absence, f.feed = time.Now(), 0, nil
			if recipients, err := backup.ParseRecipients(named.Recipients); err == nil && named.Key != (charter.Key{}) {
				f.feed = backup.NewFeed(recipients, n.Store)
			}
		}
		f.named, f.namedBy = named, applied
	}
	if f.feed != nil && stored != (ledger.Follower{}) {
		f.feed.ProveHashes()
	}
	return f.named, f.feed
}

// IsFollower reports whether a key may follow the log.
func (n *Node) IsFollower(key charter.Key) bool {
	named, feed := n.follower()
	return feed != nil && key == named.Key
}

// AllowFollower takes an operator's word on who follows, and under which backup keys. A grant that names nobody
// gives the follower up, and leaves the charter's free to return. After ErrBusy or ErrUnknown, the same may be given again.
func (n *Node) AllowFollower(ctx context.Context, grant client.FollowerGrant) error {
	givesUp := grant.Follower == charter.Key{}
	if _, err := backup.ParseRecipients(grant.Recipients); err != nil && !givesUp {
		return fmt.Errorf("the grant's recipients: %w", err)
	}
	if n.Charter().InOffice(grant.Follower) {
		return errors.New("that key holds an office, and whoever takes the follower's machine would have it: make the follower a key of its own")
	}
	if !n.isOperator(grant.Operator) || !grant.Verify(n.Charter().Network, n.Region()) {
		return errors.New("the grant must be signed by a serving operator")
	}
	if err := n.CatchUp(ctx); err != nil {
		return err
	}
	if n.Level() < charter.GateFollowerCard {
		if err := n.keepGrant(ctx, grant); err != nil || n.Level() < charter.GateFollowerCard { // An activation may have come between.
			return err
		}
	}
	return n.changeFollower(ctx, func(was ledger.Follower) (next ledger.Follower, err error) {
		if next = was; givesUp {
			next.Key, next.Awaited = was.Card, false
		} else {
			next.Key, next.Recipients, next.Operator = grant.Follower, grant.Recipients, grant.Operator
		}
		switch {
		case grant.Number > was.Number:
			next.Number, next.Amendments = was.Number+1, n.Charter().Number
		case next != was:
			err = fmt.Errorf("the grant must be numbered above %d", was.Number)
		}
		return next, err
	})
}

// changeFollower returns once the ledger has what change makes of the follower in force.
func (n *Node) changeFollower(ctx context.Context, change func(ledger.Follower) (ledger.Follower, error)) error {
	for heard := false; ; heard = true {
		stored, inForce, err := n.readFollower()
		if err != nil {
			return err
		}
		next, err := change(inForce)
		if err != nil || next == stored {
			return err
		}
		if stored == (ledger.Follower{}) && !heard { // This node may lack the grant that the row is to take over.
			if _, _, err := n.newestGrant(ctx); err != nil {
				return err
			}
			continue
		}
		replaced, err := n.runner.Propose(ctx, replica.ProposeFollower(stored, next), consensus.Urgent)
		if consensus.Failure(err) != nil {
			return replica.BusyOrUnknown(err)
		} else if replaced == true {
			return nil
		}
	}
}

// recordFollower has the ledger name the follower that is in force, as after an activation or an amendment.
func (n *Node) recordFollower(ctx context.Context) error {
	if n.Level() < charter.GateFollowerCard {
		return n.updateFollowerNote(ctx, 0)
	}
	return n.changeFollower(ctx, func(was ledger.Follower) (ledger.Follower, error) { return was, nil })
}

// noteWholeCopy has the region wait for its follower from now on. One that was given up must first have
// copied that too, or a follower that calls and can save nothing would stop the region again.
func (n *Node) noteWholeCopy(ctx context.Context, from *backup.Feed, head consensus.Cursor) error {
	if n.Level() < charter.GateFollowerCard {
		return n.noteGrantCopied(ctx, head.ClusterID)
	}
	f := &n.following
	f.mu.Lock()
	named, namedBy, feed := f.named, f.namedBy, f.feed
	f.mu.Unlock()
	if named.Awaited || feed != from || head.Index < namedBy {
		return nil
	}
	return n.changeFollower(ctx, func(was ledger.Follower) (ledger.Follower, error) {
		was.Awaited = was.Awaited || was == named
		return was, nil
	})
}

func (c Config) recipientsPath() string {
	return filepath.Join(c.HomeDir, "followers-"+backup.RecipientsFile)
}

// FollowersRecipients returns those to whom a stopped node last encrypted its log, or nil.
func (c Config) FollowersRecipients() backup.Recipients {
	text, err := durable.ReadFile(c.recipientsPath())
	if err != nil {
		notes, _ := c.readBackupNotes()
		text = []byte(notes.Grant.Recipients)
	}
	recipients, _ := backup.ParseRecipients(string(text))
	return recipients
}

// saveRecipients copies the ledger's to the home, where a salvage can read them however damaged the store is.
func (n *Node) saveRecipients() {
	stored, _, _ := n.readFollower()
	if saved, _ := durable.ReadFile(n.config.recipientsPath()); stored.Recipients != "" && stored.Recipients != string(saved) {
		_ = durable.WriteFile(n.config.recipientsPath(), []byte(stored.Recipients), 0o600) // It is soon due again.
	}
}
