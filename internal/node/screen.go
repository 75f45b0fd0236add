package node

import (
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/budget"
	"kestrelsound.coop/islandline/internal/ledger"
)

// ErrBadCargo is wrapped by the error about a slice or a notice that was
// skipped. Sending the same bytes again will not help, until the charter changes.
var ErrBadCargo = errors.New("bad cargo")

// A Part is some of a screened slice, to be proposed whole.
type Part struct {
	Raw     []byte
	weight  uint64
	exports bool // and not control records
	source  budget.Peer
}

// Screen spares the log a slice that is forged, and the parts of one that are
// known. It returns the parts to propose, and how many records it left out.
// Only apply decides: whatever Screen lets through is checked again there.
func (r *Replica) Screen(raw []byte) (parts []Part, duplicates int, err error) {
	if r.Disputed() {
		return nil, 0, errDisputed
	}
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
	case len(fresh) > 1:
		// A proof for each run would cost more than the duplicates between them.
		all := certificate.Interval{First: fresh[0].First, End: fresh[len(fresh)-1].End}
		if ledger.IsOneBite(slice, all) {
			fresh = []certificate.Interval{all}
		}
	}
	duplicates = int(slice.Records().Len())
	for _, run := range fresh {
		part := Part{raw, weigh(slice, run), slice.Stream().Kind == certificate.Exports, peerOf(slice.Checkpoint().Checkpoint)}
		if run != slice.Records() {
			if part.Raw, err = slice.Cut(run); err != nil {
				return nil, 0, err
			}
		}
		parts, duplicates = append(parts, part), duplicates-int(run.Len())
	}
	return parts, duplicates, nil
}

// skipped explains why the ledger took nothing from a piece of cargo.
func skipped(reason error) error {
	if reason == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrBadCargo, reason)
}
