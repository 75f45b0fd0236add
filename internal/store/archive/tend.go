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

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/volume"
)

const (
	// scrubPeriod passes between two readings of a copy by one node.
	scrubPeriod = 30 * 24 * time.Hour
	// The pause after a volume has failed doubles from one of these to the other.
	firstRetry, lastRetry = time.Second, time.Hour
)

// tending is what Tend keeps from one call to the next.
type tending struct {
	// Pace may be set before the first call.
	Pace    Pace
	retries map[task]retry
	// drives were in reach at the last call.
	drives []string
	// These two are of the call that is under way.
	secret        []byte
	beforeLeaving func()

	scrubbed   uint64 // counts from anywhere, so that a node which is often restarted still comes to every volume
	scrubbedAt time.Time
}

func newTending() tending {
	return tending{Pace: unpaced, scrubbed: uint64(rand.Uint32())}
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
// It calls beforeLeaving once, if any is about to. It can take hours.
func (a *Archive) Tend(ctx context.Context, books *store.Store, now time.Time, beforeLeaving func()) {
	secret, err := books.ArchiveSecret()
	if err != nil || secret == nil { // A node that has yet to copy the ledger has none.
		return
	}
	a.secret, a.beforeLeaving = secret, sync.OnceFunc(beforeLeaving)
	a.Look()
	a.noticeDrives()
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

// noticeDrives has all that failed tried again at once, if a drive has come or gone.
func (a *Archive) noticeDrives() {
	var drives []string
	for _, dir := range a.dirs {
		drives = append(drives, dir.seen().drive)
	}
	if !slices.Equal(drives, a.drives) {
		a.drives, a.retries = drives, nil
	}
}

func (a *Archive) report(failure error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.failure = failure
}

// Look finds what is in reach. Call it every few seconds, since Tend may be busy.
// Calls that wait for their turn share the first look that begins after them.
func (a *Archive) Look() {
	before := a.looks.Load()
	a.looking.Lock()
	defer a.looking.Unlock()
	if a.looks.CompareAndSwap(before, before+1) {
		a.lookInTurn(a.dirs)
	}
}

func (a *Archive) lookAt(dirs ...*directory) {
	a.looking.Lock()
	defer a.looking.Unlock()
	a.lookInTurn(dirs)
}

func (a *Archive) lookInTurn(dirs []*directory) {
	var looks sync.WaitGroup
	for _, dir := range dirs {
		looks.Go(func() {
			if dir.look(&a.config); dir.seen().err == nil {
				a.forgetAbsent(dir.seen())
			}
		})
	}
	looks.Wait()
}

func (a *Archive) plan(books *store.Store, now time.Time) (tasks []task, err error) {
	gone, err := books.ArchivedVolumes()
	if err != nil {
		return nil, err
	}
	a.planScrub(gone, now)
	spread := spreadOver(a.dirs).check()
	for _, label := range a.neediestFirst(gone) {
		if a.IsShort(label) || a.is(a.suspect, label) || a.is(a.spoilt, label) || spread == nil && !a.IsSecured(label) {
			tasks = append(tasks, task{label, false})
		}
	}
	lacked, err := books.LackedVolumes()
	for _, label := range lacked {
		if a.is(a.secured, label) || a.is(a.spoilt, label) { // Someone may have put back a sound copy.
			tasks = append(tasks, task{label, false})
		}
	}
	if spread != nil && a.away() == 0 {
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

// neediestFirst orders volumes by their copies, and otherwise by lot, so that nodes which share a drive each fill a part.
func (a *Archive) neediestFirst(labels []volume.Label) []volume.Label {
	var byCopies [Copies + 1][]volume.Label
	for _, i := range rand.Perm(len(labels)) {
		copies := min(a.CopiesOf(labels[i]), Copies)
		byCopies[copies] = append(byCopies[copies], labels[i])
	}
	return slices.Concat(byCopies[:]...)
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
	if !t.leaving {
		return a.mend(ctx, t.label)
	}
	a.mark(a.suspect, t.label, false)
	// A crash could otherwise take the store back to when this volume was open.
	if err := books.Flush(); err != nil {
		return err
	}
	a.beforeLeaving() // First, so that the copies are read back just before the volume goes.
	own, err := books.OpenVolume(t.label.Number)
	if err != nil {
		return err
	}
	if err := errors.Join(a.settle(t.label, a.secure(ctx, t.label, own, nil)), own.Close()); err != nil {
		return err
	}
	a.config.Log.Info("a volume leaves for the archive", "volume", t.label.Number)
	return books.DropArchived(t.label)
}

// mend sees to a volume that has left. It is lost only if every directory has answered, with no file or a damaged one.
func (a *Archive) mend(ctx context.Context, label volume.Label) error {
	holders, trusted := a.holders(label), a.readHolders(label)
	if a.is(a.suspect, label) {
		trusted = nil
	}
	a.mark(a.suspect, label, false)
	switch away := a.away(); {
	case len(holders) > 0:
	case away == 0 || a.is(a.lost, label):
		a.judge(label, true, true)
		return errNoCopy
	case a.awayWith(label) < Copies:
		return errOnlyAway
	default:
		return nil
	}
	err := a.settle(label, a.secure(ctx, label, nil, trusted))
	short, isShort := errors.AsType[tooFew](err)
	switch unchanged := slices.Equal(holders, a.holders(label)); {
	case err == nil || ctx.Err() != nil:
		return err
	case a.CopiesOf(label) > 0 && isShort && !slices.ContainsFunc(short.failures, isFault):
		a.judge(label, false, false)
		return a.renewNote(label)
	case unchanged && errors.Is(err, errNoSoundCopy):
		a.judge(label, true, a.away() == 0 || a.is(a.lost, label))
	case unchanged && errors.Is(err, errUnreadable) && !errors.Is(err, errSilent):
		a.judge(label, true, false)
	case a.CopiesOf(label) > 0:
		a.judge(label, false, false)
	}
	a.mark(a.suspect, label, true)
	return errors.Join(err, a.renewNote(label))
}

func (a *Archive) judge(label volume.Label, spoilt, lost bool) {
	a.mark(a.spoilt, label, spoilt)
	a.mark(a.lost, label, lost)
}

// renewNote keeps what was read of a volume that has left. One sound copy is enough: with no note,
// the volume would be taken for lost as soon as that drive was unplugged.
func (a *Archive) renewNote(label volume.Label) error {
	if !a.is(a.secured, label) && a.CopiesOf(label) == 0 {
		return nil
	}
	return a.note(label)
}

// settle notes that a volume is secured, unless a drive was changed while its copies were read.
func (a *Archive) settle(label volume.Label, failure error) error {
	if a.Look(); failure != nil {
		return failure
	}
	if err := spreadOver(a.readHolders(label)).check(); err != nil {
		return err
	}
	a.judge(label, false, false)
	return a.note(label)
}
