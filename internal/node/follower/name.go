package follower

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
func (t *Tracker) readFollower() (stored, inForce ledger.Follower, err error) {
	var note ledger.FollowerNote
	var level charter.Level
	err = t.replica.ViewStale(func(view ledger.View) error {
		stored, note, level = view.Follower(), view.FollowerNote(), view.Level()
		return nil
	})
	if inForce = stored; stored == (ledger.Follower{}) {
		if inForce = t.grantedFollower(note); level >= charter.GateFollowerCard {
			inForce.Number = min(inForce.Number, math.MaxUint32) // It leaves room for later ones.
		}
	}
	held := t.replica.Charter()
	region := held.Region(t.replica.Region())
	if region == nil || held.Number < inForce.Amendments { // The charter may be a moment behind the row.
		return stored, inForce, err
	}
	switch card, none := region.Follower, (charter.Key{}); {
	case card != inForce.Card:
		inForce.Card, inForce.Key, inForce.Amendments = card, card, held.Number
		inForce.Awaited = card != none && (inForce.Awaited || stored == ledger.Follower{})
	case card != inForce.Key && stored == ledger.Follower{} && t.wasSuspended(inForce.Operator),
		card != none && card != inForce.Key && !slices.Contains(region.Operators, inForce.Operator):
		inForce.Key, inForce.Awaited = card, false // Her key may have been stolen, and the stand-in be the thief's.
	}
	return stored, inForce, err
}

func (t *Tracker) serves(operator charter.Key) bool {
	return !slices.Contains(t.replica.Suspended(), operator) && t.isOperator(operator)
}

// wasSuspended is for a grant of level 3 that the ledger has yet to record, and which is thus older than any suspension.
func (t *Tracker) wasSuspended(operator charter.Key) (was bool) {
	_ = t.replica.ViewStale(func(view ledger.View) error {
		was = view.TimesSuspended(operator) > 0
		return nil
	})
	return was
}

// inForce returns the follower that is in force, with its feed, or nil if nobody can be fed.
func (t *Tracker) inForce() (ledger.Follower, *backup.Feed) {
	f := &t.following
	f.naming.Lock()
	defer f.naming.Unlock()
	stored, named, err := t.readFollower()
	applied := t.replica.Store.Applied().Index
	f.mu.Lock()
	defer f.mu.Unlock()
	if was := f.named; err == nil && named != was {
		if named.Key != was.Key || named.Recipients != was.Recipients {
			f.progress, f.furthest, f.heard = followerProgress{}, 0, time.Time{}
			f.changed, f.absence, f.feed = time.Now(), 0, nil
			if recipients, err := backup.ParseRecipients(named.Recipients); err == nil && named.Key != (charter.Key{}) {
				f.feed = backup.NewFeed(recipients, t.replica.Store)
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
func (t *Tracker) IsFollower(key charter.Key) bool {
	named, feed := t.inForce()
	return feed != nil && key == named.Key
}

// FollowerKey is that of the follower in force a moment ago, or zero. It never waits for the store.
func (t *Tracker) FollowerKey() charter.Key {
	f := &t.following
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.named.Key
}

// AllowFollower takes an operator's word on who follows, and under which backup keys. A grant that names nobody
// gives the follower up, and leaves the charter's free to return. After ErrBusy or ErrUnknown, the same may be given again.
func (t *Tracker) AllowFollower(ctx context.Context, grant client.FollowerGrant) error {
	givesUp := grant.Follower == charter.Key{}
	if _, err := backup.ParseRecipients(grant.Recipients); err != nil && !givesUp {
		return fmt.Errorf("the grant's recipients: %w", err)
	}
	if t.replica.Charter().InOffice(grant.Follower) {
		return errors.New("that key holds an office, and whoever takes the follower's machine would have it: make the follower a key of its own")
	}
	if !t.serves(grant.Operator) || !grant.Verify(t.replica.Charter().Network, t.replica.Region()) {
		return errors.New("the grant must be signed by a serving operator")
	}
	if err := t.host.CatchUp(ctx); err != nil {
		return err
	}
	if t.replica.Level() < charter.GateFollowerCard {
		if err := t.keepGrant(ctx, grant); err != nil || t.replica.Level() < charter.GateFollowerCard { // An activation may have come between.
			return err
		}
	}
	return t.changeFollower(ctx, func(was ledger.Follower) (next ledger.Follower, err error) {
		if next = was; givesUp {
			next.Key, next.Awaited = was.Card, false
		} else {
			next.Key, next.Recipients, next.Operator = grant.Follower, grant.Recipients, grant.Operator
		}
		switch {
		case grant.Number > was.Number:
			next.Number, next.Amendments = was.Number+1, t.replica.Charter().Number
		case next != was:
			err = fmt.Errorf("the grant must be numbered above %d", was.Number)
		}
		return next, err
	})
}

// changeFollower returns once the ledger has what change makes of the follower in force.
func (t *Tracker) changeFollower(ctx context.Context, change func(ledger.Follower) (ledger.Follower, error)) error {
	for heard := false; ; heard = true {
		stored, inForce, err := t.readFollower()
		if err != nil {
			return err
		}
		next, err := change(inForce)
		if err != nil || next == stored {
			return err
		}
		if stored == (ledger.Follower{}) && !heard { // This node may lack the grant that the row is to take over.
			if _, _, err := t.newestGrant(ctx); err != nil {
				return err
			}
			continue
		}
		replaced, err := t.runner.Propose(ctx, replica.ProposeFollower(stored, next), consensus.Urgent)
		if consensus.Failure(err) != nil {
			return replica.BusyOrUnknown(err)
		} else if replaced == true {
			return nil
		}
	}
}

// RecordFollower has the ledger name the follower that is in force, as after an activation or an amendment.
func (t *Tracker) RecordFollower(ctx context.Context) error {
	if t.replica.Level() < charter.GateFollowerCard {
		return t.updateFollowerNote(ctx, 0)
	}
	return t.changeFollower(ctx, func(was ledger.Follower) (ledger.Follower, error) { return was, nil })
}

// noteWholeCopy has the region wait for its follower from now on. One that was given up must first have
// copied that too, or a follower that calls and can save nothing would stop the region again.
func (t *Tracker) noteWholeCopy(ctx context.Context, from *backup.Feed, head consensus.Cursor) error {
	if t.replica.Level() < charter.GateFollowerCard {
		return t.noteGrantCopied(ctx, head.ClusterID)
	}
	f := &t.following
	f.mu.Lock()
	named, namedBy, feed := f.named, f.namedBy, f.feed
	f.mu.Unlock()
	if named.Awaited || feed != from || head.Index < namedBy {
		return nil
	}
	return t.changeFollower(ctx, func(was ledger.Follower) (ledger.Follower, error) {
		was.Awaited = was.Awaited || was == named
		return was, nil
	})
}

func (c Config) recipientsPath() string {
	return filepath.Join(c.HomeDir, "followers-"+backup.RecipientsFile)
}

// Recipients returns those to whom a stopped node last encrypted its log, or nil.
func (c Config) Recipients() backup.Recipients {
	text, err := durable.ReadFile(c.recipientsPath())
	if err != nil {
		notes, _ := c.readBackupNotes()
		text = []byte(notes.Grant.Recipients)
	}
	recipients, _ := backup.ParseRecipients(string(text))
	return recipients
}

// saveRecipients copies the ledger's to the home, where a salvage can read them however damaged the store is.
func (t *Tracker) saveRecipients() {
	stored, _, _ := t.readFollower()
	if saved, _ := durable.ReadFile(t.config.recipientsPath()); stored.Recipients != "" && stored.Recipients != string(saved) {
		_ = durable.WriteFile(t.config.recipientsPath(), []byte(stored.Recipients), 0o600) // It is soon due again.
	}
}
