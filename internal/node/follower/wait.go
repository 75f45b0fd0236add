package follower

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/sys/broadcast"
)

// The follower is the one machine that a fire or a rollback of the nodes leaves as it was. So what must never be taken back
// waits for it: signatures that other regions act on, credits from them, and receipts for orders that stop a thief. No local payment does.
// See journal/waiting-for-the-follower.md.

const (
	// copiedTimeout is how long one request waits to hear that an order has been copied.
	copiedTimeout = 2 * time.Second
	// followerAbsence is how long a follower may claim nothing before requests stop waiting for it. It allows for a restart.
	followerAbsence = 10 * time.Second
	// longestLag is how long signatures wait for a follower that is behind, if their caller will.
	longestLag = 2 * time.Minute
)

// ErrBehind means that the follower is heard from, so waiting longer may help.
var ErrBehind = fmt.Errorf("%w: it is behind", replica.ErrNotCopied)

var errAway = fmt.Errorf("%w: it is away, or has no sound copy", replica.ErrNotCopied)

func (t *Tracker) awaitsFollower() (bool, error) {
	_, named, err := t.readFollower()
	return named.Awaited, err
}

// FollowerIsMissed reports whether trade and the receipts of revocations are held up by a follower that is away.
func (t *Tracker) FollowerIsMissed() bool {
	f := &t.following
	f.mu.Lock()
	awaited := f.named.Awaited
	f.mu.Unlock()
	return awaited && f.isAbsent()
}

// AwaitFollower is awaitCopy in a region that awaits its follower. Any other goes on at once.
func (t *Tracker) AwaitFollower(ctx context.Context, index uint64, patience time.Duration) error {
	if awaits, err := t.awaitsFollower(); !awaits {
		return err
	}
	return t.awaitCopy(ctx, index, patience)
}

// OutwaitFollower is AwaitFollower for as long as the follower is heard from.
func (t *Tracker) OutwaitFollower(ctx context.Context, index uint64) (err error) {
	for range longestLag / copiedTimeout {
		if err = t.AwaitFollower(ctx, index, copiedTimeout); !errors.Is(err, ErrBehind) || ctx.Err() != nil {
			break
		}
	}
	return err
}

// awaitCopy returns nil once the follower holds the log as far as an entry that this node has applied.
// Nothing is copied in a region that has contradicted it, since the trustees may yet restore the other history.
func (t *Tracker) awaitCopy(ctx context.Context, index uint64, patience time.Duration) error {
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		advanced := t.following.advanced.Next()
		t.inForce() // Another follower ends the last one's claim.
		switch progress := t.following.latest(); {
		case t.IsContradicted():
			return ErrContradicted
		case progress.Index >= index && t.isOwnHistory(ctx, progress):
			return nil
		case t.following.isAbsent():
			return errAway
		case !broadcast.Await(waiting, t.life, advanced):
			return ErrBehind
		}
	}
}

// isOwnHistory checks a claim against this node's log, since the node that heard it may have been put back to another moment.
func (t *Tracker) isOwnHistory(ctx context.Context, progress followerProgress) bool {
	ctx, cancel := context.WithTimeout(ctx, followerHeartbeat)
	defer cancel()
	log := t.runner.CommittedLog(ctx, max(progress.Index, 1)-1)
	return !progress.Contradicted && progress.ClusterID == log.ClusterID() && (progress.Head.Index == 0 || log.Check(progress.Head) == nil)
}

// AwaitCopied reports whether the follower soon holds all that any node had acknowledged before the call.
func (t *Tracker) AwaitCopied(ctx context.Context) (client.Copied, error) {
	if err := t.host.CatchUp(ctx); err != nil {
		return client.Copied{}, err
	}
	_, feed := t.inForce()
	copied := feed != nil && t.awaitCopy(ctx, t.replica.Store.Applied().Index, copiedTimeout) == nil
	awaited, err := t.awaitsFollower()
	return client.Copied{Copied: copied, Following: feed != nil, Awaited: awaited, Lineage: t.runner.Status().ClusterID.String()}, err
}
