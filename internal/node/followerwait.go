package node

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
// waits for it: signatures that other regions act on, and receipts for orders that stop a thief. No local payment does.
// See journal/waiting-for-the-follower.md.

const (
	// copiedTimeout is how long one request waits to hear that an order has been copied.
	copiedTimeout = 2 * time.Second
	// followerAbsence is how long a follower may claim nothing before requests stop waiting for it. It allows for a restart.
	followerAbsence = 10 * time.Second
	// longestLag is how long signatures wait for a follower that is behind, if their caller will.
	longestLag = 2 * time.Minute
)

var errFollowerBehind = fmt.Errorf("%w: it is behind", replica.ErrNotCopied)

func (n *Node) awaitsFollower() (bool, error) {
	_, named, err := n.readFollower()
	return named.Awaited, err
}

// FollowerIsMissed reports whether exports and the receipts of revocations are held up by a follower that is away.
func (n *Node) FollowerIsMissed() bool {
	f := &n.following
	f.mu.Lock()
	awaited := f.named.Awaited
	f.mu.Unlock()
	return awaited && f.isAbsent()
}

// awaitFollower is awaitCopy in a region that awaits its follower. Any other goes on at once.
func (n *Node) awaitFollower(ctx context.Context, index uint64, patience time.Duration) error {
	if awaits, err := n.awaitsFollower(); !awaits {
		return err
	}
	return n.awaitCopy(ctx, index, patience)
}

// outwaitFollower is awaitFollower for as long as the follower is heard from.
func (n *Node) outwaitFollower(ctx context.Context, index uint64) (err error) {
	for range longestLag / copiedTimeout {
		if err = n.awaitFollower(ctx, index, copiedTimeout); !errors.Is(err, errFollowerBehind) || ctx.Err() != nil {
			break
		}
	}
	return err
}

// awaitCopy returns nil once the follower holds the log as far as an entry that this node has applied.
// Nothing is copied in a region that has contradicted it, since the trustees may yet restore the other history.
func (n *Node) awaitCopy(ctx context.Context, index uint64, patience time.Duration) error {
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		advanced := n.following.advanced.Next()
		n.follower() // Another follower ends the last one's claim.
		switch progress := n.following.latest(); {
		case n.isContradicted():
			return ErrContradicted
		case progress.Index >= index && n.isOwnHistory(ctx, progress):
			return nil
		case n.following.isAbsent():
			return fmt.Errorf("%w: it is away, or has no sound copy", replica.ErrNotCopied)
		case !broadcast.Await(waiting, n.life, advanced):
			return errFollowerBehind
		}
	}
}

// isOwnHistory checks a claim against this node's log, since the node that heard it may have been put back to another moment.
func (n *Node) isOwnHistory(ctx context.Context, progress followerProgress) bool {
	ctx, cancel := context.WithTimeout(ctx, followerHeartbeat)
	defer cancel()
	log := n.runner.CommittedLog(ctx, max(progress.Index, 1)-1)
	return !progress.Contradicted && progress.ClusterID == log.ClusterID() && (progress.Head.Index == 0 || log.Check(progress.Head) == nil)
}

// AwaitCopied reports whether the follower soon holds all that any node had acknowledged before the call.
func (n *Node) AwaitCopied(ctx context.Context) (client.Copied, error) {
	if err := n.CatchUp(ctx); err != nil {
		return client.Copied{}, err
	}
	_, feed := n.follower()
	copied := feed != nil && n.awaitCopy(ctx, n.Store.Applied().Index, copiedTimeout) == nil
	awaited, err := n.awaitsFollower()
	return client.Copied{Copied: copied, Following: feed != nil, Awaited: awaited, Lineage: n.runner.Status().ClusterID.String()}, err
}
