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
// Exports that leave with their cancels name them in their label. For those that have left, and that a cap
// may hold, a statement that counts the cancels goes ahead of any control that could make room.

// An escort is the control that travels with some exports.
type escort struct {
	end uint64 // It is all that is unsettled below this index.
	// cancels, unless nil, has the exports that all of it asks to cancel. The label then spans all of
	// it, so a harbour office knows that the parcel is safe without any of it.
	cancels cargo.Spans
}

// cancelsOf returns what the label of a parcel is to name, and the exports to mark. That is only of its
// escort: without marks, a later cancel would hold up the parcel's other payments for a whole voyage.
func (c *Courier) cancelsOf(parcel cargo.Span, with escort) (cancels certificate.Interval, cancelled *certificate.Intervals, err error) {
	if parcel.Stream.Kind != certificate.Exports {
		return cancels, nil, nil
	}
	cancelled = new(certificate.Intervals)
	err = c.node.ViewStale(func(view ledger.View) error {
		for _, unsettled := range view.Unsettled(controlOf(parcel.Stream)) {
			if unsettled.End = min(unsettled.End, with.end); unsettled.Empty() {
				break
			}
			found := unsettled
			if with.cancels == nil {
				found = view.CancelsOf(parcel.Stream.Destination, parcel.Records, unsettled, cancelled)
			}
			if !found.Empty() {
				cancels = hull(cancels, found)
			}
		}
		if asked := with.cancels[parcel.Stream]; asked != nil && !cancels.Empty() {
			*cancelled = unacknowledgedAmong(view, parcel, asked)
		}
		return nil
	})
	return cancels, cancelled, err
}

// unacknowledgedAmong leaves out the acknowledged exports of a parcel, whose cancels may await a lost volume.
func unacknowledgedAmong(view ledger.View, parcel cargo.Span, asked *certificate.Intervals) (found certificate.Intervals) {
	for _, run := range view.Unsettled(parcel.Stream) {
		for index := max(run.First, parcel.Records.First); index < min(run.End, parcel.Records.End); index++ {
			if asked.Contains(index) {
				found.Add(certificate.Interval{First: index, End: index + 1})
			}
		}
	}
	return found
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

// catchUpWithCancels comes just before exports leave. Any node may acknowledge a cancel,
// and even a leader may have yet to apply it, or have been deposed without knowing.
func (c *Courier) catchUpWithCancels(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, leastPatience)
	defer cancel()
	return c.node.CatchUp(ctx)
}

// noteCancels adds to cancelled the exports that a stream's unsettled control, from an index on, asks to cancel.
// It returns the index from which to look the next time.
func (c *Courier) noteCancels(ctx context.Context, cancelled cargo.Spans, exports certificate.Stream, from uint64) (next uint64, err error) {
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
				cancelled.Add(cargo.Span{Stream: exports, Records: certificate.Interval{First: index, End: index + 1}})
			}
			next = newer.End
		}
		return nil
	})
	return next, err
}

// splitAtCancels reports whether a parcel has new exports whose cancels have not been received. If so, it returns
// the runs between them as slices of their own. Junk awaits nothing, or a relay would keep it for ever.
func (a *arrival) splitAtCancels(label cargo.Label, contents cargo.Contents) (free [][]byte, awaits bool, err error) {
	if label.Cancels.Empty() {
		return nil, false, nil
	}
	var held certificate.Intervals
	look := func(view ledger.View) error {
		held = heldBack(view, label, contents.Cancelled)
		return nil
	}
	if err := a.node.ViewStale(look); err != nil || held.Len() == 0 {
		return nil, false, err
	}
	if err := a.node.CatchUp(a.ctx); err != nil { // They may have come in through another node.
		return nil, false, err
	}
	slice, err := certificate.Verify(a.node.Charter(), contents.Slice)
	if err != nil {
		return nil, false, nil
	}
	if err := a.node.ViewStale(look); err != nil || held.Len() == 0 {
		return nil, false, err
	}
	for run := range held.Missing(label.Records) {
		part, err := slice.Cut(run)
		if err != nil {
			return nil, false, err
		}
		free = append(free, part)
	}
	return free, true, nil
}

// heldBack returns the exports of a parcel that might pass their cancels if they were imported now.
func heldBack(view ledger.View, label cargo.Label, cancelled *certificate.Intervals) (held certificate.Intervals) {
	exports, control := view.Received(label.Stream), view.Received(controlOf(label.Stream))
	switch {
	case control.Covers(label.Cancels) || exports.Covers(label.Records):
	case cancelled == nil:
		held.Add(label.Records)
	default:
		held = view.Undecided(label.Stream.Source, cancelled)
	}
	return held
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
