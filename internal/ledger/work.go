package ledger

import "kestrelsound.coop/islandline/certificate"

// Most control records cost what their size suggests. Two do not: an outcome settles
// hundreds of exports, and a cancel request may reopen the archived slice that holds
// its export. So a slice of them is taken in bites. Work is counted in exports settled.
const (
	workPerRecord = 4
	workPerBite   = certificate.MaxJudged
	// bytesPerWork makes it a bite to hash a full slice of plain exports again.
	bytesPerWork = 64
	// mostHiddenWork is what one entry may do beyond what its size suggests. It leaves
	// room for a bite to have grown since it was weighed.
	mostHiddenWork = 4 * workPerBite
)

// maxGaps bounds the intervals received of one stream, which are kept in memory. A slice
// that would add one more is left to be sent again. It is a variable for a test's sake.
var maxGaps = 1 << 20

// A reopening counts the work of reading some archived slices in turn. It does not ask
// which is open now, since that differs between replicas.
type reopening struct {
	work uint64
	last uint64 // one more than its number
}

func (r *reopening) add(archived, bytes uint64) {
	if r.last != archived+1 {
		r.last = archived + 1
		r.work += bytes / bytesPerWork
	}
}

// hiddenWork sums what some control records do beyond what their size suggests.
type hiddenWork struct {
	settled  uint64
	reopened reopening
}

func (w *hiddenWork) total() uint64 { return w.settled + w.reopened.work }

func (w *hiddenWork) add(v View, from *Peer, record certificate.Control) {
	w.settled += settles(record)
	request, cancels := record.(certificate.CancelRequest)
	if !cancels || request.Index >= from.floor() && from.Waiting == 0 {
		return
	}
	if held, arrived := v.pieceWith(from.Region, certificate.Exports, request.Index); arrived {
		w.reopened.add(held.archived, held.bytes)
	}
}

func settles(record certificate.Control) (exports uint64) {
	outcome, _ := record.(certificate.Outcome)
	for _, decided := range outcome.Runs {
		exports += decided.Count
	}
	return exports
}

func controlsIn(s *certificate.Slice, run certificate.Interval) []certificate.Control {
	return s.Controls()[run.First-s.Records().First:][:run.Len()]
}

// ControlWork estimates the work in a run of control records, without the books.
func ControlWork(s *certificate.Slice, run certificate.Interval) (work uint64) {
	for _, record := range controlsIn(s, run) {
		work += workPerRecord + settles(record)
	}
	return work
}

func (v View) appendBites(bites []certificate.Interval, from *Peer, s *certificate.Slice, run certificate.Interval) []certificate.Interval {
	var hidden hiddenWork
	bite := certificate.Interval{First: run.First, End: run.First}
	for _, record := range controlsIn(s, run) {
		hidden.add(v, from, record)
		bite.End++
		if bite.Len()*workPerRecord+hidden.total() >= workPerBite || bite.End == run.End {
			bites = append(bites, bite)
			bite.First = bite.End
			hidden = hiddenWork{}
		}
	}
	return bites
}

// canAfford says why one entry may not take in the fresh runs of a slice, if so. What was
// weighed before consensus is not enough, since the books may have changed meanwhile. A
// lone record is never too costly, so no outcome or cancel request is kept out for good.
func (l *Ledger) canAfford(from *peer, s *certificate.Slice, fresh []certificate.Interval) error {
	received := &from.received[s.Stream().Kind]
	first := fresh[0]
	joins := first.First == 0 || received.Contains(first.First-1) || received.Contains(first.End)
	if !joins && received.Len() >= maxGaps {
		return ErrTooManyGaps
	}
	if s.Stream().Kind == certificate.Exports {
		return nil
	}
	var hidden hiddenWork
	for _, run := range fresh {
		for _, record := range controlsIn(s, run) {
			if hidden.total() > mostHiddenWork {
				return ErrTooCostly
			}
			hidden.add(l.view, &from.Peer, record)
		}
	}
	return nil
}
