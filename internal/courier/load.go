package courier

import (
	"context"
	"fmt"
	"io"
	"slices"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/ledger"
)

// signingRounds bounds how often a load starts again, so that one member's cancels cannot hold a boat for long.
const signingRounds = 3

// Manifest says what this region has to send.
func (c *Courier) Manifest(ctx context.Context) (manifest cargo.Manifest, err error) {
	if err := c.node.CatchUp(ctx); err != nil {
		return cargo.Manifest{}, err
	}
	network := c.node.Charter()
	err = c.node.ViewStale(func(view ledger.View) error {
		unsettled := Unsettled(view, network, c.node.Region())
		manifest = cargo.Manifest{Charter: network.Number, Unsettled: cargo.Wanted{}.Of(unsettled), Relayed: c.spool.Spans()}
		return nil
	})
	return manifest, err
}

// Load writes every notice that this region holds, with a fresh statement of
// its own, then the unsettled records that are wanted, control first, and then
// those that it relays. It changes nothing: the same records are loaded until
// their destination certifies them.
func (c *Courier) Load(ctx context.Context, to io.Writer, wanted cargo.Wanted) error {
	manifest, err := c.Manifest(ctx)
	if err != nil {
		return err
	}
	var spans []cargo.Span
	var checkpoints map[certificate.Stream]certificate.SignedCheckpoint
	var network *charter.Charter
	// Signing may wait long for the backup follower, and a cancel that comes meanwhile must go with its export.
	for round := 1; ; round++ {
		spans = wanted.Of(manifest.Unsettled)
		if checkpoints, err = c.certify(ctx, spans); err != nil {
			return err
		}
		network = c.node.Charter()
		if _, err := c.node.Statement(ctx); err != nil {
			return fmt.Errorf("making a statement: %w", err)
		}
		later, err := c.Manifest(ctx)
		if err != nil {
			return err
		}
		control := slices.DeleteFunc(later.Unsettled, isOfExports)
		cancelled, err := c.cancelsAny(cargo.Wanted{Except: manifest.Unsettled}.Of(control), spans)
		if err != nil {
			return err
		}
		if !cancelled || round == signingRounds {
			break
		}
		exports := slices.DeleteFunc(manifest.Unsettled, func(span cargo.Span) bool { return !isOfExports(span) })
		manifest.Unsettled = append(control, exports...)
	}
	// The notices are read last, so that they hold every amendment that the
	// checkpoints and the seals depend on.
	notices, err := c.readNotices()
	if err != nil {
		return err
	}
	for _, notice := range notices {
		if _, err := to.Write(cargo.FrameNotice(notice.Raw)); err != nil {
			return err
		}
	}
	for _, span := range spans {
		if err := c.loadSpan(ctx, to, network, checkpoints[span.Stream], span.Records, manifest.Unsettled); err != nil {
			return err
		}
	}
	return c.loadRelayed(to, wanted, manifest.Relayed)
}

func isOfExports(span cargo.Span) bool { return span.Stream.Kind == certificate.Exports }

// cancelsAny reports whether some of the control asks to cancel an export among the spans.
func (c *Courier) cancelsAny(control, spans []cargo.Span) (found bool, err error) {
	err = c.node.ViewStale(func(view ledger.View) error {
		for _, newer := range control {
			found = found || slices.ContainsFunc(spans, func(span cargo.Span) bool {
				return isOfExports(span) && controlOf(span.Stream) == newer.Stream &&
					view.AsksToCancel(span.Stream.Destination, newer.Records, span.Records)
			})
		}
		return nil
	})
	return found, err
}

// loadRelayed writes each held parcel that has a wanted record. A relay cannot
// open one, so it goes whole.
func (c *Courier) loadRelayed(to io.Writer, wanted cargo.Wanted, relayed []cargo.Span) error {
	except := cargo.Spans{}
	except.Add(wanted.Except...)
	written := map[spool.HeldSpan]bool{}
	for _, lacking := range wanted.Of(relayed) {
		for {
			span, frame := c.spool.NextWanted(lacking.Stream, func(held spool.HeldSpan) bool { return !written[held] && !except.Covers(held.Span) })
			if frame == nil {
				break
			}
			if _, err := to.Write(frame); err != nil {
				return err
			}
			written[span] = true
		}
	}
	return nil
}

// certify returns a checkpoint for each stream among the spans. With replica.ErrNotCopied it may return some earlier ones.
func (c *Courier) certify(ctx context.Context, spans []cargo.Span) (map[certificate.Stream]certificate.SignedCheckpoint, error) {
	var streams []certificate.Stream
	for _, span := range spans {
		streams = append(streams, span.Stream)
	}
	signed, err := c.node.Certify(ctx, slices.Compact(streams)...)
	if err != nil {
		err = fmt.Errorf("signing checkpoints: %w", err)
	}
	checkpoints := make(map[certificate.Stream]certificate.SignedCheckpoint)
	for _, checkpoint := range signed {
		checkpoints[checkpoint.Stream] = checkpoint
	}
	return checkpoints, err
}

// loadSpan writes some records. An export whose cancel is newer than the control that went ahead stays behind with it.
func (c *Courier) loadSpan(ctx context.Context, to io.Writer, network *charter.Charter, under certificate.SignedCheckpoint, records certificate.Interval, ahead []cargo.Span) (err error) {
	var cancelled certificate.Intervals
	newer := endOf(controlOf(under.Stream), ahead)
	for records.End = min(records.End, under.Size); records.First < records.End; {
		if under.Stream.Kind == certificate.Exports {
			if newer, err = c.noteCancels(ctx, &cancelled, under.Stream, newer); err != nil {
				return err
			}
		}
		var run certificate.Interval
		for run = range cancelled.Missing(records) {
			break
		}
		if run.Empty() {
			return nil
		}
		frame, end, err := c.pack(network, under, run, ahead)
		if err != nil {
			return err
		}
		if _, err := to.Write(frame); err != nil {
			return err
		}
		records.First = end
	}
	return nil
}

// pack seals as many of the wanted records as one parcel holds. Ahead has the control that goes before it.
func (c *Courier) pack(network *charter.Charter, under certificate.SignedCheckpoint, want certificate.Interval, ahead []cargo.Span) (frame []byte, end uint64, err error) {
	slice, end, err := c.node.Cut(under, want)
	if err != nil {
		return nil, 0, fmt.Errorf("cutting a slice: %w", err)
	}
	cancels, err := c.cancelsOf(cargo.Span{Stream: under.Stream, Records: certificate.Interval{First: want.First, End: end}}, ahead)
	if err != nil {
		return nil, 0, err
	}
	frame, err = cargo.SealBehind(cancels, network, c.node.ID(), c.node.Keys(), slice)
	return frame, end, err
}
