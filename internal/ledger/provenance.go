package ledger

import (
	"fmt"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// What the books know of a line beyond its posting. No rule depends on it.

// An ImportReader returns the record of an export that has come here, unless it came under an earlier release.
type ImportReader func(source charter.RegionID, index uint64) (certificate.Export, bool)

// ImportReader returns one that opens a slice once for a run of its records.
func (v View) ImportReader() ImportReader {
	archive := v.archive()
	return func(source charter.RegionID, index uint64) (certificate.Export, bool) {
		if held, found := v.pieceWith(source, certificate.Exports, index); found && !v.PredatesOpening(source, index) {
			for _, export := range archive.open(held.archived).ExportsIn(certificate.Interval{First: index, End: index + 1}) {
				return *export, true
			}
		}
		return certificate.Export{}, false
	}
}

// CorrectionBehind returns the correction of an export that a line books, unless its account only stands in for another.
func (v View) CorrectionBehind(line *Posting) (made Correction, peer charter.RegionID, found bool) {
	var source, destination charter.RegionID
	var index uint64
	// Only the ledger writes the memo of a corrected line that begins so.
	if _, err := fmt.Sscanf(line.Memo, "export %d-%d-%d ", &source, &destination, &index); err != nil || line.Kind != Corrected || line.Counterparty.Account != charter.Treasury {
		return made, 0, false
	}
	outward := source == v.Region()
	if peer = source; outward {
		peer = destination
	}
	// Two histories may have used the index.
	for other := range under[Correction](v, correctionTable, correctionKey(peer, outward, index)) {
		if !found || other.Party == line.Account && (made.Party != line.Account || other.Export.Amount == max(line.Amount, -line.Amount)) {
			made, found = other, true
		}
	}
	return made, peer, found && (line.Account != charter.Treasury || made.Party == charter.Treasury)
}

// WithinReach runs a read, and gives it up if it needs a volume that is not here.
func WithinReach(read func()) { reachFor(new(certificate.Confirmation), true)(read) }
