package node

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
)

// ErrBadCargo is wrapped by the error about a slice or a notice that was
// skipped. Sending the same bytes again will not help, until the charter changes.
var ErrBadCargo = errors.New("bad cargo")

var spareSlices = sync.Pool{New: func() any { return new(certificate.Slice) }}

// Screen spares the log a slice that is forged, and the parts of one that are
// known. It returns the proposals to make, and how many records it left out.
// Only apply decides: whatever Screen lets through is checked again there.
func (r *Replica) Screen(raw []byte) (proposals [][]byte, duplicates int, err error) {
	slice := spareSlices.Get().(*certificate.Slice)
	defer spareSlices.Put(slice)
	if err := r.verifier.Slice(r.Charter(), raw, slice); err != nil {
		return nil, 0, skipped(err)
	}
	var weight ledger.Weight
	var fresh []certificate.Interval
	err = r.Glance(func(view ledger.View) (err error) {
		weight, fresh, err = view.Weigh(slice)
		return skipped(err)
	})
	switch {
	case err != nil:
		return nil, 0, err
	case weight == ledger.Contradicts:
		fresh = []certificate.Interval{slice.Records()} // All of it is evidence.
	case len(fresh) > 1 && slice.Stream().Kind == certificate.Exports:
		// A proof for each run would cost more than the duplicates between them.
		fresh = []certificate.Interval{{First: fresh[0].First, End: fresh[len(fresh)-1].End}}
	}
	duplicates = int(slice.Records().Len())
	for _, run := range fresh {
		part := raw
		if run != slice.Records() {
			if part, err = slice.Cut(run); err != nil {
				return nil, 0, err
			}
		}
		proposals, duplicates = append(proposals, ProposeSlice(part)), duplicates-int(run.Len())
	}
	return proposals, duplicates, nil
}

// Import takes in one slice, or certificate, and returns when it is applied. It
// waits its turn behind other imports, and behind every payment.
func (n *Node) Import(ctx context.Context, raw []byte) (ledger.Counts, error) {
	select {
	case n.importing <- struct{}{}:
		defer func() { <-n.importing }()
	case <-ctx.Done():
		return ledger.Counts{}, ErrBusy
	}
	proposals, duplicates, err := n.Screen(raw)
	if mayBeBehind(err) {
		if err := n.CatchUp(ctx); err != nil {
			return ledger.Counts{}, err
		}
		proposals, duplicates, err = n.Screen(raw)
	}
	n.counts.screenedOut(duplicates, err)
	total := ledger.Counts{Duplicates: duplicates}
	for _, proposal := range proposals {
		result, err := n.runner.Propose(ctx, proposal, consensus.Bulk)
		if err != nil {
			return total, ErrUnknown
		}
		imported := result.(Imported)
		if total.Add(imported.Counts); imported.Err != nil {
			return total, skipped(imported.Err)
		}
	}
	return total, err
}

// mayBeBehind reports whether an amendment or a reconciliation that this node
// has yet to apply could explain why it skipped some cargo.
func mayBeBehind(err error) bool {
	return errors.Is(err, certificate.ErrUnknownSigner) || errors.Is(err, charter.ErrAmendmentEarly) ||
		errors.Is(err, ledger.ErrEarly) || errors.Is(err, ledger.ErrHalted) || errors.Is(err, ledger.ErrFenced)
}

// Notice takes in an amendment, a handover or a statement.
func (n *Node) Notice(ctx context.Context, raw []byte) error {
	news, err := n.IsNews(raw)
	if mayBeBehind(err) {
		if err := n.CatchUp(ctx); err != nil {
			return err
		}
		news, err = n.IsNews(raw)
	}
	if !news {
		return err
	}
	result, err := n.runner.Propose(ctx, ProposeNotice(raw), consensus.Urgent)
	if err != nil {
		return busyOrUnknown(err)
	}
	return skipped(result.(Noticed).Err)
}

// skipped explains why the ledger took nothing from a piece of cargo.
func skipped(reason error) error {
	if reason == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrBadCargo, reason)
}

// IsNews verifies a notice, and reports whether the ledger lacks it.
func (r *Replica) IsNews(raw []byte) (news bool, err error) {
	if charter.IsAmendment(raw) {
		if _, err = r.Charter().Amend(raw); errors.Is(err, charter.ErrAlreadyAmended) {
			return false, nil
		}
		return err == nil, skipped(err)
	}
	notice, err := certificate.OpenNotice(r.Charter(), raw)
	if err != nil {
		return false, skipped(err)
	}
	err = r.Glance(func(view ledger.View) error {
		news = !view.Holds(ledger.NoticeOf(notice, raw))
		return nil
	})
	return news, err
}
