package ledger

import (
	"fmt"
	"iter"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// What the books know of a line beyond its posting. No rule depends on it.

// IsFromOwnPurse reports whether the line that the books are being given is a payment from its account's own purse.
func (l *Ledger) IsFromOwnPurse(posting *Posting) bool {
	return posting == &l.exchange.imported && posting.Kind == Imported && l.exchange.importedOwn
}

// A Delivery is a run of another region's exports that came in one slice. Within a history it never changes.
type Delivery struct {
	certificate.Interval
	Source   charter.RegionID
	archived uint64
}

// DeliveryOf returns the one that brought an export, unless that came under an earlier release.
func (v View) DeliveryOf(source charter.RegionID, index uint64) (Delivery, bool) {
	held, found := v.pieceWith(source, certificate.Exports, index)
	opened, _ := v.count(openingTable, key(uint64(source)))
	held.First = max(held.First, opened)
	return Delivery{held.Interval, source, held.archived}, found && held.Contains(index)
}

// Delivered yields the exports of a delivery. It reads and opens their whole slice.
func (v View) Delivered(d Delivery) iter.Seq2[uint64, *certificate.Export] {
	return v.archive().open(d.archived).ExportsIn(d.Interval)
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
func WithinReach(read func()) (done bool) { return reachFor(new(certificate.Confirmation), true)(read) }
