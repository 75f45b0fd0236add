package courier

import (
	"context"
	"math"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/ledger"
)

// Control travels first, but may be lost or refused on the way. So a destination is also told what to wait for.
// Exports that leave after their cancels name them in their label. For those that have left, and that a cap
// may hold, a statement that counts the cancels goes ahead of any control that could make room.

// cancelsOf returns what the label of a parcel is to name. That is only of the control which goes
// ahead of it: a later cancel would hold up the parcel's other payments for a whole voyage.
func (c *Courier) cancelsOf(parcel cargo.Span, ahead []cargo.Span) (cancels certificate.Interval, err error) {
	if parcel.Stream.Kind != certificate.Exports {
		return cancels, nil
	}
	control := controlOf(parcel.Stream)
	end := endOf(control, ahead)
	err = c.node.ViewStale(func(view ledger.View) error {
		for _, unsettled := range view.Unsettled(control) {
			if unsettled.End = min(unsettled.End, end); unsettled.First >= end {
				break
			}
			if found := view.CancelsOf(control.Destination, parcel.Records, unsettled); !found.Empty() {
				cancels = hull(cancels, found)
			}
		}
		return nil
	})
	return cancels, err
}

// endOf returns the index that follows a stream's last record among the spans.
func endOf(stream certificate.Stream, spans []cargo.Span) (end uint64) {
	for _, span := range spans {
		if span.Stream == stream {
			end = max(end, span.Records.End)
		}
	}
	return end
}

// catchUpWithCancels comes before each parcel of exports leaves. Any node may acknowledge a cancel,
// and even a leader may have yet to apply it, or have been deposed without knowing.
func (c *Courier) catchUpWithCancels(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, leastPatience)
	defer cancel()
	return c.node.CatchUp(ctx)
}

// noteCancels adds to cancelled the exports that a stream's unsettled control, from an index on, asks to cancel.
// It returns the index from which to look the next time.
func (c *Courier) noteCancels(ctx context.Context, cancelled *certificate.Intervals, exports certificate.Stream, from uint64) (next uint64, err error) {
	if err := c.catchUpWithCancels(ctx); err != nil {
		return from, err
	}
	next = from
	err = c.node.ViewStale(func(view ledger.View) error {
		for _, newer := range view.Unsettled(controlOf(exports)) {
			if newer.First = max(newer.First, from); newer.Empty() {
				continue
			}
			for index := range view.Cancels(exports.Destination, newer) {
				cancelled.Add(certificate.Interval{First: index, End: index + 1})
			}
			next = newer.End
		}
		return nil
	})
	return next, err
}

// awaitsCancels reports whether a parcel has new exports, and names cancels that have not been received.
// Junk awaits nothing, or a relay would keep it for ever.
func (a *arrival) awaitsCancels(label cargo.Label, slice []byte) (awaits bool, err error) {
	if label.Cancels.Empty() {
		return false, nil
	}
	look := func(view ledger.View) error {
		exports, control := view.Received(label.Stream), view.Received(controlOf(label.Stream))
		awaits = !control.Covers(label.Cancels) && !exports.Covers(label.Records)
		return nil
	}
	if err := a.node.ViewStale(look); err != nil || !awaits {
		return false, err
	}
	if err := a.node.CatchUp(a.ctx); err != nil { // They may have come in through another node.
		return false, err
	}
	if _, err := certificate.Verify(a.node.Charter(), slice); err != nil {
		return false, nil
	}
	err = a.node.ViewStale(look)
	return awaits, err
}

// refusedCancelsOf reports whether a parcel for another region names cancels that found no room here, and are still missing.
func (a *arrival) refusedCancelsOf(label cargo.Label) bool {
	for lot, unkept := range a.unkept {
		named := certificate.Interval{First: max(unkept.First, label.Cancels.First), End: min(unkept.End, label.Cancels.End)}
		if lot.Stream == controlOf(label.Stream) && named.First < named.End &&
			!a.spool.Covers(spool.HeldSpan{Span: cargo.Span{Stream: lot.Stream, Records: named}, Sealer: spool.AnyKey}) {
			return true
		}
	}
	return false
}

// announceOwn comes before a parcel of this region's. If that is control, and leaves cancels behind, it makes a
// statement out of turn and sends it. So there is at most one for each checkpoint.
func (s *session) announceOwn(parcel cargo.Span) error {
	behind := certificate.Interval{First: max(parcel.Records.End, s.announced[parcel.Stream]), End: s.checkpoints[parcel.Stream].Size}
	if parcel.Stream.Kind != certificate.Controls || behind.First >= behind.End {
		return nil
	}
	var cancels bool
	if err := s.node.ViewStale(func(view ledger.View) error {
		cancels = view.AsksToCancel(parcel.Stream.Destination, behind, certificate.Interval{End: math.MaxUint64})
		return nil
	}); err != nil || !cancels {
		s.announced[parcel.Stream] = behind.End
		return err
	}
	ctx, cancel := context.WithTimeout(s.ctx, leastPatience)
	defer cancel()
	// An earlier one will do if it counts them, as when the backup follower is too far behind for a new one.
	if _, err := s.node.Statement(ctx); err != nil && s.spool.Counted(parcel.Stream).End < behind.End {
		return err
	}
	return s.announce(parcel)
}

// announce sends, unasked, the newest statement by the source of a parcel of control, if it counts more than that parcel brings.
func (s *session) announce(parcel cargo.Span) error {
	if parcel.Stream.Kind != certificate.Controls {
		return nil
	}
	if err := s.refreshBoard(); err != nil {
		return err
	}
	counted := s.spool.Counted(parcel.Stream).End
	newest, _ := s.board.newest(offer{region: parcel.Stream.Source})
	if counted <= max(parcel.Records.End, s.announced[parcel.Stream]) {
		return nil
	}
	s.announced[parcel.Stream] = counted
	if newest.Raw == nil || s.offered[offerOf(newest)] {
		return nil
	}
	if line := certificate.CutLine(newest.Raw, s.peer.region); line != nil && !s.isSmall() && parcel.Stream.Destination == s.peer.region {
		return s.sendStatement(queued{newest, line})
	}
	return s.sendStatement(queued{newest, newest.Raw})
}
