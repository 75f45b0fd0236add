package follower

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
)

// A credit from another region that a restore forgets goes back to its payer, since its outcome never left.
// So exports are decided only while the follower keeps up. A run of them begins once it has copied an entry
// that is newer than the first, and goes on while it has all but the last moments. See journal/credits-and-the-follower.md.

// creditLead is the least by which a run may be ahead of the follower, and half of the most.
// A sound follower is a few tenths of a second behind a flood, which therefore never waits.
const creditLead = time.Second

// A creditRun lasts for as long as this node has any exports on their way to the log.
type creditRun struct {
	// marking is held while the marks move, which may take a proposal.
	marking *semaphore.Weighted

	mu       sync.Mutex
	underWay int
	// needed is the entry that the follower must have, and next takes its place once it is creditLead old. Both are zero between runs.
	needed, next uint64
	nextAt       time.Time
}

// BeginCredits counts some exports into the node's run, until end is called.
func (t *Tracker) BeginCredits() (end func()) {
	run := &t.credits
	run.mu.Lock()
	defer run.mu.Unlock()
	run.underWay++
	return func() {
		run.mu.Lock()
		defer run.mu.Unlock()
		if run.underWay--; run.underWay == 0 {
			run.needed, run.next = 0, 0
		}
	}
}

// AwaitKeepingUp comes after BeginCredits, and before each proposal that may decide exports. Any error is an ErrBusy.
func (t *Tracker) AwaitKeepingUp(ctx context.Context) error {
	if awaits, err := t.awaitsFollower(); err != nil {
		return replica.ErrBusy
	} else if !awaits {
		return nil
	}
	if t.IsContradicted() {
		return ErrContradicted
	} else if t.following.isAbsent() {
		return errAway
	}
	needed, err := t.markCredits(ctx)
	if err != nil {
		return replica.ErrBusy
	}
	return t.OutwaitFollower(ctx, needed)
}

// markCredits returns the entry that the follower must have. A run begins with an empty one,
// since a follower that has all of an idle log may have died since it said so.
func (t *Tracker) markCredits(ctx context.Context) (needed uint64, err error) {
	run := &t.credits
	if err := run.marking.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer run.marking.Release(1)
	if needed := run.advance(time.Now(), t.replica.Store.Applied().Index); needed != 0 {
		return needed, nil
	}
	if _, err := t.runner.Propose(ctx, replica.ProposeSlices(), consensus.Urgent); consensus.Failure(err) != nil {
		return 0, err
	}
	run.mu.Lock()
	defer run.mu.Unlock()
	run.needed = t.replica.Store.Applied().Index
	run.next, run.nextAt = run.needed, time.Now()
	return run.needed, nil
}

// advance returns zero for a run that has yet to begin.
func (run *creditRun) advance(now time.Time, applied uint64) (needed uint64) {
	run.mu.Lock()
	defer run.mu.Unlock()
	if run.needed != 0 && now.Sub(run.nextAt) >= creditLead {
		run.needed, run.next, run.nextAt = run.next, applied, now
	}
	return run.needed
}

// CreditsWait reports whether the region turns all exports away for now, for its follower's sake.
func (t *Tracker) CreditsWait() bool { return t.FollowerIsMissed() || t.IsContradicted() }
