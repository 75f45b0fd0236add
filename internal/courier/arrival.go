package courier

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/replica"
)

// A way is how cargo reached this node.
type way int

const (
	byDrive way = iota
	byLink
	bySibling // from a node of this region, and is never passed back
)

// An arrival is one run of cargo being taken in. Many slices are in flight at
// once, but none overtakes a notice, and no export overtakes a control record.
// The first failure stops it, so that exports never go on without their cancels.
type arrival struct {
	*Courier
	way               way
	ctx               context.Context
	fail              context.CancelCauseFunc
	controls, exports sync.WaitGroup
	greeted           bool // A hello has been answered.

	// newest is closed when the parcel that was started last, of each stream, is done. Only take uses it.
	newest map[certificate.Stream]chan struct{}
	// unkept spans the control for other regions that found no room. Only take uses it.
	unkept map[spool.Lot]certificate.Interval
	// offered is all the control for other regions that has come, and crowded has the sources that have been
	// short of room meanwhile. informed is set while the spool has the newest statements. Only take uses them.
	offered  cargo.Spans
	crowded  map[charter.RegionID]bool
	informed bool
	// unamended has the control for other regions that needs an amendment which has not come. Only take uses it.
	unamended map[certificate.Stream]bool
	// keptEarly has the parcels that it has left with the early ones. Only take uses it.
	keptEarly map[spool.HeldSpan]bool

	controlMu sync.Mutex
	// turnedAway spans, by source, the control records that could not be taken when they came.
	turnedAway map[charter.RegionID]cargo.Span
}

func (c *Courier) newArrival(ctx context.Context, way way) *arrival {
	a := &arrival{Courier: c, way: way, turnedAway: make(map[charter.RegionID]cargo.Span)}
	a.newest = make(map[certificate.Stream]chan struct{})
	a.unkept = make(map[spool.Lot]certificate.Interval)
	a.offered = cargo.Spans{}
	a.keptEarly = make(map[spool.HeldSpan]bool)
	a.crowded = make(map[charter.RegionID]bool)
	a.unamended = make(map[certificate.Stream]bool)
	a.ctx, a.fail = context.WithCancelCause(ctx)
	return a
}

// take starts on a piece, waiting for its turn and for room. Unless the arrival
// fails, done is called with the result, perhaps later and from elsewhere.
func (a *arrival) take(piece cargo.Piece, done func(cargo.Delivery)) {
	report := func(result cargo.Delivery, err error) {
		if err != nil {
			a.fail(err)
			return
		}
		if a.way != bySibling {
			a.count(result)
		}
		done(result)
	}
	if rank(piece) == rankExports {
		a.controls.Wait()
	}
	switch {
	case a.ctx.Err() != nil:
	case piece.Parcel == nil:
		a.informed = false
		report(a.takeNotice(piece.Notice))
	case piece.Parcel.Stream.Destination != a.node.Region():
		report(a.keepBehindControl(piece))
	case rank(piece) == rankExports && a.lacksControl(piece.Parcel.Stream.Source):
		report(cargo.Delivery{OverQuota: 1}, nil)
	default:
		a.takeParcel(piece, report)
	}
}

// takeNotice counts a statement under void keys like any other that has been
// superseded. Every late drive carries one. A rival amendment or swap is genuine too,
// and has been kept as evidence.
func (a *arrival) takeNotice(notice []byte) (cargo.Delivery, error) {
	err := a.node.Notice(a.ctx, notice)
	if errors.Is(err, certificate.ErrVoidKeys) || errors.Is(err, charter.ErrForked) || ledger.IsRivalSwap(err) {
		err = nil
	}
	return judge(cargo.Delivery{Notices: 1}, err)
}

func (a *arrival) takeParcel(piece cargo.Piece, report func(cargo.Delivery, error)) {
	// The very same bytes cannot reveal a fork. Any other parcel might, however
	// well known its range, so it goes to the node to be checked.
	identity := sha256.Sum256(piece.Frame)
	if a.intake.hasApplied(identity) {
		report(cargo.Delivery{Parcels: 1, Duplicates: piece.Parcel.Records.Len()}, nil)
		return
	}
	if err := a.catchUpFor(piece.Parcel); err != nil {
		report(cargo.Delivery{}, err)
		return
	}
	contents, skipped := a.intake.unpack(a.node, piece.Parcel)
	if skipped.Unopened > 0 && a.way != bySibling {
		report(a.askSiblingsToOpen(a.ctx, piece.Frame), a.ctx.Err())
		return
	} else if contents.Slice == nil {
		report(skipped, nil)
		return
	}
	free, awaits, err := a.splitAtCancels(piece.Parcel.Label, contents)
	switch {
	case err != nil:
		report(cargo.Delivery{}, err)
	case awaits && len(free) == 0:
		if contents.Cancelled == nil {
			a.keepEarly(piece)
		}
		report(cargo.Delivery{Early: 1}, nil)
	case awaits:
		a.start(piece, free, func(counts ledger.Counts, err error) {
			taken := delivered(counts)
			taken.Early = 1 // What was left out needs no keeping: its cancel settles it.
			result, fault := judge(taken, err)
			result.Credited, result.Refused = taken.Credited, taken.Refused // The other runs stay decided, if one was skipped.
			report(result, fault)
		})
	default:
		a.start(piece, [][]byte{contents.Slice}, func(counts ledger.Counts, err error) {
			if err == nil && counts.Waiting == 0 {
				a.intake.noteApplied(identity)
			}
			if rank(piece) == rankControl {
				a.noteControl(piece.Parcel.Span, err)
			}
			report(judge(delivered(counts), err))
		})
	}
}

// start waits for room, and then imports a parcel's slice, or parts of it, beside whatever else is in flight.
func (a *arrival) start(piece cargo.Piece, parts [][]byte, then func(ledger.Counts, error)) {
	bytes := 0
	for _, part := range parts {
		bytes += len(part)
	}
	release, err := a.intake.admit(a.ctx, min(bytes, inFlightBytes))
	if err != nil {
		return
	}
	inFlight := &a.exports
	if rank(piece) == rankControl {
		inFlight = &a.controls
	}
	previous := a.newest[piece.Parcel.Stream]
	done := make(chan struct{})
	a.newest[piece.Parcel.Stream] = done
	inFlight.Go(func() {
		defer release()
		defer close(done)
		then(a.importAll(parts, previous))
	})
}

// partsAtOnce fill two entries of the log, however short each is.
const partsAtOnce = 16

// importAll sends the first part alone, since its checkpoint may be what the rest await. Those go a few side by
// side, until one is not taken. Previous is closed when the stream's parcel before is done.
func (a *arrival) importAll(parts [][]byte, previous <-chan struct{}) (total ledger.Counts, err error) {
	if total, err = a.importPart(parts[0], previous); err != nil {
		return total, err
	}
	for some := range slices.Chunk(parts[1:], partsAtOnce) {
		counts, errs := make([]ledger.Counts, len(some)), make([]error, len(some))
		var importing sync.WaitGroup
		for i, part := range some {
			importing.Go(func() { counts[i], errs[i] = a.importPart(part, previous) })
		}
		importing.Wait()
		for _, more := range counts {
			total.Add(more)
		}
		if err := cmp.Or(errs...); err != nil {
			return total, err
		}
	}
	return total, nil
}

func (a *arrival) importPart(part []byte, previous <-chan struct{}) (ledger.Counts, error) {
	counts, err := a.node.Import(a.ctx, part)
	if errors.Is(err, ledger.ErrAwaitsGap) && previous != nil {
		<-previous // The gap may be only that parcel, still in flight.
		return a.node.Import(a.ctx, part)
	}
	return counts, err
}

// catchUpFor comes before a parcel is verified. The amendment or swap that names
// its signer may have come in through another node.
func (a *arrival) catchUpFor(parcel *cargo.Parcel) error {
	if parcel.Charter <= a.node.Charter().Number && !a.lacksKeysOf(parcel) {
		return nil
	}
	return a.node.CatchUp(a.ctx)
}

// mayPassAtAnyMoment reports whether what kept one parcel out may let the next one in.
func mayPassAtAnyMoment(err error) bool {
	return errors.Is(err, ingress.ErrDiskFull) || errors.Is(err, ingress.ErrPeerOverBudget) ||
		errors.Is(err, ledger.ErrFenced) || errors.Is(err, ledger.ErrAwaitsStatement) || errors.Is(err, ledger.ErrAwaitsGap)
}

// noteControl remembers a parcel of control records if its source's exports must wait for it.
func (a *arrival) noteControl(control cargo.Span, err error) {
	a.controlMu.Lock()
	defer a.controlMu.Unlock()
	if errors.Is(err, ledger.ErrRetiredKeys) || errors.Is(err, ledger.ErrRetiredKeysDisagree) {
		delete(a.turnedAway, control.Stream.Source) // What was awaited may be this forgery, which will never be taken.
	}
	// Records that are not vouched for do exist, and come again under the new keys.
	if !mayPassAtAnyMoment(err) && !errors.Is(err, ledger.ErrNotVouched) {
		return
	}
	control.Records = hull(a.turnedAway[control.Stream.Source].Records, control.Records)
	a.turnedAway[control.Stream.Source] = control
}

// lacksControl reports whether control records that came ahead of some exports were turned away,
// and are still missing. Those exports might pass their cancels.
func (a *arrival) lacksControl(source charter.RegionID) (lacks bool) {
	a.controlMu.Lock()
	defer a.controlMu.Unlock()
	control, lacks := a.turnedAway[source]
	if !lacks {
		return false
	}
	_ = a.node.ViewStale(func(view ledger.View) error { // If it cannot be read, they are still lacking.
		received := view.Received(control.Stream)
		lacks = !received.Covers(control.Records)
		return nil
	})
	if !lacks {
		delete(a.turnedAway, source)
	}
	return lacks
}

// finish waits for all that was started, and returns the first failure.
func (a *arrival) finish() error {
	a.controls.Wait()
	a.exports.Wait()
	defer a.fail(nil)
	return context.Cause(a.ctx)
}

func delivered(counts ledger.Counts) cargo.Delivery {
	return cargo.Delivery{
		Parcels:    1,
		Credited:   uint64(counts.Credited),
		Refused:    uint64(counts.Refused),
		Controls:   uint64(counts.Control),
		Duplicates: uint64(counts.Duplicates),
		Waiting:    uint64(counts.Waiting),
	}
}

// judge tells a fault of the cargo, which is counted, from one of the node.
func judge(applied cargo.Delivery, err error) (cargo.Delivery, error) {
	switch {
	case err == nil:
		return applied, nil
	case errors.Is(err, ingress.ErrAwaitsHistory):
		applied.Early, applied.Unanswered = 1, 1
		return applied, nil
	case errors.Is(err, replica.ErrNotCopied):
		return cargo.Delivery{Early: 1, Uncopied: 1}, nil
	case errors.Is(err, ledger.ErrFork), errors.Is(err, ledger.ErrHalted), errors.Is(err, ledger.ErrFenced):
		return cargo.Delivery{Halted: 1}, nil
	case errors.Is(err, ledger.ErrEarly), errors.Is(err, ledger.ErrAwaitsStatement), errors.Is(err, ledger.ErrAwaitsGap), errors.Is(err, ledger.ErrNotVouched):
		return cargo.Delivery{Early: 1}, nil
	case errors.Is(err, ingress.ErrDiskFull), errors.Is(err, ingress.ErrTooManyStatements), errors.Is(err, ingress.ErrPeerOverBudget):
		return cargo.Delivery{OverQuota: 1}, nil
	case errors.Is(err, certificate.ErrNewerFormat):
		return cargo.Delivery{TooNew: 1}, nil
	case errors.Is(err, certificate.ErrOlderFormat):
		return cargo.Delivery{TooOld: 1}, nil
	case errors.Is(err, replica.ErrBadCargo):
		return cargo.Delivery{Forged: 1}, nil
	default:
		return cargo.Delivery{}, err
	}
}
