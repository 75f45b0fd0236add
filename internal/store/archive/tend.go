package archive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/store/volume"
)

const (
	// bytesPerSecond leaves most of a gigabit to payments, though all five nodes copy at once.
	bytesPerSecond = 8 << 20
	// scrubPeriod passes between two readings of a copy by one node.
	scrubPeriod = 30 * 24 * time.Hour
	// The pause after a volume has failed doubles from one of these to the other.
	firstRetry, lastRetry = time.Second, time.Hour
)

// tending is what Tend keeps from one call to the next.
type tending struct {
	pace    *rate.Limiter
	retries map[task]retry
	// These two are of the call that is under way.
	secret        []byte
	beforeLeaving func()

	scrubbed   uint64 // counts from anywhere, so that a node which is often restarted still comes to every volume
	scrubbedAt time.Time
}

func newTending() tending {
	return tending{pace: rate.NewLimiter(bytesPerSecond, chunked.ChunkBytes), scrubbed: uint64(rand.Uint32())}
}

// A task is a volume whose copies are to be checked, and then its own file deleted if it is leaving.
type task struct {
	label   volume.Label
	leaving bool
}

type retry struct {
	failure error
	pause   time.Duration
	due     time.Time
}

// Tend repairs and scrubs the archive, and then moves a store's old volumes there.
// It calls beforeLeaving once, if any is about to. It can take hours, and hangs if a directory dies under it.
func (a *Archive) Tend(ctx context.Context, books *store.Store, now time.Time, beforeLeaving func()) {
	secret, err := books.ArchiveSecret()
	if err != nil || secret == nil { // A node that has yet to copy the ledger has none.
		return
	}
	a.secret, a.beforeLeaving = secret, sync.OnceFunc(beforeLeaving)
	a.Look()
	tasks, failure := a.plan(books, now)
	retries := map[task]retry{}
	for _, task := range tasks {
		last := a.retries[task]
		if !now.Before(last.due) {
			pause := min(max(2*last.pause, firstRetry), lastRetry)
			last = retry{a.do(ctx, books, task), pause, now.Add(pause)}
		}
		if ctx.Err() != nil {
			return
		}
		if last.failure != nil {
			retries[task] = last
			failure = fmt.Errorf("volume %d: %w", task.label.Number, last.failure)
			a.report(failure)
		}
	}
	a.retries = retries
	a.report(failure)
}

func (a *Archive) report(failure error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.failure = failure
}

// Look finds what is in reach. Call it every few seconds, since Tend may be busy.
func (a *Archive) Look() {
	a.looking.Lock()
	defer a.looking.Unlock()
	var looks sync.WaitGroup
	for _, dir := range a.dirs {
		looks.Go(func() { dir.look(&a.config) })
	}
	looks.Wait()
}

func (a *Archive) plan(books *store.Store, now time.Time) (tasks []task, err error) {
	gone, err := books.ArchivedVolumes()
	if err != nil {
		return nil, err
	}
	a.planScrub(gone, now)
	spread := checkSpread(a.dirs)
	for _, label := range gone {
		if a.isShort(label) || a.is(a.suspect, label) || spread == nil && !a.IsSecured(label) {
			tasks = append(tasks, task{label, false})
		}
	}
	missing, err := books.MissingVolumes()
	for _, label := range missing {
		if a.is(a.spoilt, label) { // Someone may have put back a sound copy.
			tasks = append(tasks, task{label, false})
		}
	}
	if spread != nil && a.wholeInReach() {
		return tasks, spread
	} else if spread != nil || err != nil {
		return tasks, err
	}
	before := charter.TimeOf(now.Add(-usualStay))
	if a.config.Keep > 0 {
		before = math.MaxInt64
	}
	leaving, err := books.VolumesToArchive(a.config.Keep, before)
	for _, label := range leaving {
		tasks = append(tasks, task{label, true})
	}
	return tasks, err
}

// isShort reports whether a volume could do with a copy that can be made now, or cannot have enough.
// Nothing tells which volumes a directory that is out of reach has.
func (a *Archive) isShort(label volume.Label) bool {
	var held spread
	for _, dir := range a.holders(label) {
		held.add(dir, nil)
	}
	mayAdd := slices.ContainsFunc(a.dirs, func(dir *directory) bool { return held.obstacle(dir) == nil })
	return held.copies < Copies && (mayAdd || held.copies+len(a.OutOfReach()) < Copies)
}

func (a *Archive) planScrub(gone []volume.Label, now time.Time) {
	switch {
	case len(gone) == 0 || a.scrubbedAt.IsZero():
		a.scrubbedAt = now
	case now.Sub(a.scrubbedAt) >= min(scrubPeriod/time.Duration(len(gone)), time.Hour):
		a.scrubbedAt = now
		a.scrubbed++
		a.mark(a.suspect, gone[a.scrubbed%uint64(len(gone))], true)
	}
}

func (a *Archive) do(ctx context.Context, books *store.Store, t task) error {
	a.mark(a.suspect, t.label, false)
	if !t.leaving {
		return a.mend(ctx, t.label)
	}
	// A crash could otherwise take the store back to when this volume was open.
	if err := books.Flush(); err != nil {
		return err
	}
	a.beforeLeaving() // First, so that the copies are read back just before the volume goes.
	own, err := books.OpenVolume(t.label.Number)
	if err != nil {
		return err
	}
	if err := errors.Join(a.settle(t.label, a.secure(ctx, a.secret, t.label, own)), own.Close()); err != nil {
		return err
	}
	a.config.Log.Info("a volume leaves for the archive", "volume", t.label.Number)
	return books.DropArchived(t.label)
}

// mend sees to a volume that has left.
func (a *Archive) mend(ctx context.Context, label volume.Label) error {
	holders := a.holders(label)
	if len(holders) == 0 {
		if a.mayAllBeAway() && !a.is(a.spoilt, label) {
			return nil
		}
		a.mark(a.spoilt, label, true)
		return errNoCopy
	}
	err := a.settle(label, a.secure(ctx, a.secret, label, nil))
	if errors.Is(err, errNoSoundCopy) && slices.Equal(holders, a.holders(label)) {
		a.mark(a.spoilt, label, true)
	}
	if short, ok := errors.AsType[tooFew](err); ok && !slices.ContainsFunc(short.failures, isFault) {
		a.mark(a.spoilt, label, false)
		return nil
	}
	if err != nil {
		a.mark(a.suspect, label, true)
	}
	return err
}

// settle notes that a volume is secured, unless a drive was changed while its copies were read.
func (a *Archive) settle(label volume.Label, failure error) error {
	if a.Look(); failure != nil {
		return failure
	}
	if err := checkSpread(a.holders(label)); err != nil {
		return err
	}
	a.mark(a.spoilt, label, false)
	return a.note(label)
}
