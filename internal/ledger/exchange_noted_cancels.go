package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
)

// A cancel request cannot be answered while its export waits under a cap in a volume that is out
// of reach. It came first all the same, so the ledger notes it, and answers it before it next judges
// that export. The record does not count as received, so its source goes on offering it.

// notedCancelTable has a refusal for each such request, by its source and its export.
const notedCancelTable Table = 108

// UnnotedCancels reports whether [Ledger.NoteCancels] would find anything to note in a slice.
func (v View) UnnotedCancels(s *certificate.Slice) bool {
	return len(v.unnotedCancels(s)) > 0
}

func (v View) unnotedCancels(s *certificate.Slice) (unnoted []refusal) {
	source := s.Stream().Source
	var unrefused certificate.Interval
	for i, record := range s.Controls() {
		request, cancels := record.(certificate.CancelRequest)
		if !cancels || !v.waits(source, request.Index) || v.isRefused(source, request.Index, &unrefused) {
			continue
		}
		if v.Get(notedCancelTable, key(uint64(source), request.Index)) == nil {
			unnoted = append(unnoted, refusal{request.Index, certificate.Cancelled, request.Root, s.Records().First + uint64(i)})
		}
	}
	return unnoted
}

// NoteCancels verifies a slice of control records, and notes its requests to cancel exports that wait.
func (l *Ledger) NoteCancels(raw []byte) error {
	s := &l.exchange.slice
	if err := l.exchange.verifier.Slice(l.charter, raw, s); err != nil {
		return err
	}
	from := l.peer(s.Stream().Source)
	if from == nil || s.Stream().Kind != certificate.Controls {
		return ErrMisaddressed
	}
	fresh := slices.Collect(from.received[certificate.Controls].Missing(s.Records()))
	found, err := l.view.examine(&l.summary, &from.Peer, s, fresh, &l.exchange.archive)
	if err != nil || found.contradiction != nil || len(found.fresh) == 0 {
		return err
	}
	for _, noted := range l.view.unnotedCancels(s) {
		l.put(notedCancelTable, key(uint64(from.Region), noted.index), &noted)
	}
	return nil
}

// answerNotedCancels comes before a waiting run is judged, and so has its slice at hand.
// A request about another history's export cancels nothing.
func (l *Ledger) answerNotedCancels(from *peer, run waiting, counts *Counts) {
	source := uint64(from.Region)
	var unrefused certificate.Interval
	for _, noted := range slices.Collect(rows[refusal](l.view, notedCancelTable, key(source, run.First), key(source, run.End))) {
		l.books.Delete(notedCancelTable, key(source, noted.index))
		answered := l.view.isRefused(from.Region, noted.index, &unrefused)
		if !answered && !l.exchange.archive.open(run.archived).Contradicts(noted.head()) {
			from.Waiting--
			l.refuseAsCancelled(from, noted, l.archivedExport(from, noted.index).Amount, counts)
		}
	}
}
