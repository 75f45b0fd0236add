package courier

import (
	"context"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/ledger"
)

// A parcel that names missing cancels, and does not mark their exports, must wait whole. The node
// that opened it keeps it on disk, so that its payments need no second voyage.

// earlyQuota is the bytes kept for each source. It is some three million exports.
const earlyQuota = 64 << 20

// earlyRetry is how soon a parcel is read again though nothing that it waits for has come. It may
// wait a voyage for control that no statement counts, or for a halt to end.
const earlyRetry = time.Minute

// earlyTries has what the region held of each parcel's pair when it was last tried.
type earlyTries map[spool.HeldSpan]earlyTry

type earlyTry struct {
	controls uint64
	arrived  bool // its exports, by another way
}

type earlyParcels struct {
	*spool.Spool
	// stirred has a token if there is cause to look at them besides a change of the ledger.
	stirred chan struct{}
	// unloads counts those under way. Each takes its own parcels, so as to report them.
	unloads atomic.Int32
}

// keepEarly loses nothing if there is no room: the source sends the parcel until it is acknowledged.
func (a *arrival) keepEarly(piece cargo.Piece) {
	if !a.node.HasSpareRoom() || a.early.Keep(a.node.Charter(), a.node.Region(), piece).Relayed == 0 {
		return
	}
	if a.way == byDrive { // A call may last for days.
		a.keptEarly[spool.HeldSpan{Span: piece.Parcel.Span, Sealer: spool.SealerOf(piece.Parcel)}] = true
	}
	signal(a.early.stirred)
}

// takeEarly takes the wanted parcels of a stream that need wait no longer, and reports each that is then done with.
func (a *arrival) takeEarly(stream certificate.Stream, wanted func(spool.HeldSpan) bool, done func(cargo.Delivery)) {
	tried := map[spool.HeldSpan]bool{}
	for a.ctx.Err() == nil {
		held, frame := a.early.NextWanted(stream, func(held spool.HeldSpan) bool { return !tried[held] && wanted(held) })
		piece, err := cargo.Parse(frame)
		if err != nil {
			return // There are no more.
		}
		if tried[held] = true; a.mustWait(piece.Parcel.Label) {
			continue
		}
		a.take(piece, func(result cargo.Delivery) {
			if result.Postponed() == 0 {
				a.early.Drop(held)
				done(result)
			}
		})
	}
}

func (c *Courier) mustWait(label cargo.Label) bool {
	waits := true
	_ = c.node.ViewStale(func(view ledger.View) error { // If it cannot be read, the parcel waits.
		held := heldBack(view, label, nil)
		waits = held.Len() > 0
		return nil
	})
	return waits
}

// retakeOwnEarly ends an unload whose control may have come behind its exports.
func (a *arrival) retakeOwnEarly(done func(cargo.Delivery)) {
	if len(a.keptEarly) == 0 {
		return
	}
	a.controls.Wait()
	for _, stream := range a.early.Streams() {
		a.takeEarly(stream, func(held spool.HeldSpan) bool { return a.keptEarly[held] }, done)
	}
}

// watchEarly takes early parcels as their control comes, by whatever way and through whichever node.
func (c *Courier) watchEarly() {
	tries, retry := earlyTries{}, time.NewTicker(earlyRetry)
	defer retry.Stop()
	for {
		var changed <-chan struct{}
		var again <-chan time.Time
		if c.early.Bytes() > 0 && c.early.unloads.Load() == 0 {
			if changed = c.node.Changed(); c.takeAllEarly(c.ctx, tries) != nil {
				clear(tries)
				again = time.After(time.Second)
			}
		}
		select {
		case <-changed:
		case <-again:
		case <-retry.C:
			clear(tries)
		case <-c.early.stirred:
		case <-c.ctx.Done():
		}
		if !rest(c.ctx, linger) {
			return
		}
	}
}

// takeAllEarly passes over a source while any control that it is known to have written is missing.
// That may be in the delivery under way, and cancel more of these exports than their label names.
func (c *Courier) takeAllEarly(ctx context.Context, tries earlyTries) error {
	arrival := c.newArrival(ctx, byDrive)
	c.early.NoteCharter(c.node.Charter())
	for _, stream := range c.early.Streams() {
		var from ledger.Inbound
		var received certificate.Intervals
		if err := c.node.ViewStale(func(view ledger.View) error {
			from, received = view.InboundFrom(stream.Source), view.Received(stream)
			return nil
		}); err != nil {
			arrival.fail(err)
		}
		hasAllControl := from.Received.Covers(from.Written)
		arrival.takeEarly(stream, func(held spool.HeldSpan) bool {
			now := earlyTry{from.Received.Count(), received.Covers(held.Records)}
			if last, tried := tries[held]; tried && last == now || !hasAllControl && !now.arrived {
				return false
			}
			tries[held] = now
			return true
		}, func(cargo.Delivery) {})
	}
	return arrival.finish()
}
