package courier

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/ledger"
)

// parcelsAtOnce share one look for new cancels, which waits for a quorum: as long as a payment
// takes, in a busy region. They are about half a megabyte, or less than a socket holds on its way to the drive.
const parcelsAtOnce = 16

// errAmended has a load begin again, with the notices that its last checkpoints need.
var errAmended = errors.New("the charter was amended during the load")

// Manifest says what this region has to send.
func (c *Courier) Manifest(ctx context.Context) (manifest cargo.Manifest, err error) {
	if err := c.node.CatchUp(ctx); err != nil {
		return cargo.Manifest{}, err
	}
	network := c.node.Charter()
	err = c.node.ViewStale(func(view ledger.View) error {
		unsettled := Unsettled(view, network, c.node.Region())
		manifest = cargo.Manifest{Charter: network.Number, Unsettled: cargo.Wanted{}.Of(unsettled), Relayed: c.spool.Spans()}
		for _, region := range network.Regions {
			if region.ID == c.node.Region() {
				manifest.Epoch = region.Epoch
			} else if region.Epoch > 0 {
				manifest.Sources = append(manifest.Sources, cargo.SourceEpoch{Region: region.ID, Epoch: region.Epoch})
			}
		}
		return nil
	})
	return manifest, err
}

// Load writes every notice that this region holds, with a fresh statement of
// its own, then the unsettled records that are wanted, control first, then any cancels
// of them that came meanwhile, and then those that it relays. It changes nothing: the same records are loaded until
// their destination certifies them.
func (c *Courier) Load(ctx context.Context, to io.Writer, wanted cargo.Wanted) error {
	manifest, err := c.Manifest(ctx)
	if err != nil {
		return err
	}
	spans := wanted.Of(manifest.Unsettled)
	checkpoints, err := c.certify(ctx, spans)
	if err != nil {
		return err
	}
	network := c.node.Charter()
	if _, err := c.node.Statement(ctx); err != nil {
		return fmt.Errorf("making a statement: %w", err)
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
	known := newKnownCancels(manifest.Unsettled)
	for _, span := range spans {
		if err := c.loadSpan(ctx, to, network, checkpoints[span.Stream], span.Records, known); err != nil {
			return err
		}
	}
	if err := c.loadLateCancels(ctx, to, network, spans, manifest.Unsettled); err != nil {
		return err
	}
	return c.loadRelayed(to, wanted, manifest.Relayed)
}

// loadLateCancels follows the spans with the control that is newer than what went ahead, of each pair in which that cancels
// any of them. It signs once, however many cancels keep coming, so no member can hold a boat.
func (c *Courier) loadLateCancels(ctx context.Context, to io.Writer, network *charter.Charter, spans, ahead []cargo.Span) error {
	if !slices.ContainsFunc(spans, isOfExports) {
		return nil
	}
	later, err := c.Manifest(ctx)
	if err != nil {
		return err
	}
	control, err := c.ofPairsThatCancel(cargo.Wanted{Except: ahead}.Of(slices.DeleteFunc(later.Unsettled, isOfExports)), spans)
	if err != nil || len(control) == 0 {
		return err
	}
	checkpoints, err := c.certify(ctx, control)
	if err != nil {
		return err
	}
	if c.node.Charter().Number != network.Number {
		return errAmended
	}
	for _, span := range control {
		if err := c.loadSpan(ctx, to, network, checkpoints[span.Stream], span.Records, newKnownCancels(nil)); err != nil {
			return err
		}
	}
	return nil
}

func isOfExports(span cargo.Span) bool { return span.Stream.Kind == certificate.Exports }

// ofPairsThatCancel leaves of some control the streams that ask to cancel an export among the spans.
func (c *Courier) ofPairsThatCancel(control, spans []cargo.Span) ([]cargo.Span, error) {
	exports, cancels := cargo.Spans{}, map[certificate.Stream]bool{}
	for _, span := range spans {
		if isOfExports(span) {
			exports.Add(cargo.Span{Stream: controlOf(span.Stream), Records: span.Records})
		}
	}
	err := c.node.ViewStale(func(view ledger.View) error {
		for _, newer := range control {
			if aboard := exports[newer.Stream]; aboard != nil {
				for index := range view.Cancels(newer.Stream.Destination, newer.Records) {
					cancels[newer.Stream] = cancels[newer.Stream] || aboard.Contains(index)
				}
			}
		}
		return nil
	})
	return slices.DeleteFunc(control, func(span cargo.Span) bool { return !cancels[span.Stream] }), err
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

// knownCancels is what a load has read of the unsettled control, so that it reads no record twice.
type knownCancels struct {
	// ahead is what was unsettled as the load began.
	ahead     []cargo.Span
	cancelled cargo.Spans
	// readTo is an index of control, by the stream of exports.
	readTo map[certificate.Stream]uint64
}

func newKnownCancels(ahead []cargo.Span) *knownCancels {
	return &knownCancels{ahead, cargo.Spans{}, map[certificate.Stream]uint64{}}
}

// loadSpan writes some records. If any has a cancel that is newer than the control that went ahead, its
// parcel names that too, and loadLateCancels must follow.
func (c *Courier) loadSpan(ctx context.Context, to io.Writer, network *charter.Charter, under certificate.SignedCheckpoint, records certificate.Interval, known *knownCancels) (err error) {
	marks := network.NetworkLevel() >= charter.GateMarkedParcels
	with, newer := escort{end: endOf(controlOf(under.Stream), known.ahead)}, known.readTo[under.Stream]
	if marks {
		with.cancels = known.cancelled
	} else {
		newer = max(newer, with.end) // Only the late ones are wanted.
	}
	for records.End = min(records.End, under.Size); !records.Empty(); {
		cuts, err := c.cutSome(under, records, parcelsAtOnce)
		if err != nil {
			return err
		}
		if under.Stream.Kind == certificate.Exports {
			if newer, err = c.noteCancels(ctx, known.cancelled, under.Stream, newer); err != nil {
				return err
			}
			known.readTo[under.Stream] = newer
		}
		// Without marks, a parcel waits for all that it names. So it names nothing that will not follow.
		if marks || known.cancelled.Count(cargo.Span{Stream: under.Stream, Records: records}) > 0 {
			with.end = newer
		}
		for _, cut := range cuts {
			frame, err := c.seal(network, cut, with)
			if err != nil {
				return err
			}
			if _, err := to.Write(frame); err != nil {
				return err
			}
			records.First = cut.Records.End
		}
	}
	return nil
}
