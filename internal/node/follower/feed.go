package follower

import (
	"context"
	"io"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/backup"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

const (
	// followerHeartbeat is how long a follower's request waits for a new entry.
	followerHeartbeat = 500 * time.Millisecond
	// followerSilence is how long a follower may go unheard before it is taken to be away.
	followerSilence = 3 * time.Second
)

// feedFor returns what to answer a follower from. A node that is cut off must not tell it that there
// is nothing new, and one that is behind must not deny what the follower has from another.
func (t *Tracker) feedFor(ctx context.Context, asked backup.Request) (*backup.Feed, consensus.CommittedLog, error) {
	admitted, _ := t.inForce()
	t.heedProof(asked)
	var err error
	if t.host.OutOfTouch() || asked.Newest() > t.runner.CommittedLog(ctx, 0).End() {
		waiting, cancel := context.WithTimeout(ctx, followerHeartbeat)
		defer cancel()
		err = t.host.CatchUp(waiting)
	}
	named, feed := t.inForce()
	if feed == nil || named.Key != admitted.Key { // It may just have heard.
		return nil, consensus.CommittedLog{}, replica.ErrBusy
	}
	return feed, t.runner.CommittedLog(ctx, 0), err
}

// FeedLog writes the follower its next entries, encrypted. If there are none, it waits a moment for some.
func (t *Tracker) FeedLog(ctx context.Context, to io.Writer, asked backup.Request) error {
	feed, log, err := t.feedFor(ctx, asked)
	if err != nil {
		return err
	}
	if !feed.Continues(asked, log) {
		t.noteCopied(followerProgress{Withdrawn: true, Damaged: asked.Damaged})
	} else {
		waiting, cancel := context.WithTimeout(ctx, followerHeartbeat)
		defer cancel()
		if t.noteWholeCopy(waiting, feed, asked.Head) == nil { // Otherwise the next claim counts.
			t.noteCopied(followerProgress{
				ClusterID: asked.Head.ClusterID, Index: asked.Head.Index, Head: asked.Head,
				AsOf: min(asked.AsOf, t.host.Now()), Site: asked.Site, Contradicted: t.IsContradicted(),
			})
		}
		log = t.runner.CommittedLog(waiting, asked.Head.Index)
	}
	if t.host.Lagging() {
		return replica.ErrBusy
	}
	return feed.WriteLog(to, asked, log, t.host.Now())
}

// FeedBase writes the follower what BackupIncrement would, encrypted.
func (t *Tracker) FeedBase(ctx context.Context, to io.Writer, asked backup.Request) error {
	feed, log, err := t.feedFor(ctx, asked)
	if err != nil {
		return err
	}
	return feed.WriteBase(to, asked, log, t.host.Now(), func(held store.Held) (io.ReadCloser, error) {
		return backup.Piped(func(w io.Writer) error { return t.host.BackupIncrement(ctx, w, held) }), nil
	})
}

func (t *Tracker) noteCopied(progress followerProgress) {
	f := &t.following
	t.hearProgress(progress)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.untold = true
}

// TellOfFollower is a task of the node that the follower is asking, and of the leader.
func (t *Tracker) TellOfFollower(ctx context.Context) {
	f := &t.following
	t.inForce() // It keeps what FollowerIsMissed reads up to date.
	f.countAbsence(time.Now(), !t.host.OutOfTouch())
	f.mu.Lock()
	progress, untold, unreached := f.progress, f.untold, f.unreached
	f.untold = false
	f.mu.Unlock()
	if news := f.toPassOn.Swap(nil); news != nil { // Two nodes that cannot reach each other may both reach the leader.
		isReached := func(peer consensus.PeerStatus) bool { return !slices.Contains(news.Unreached, peer.ID) }
		t.tell(ctx, slices.DeleteFunc(slices.Clone(t.peers()), isReached), News{Follower: news.Follower})
	}
	if !untold {
		return
	}
	unreached = t.tell(ctx, t.peers(), News{Follower: &progress, Unreached: unreached})
	f.mu.Lock()
	f.unreached = unreached
	f.mu.Unlock()
}

func sinceTime(then, now charter.Time) time.Duration {
	return time.Duration(max(0, now-then)) * time.Millisecond
}

// followerStatus returns nil if no follower can be fed.
func (t *Tracker) followerStatus() *client.FollowerStatus {
	named, feed := t.inForce()
	if feed == nil {
		return nil
	}
	own, now, f := t.runner.Status(), t.host.Now(), &t.following
	f.mu.Lock()
	defer f.mu.Unlock()
	status := &client.FollowerStatus{Key: named.Key, Awaited: named.Awaited, Index: f.progress.Index, Site: f.progress.Site}
	switch silence := time.Since(f.heard); {
	case f.heard.IsZero() || f.progress.ClusterID != own.ClusterID:
		status.Index, status.LagMillis = 0, time.Since(f.changed).Milliseconds()
	case f.progress.Index < own.Applied || silence > followerSilence:
		status.LagMillis = max(silence, sinceTime(f.progress.AsOf, now)).Milliseconds()
	}
	return status
}
