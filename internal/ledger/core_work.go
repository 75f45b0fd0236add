package ledger

import "kestrelsound.coop/islandline/certificate"

// Some records are far more work than a plain import. An outcome settles hundreds of
// exports, a cancel request may reopen the archived slice that holds its export, and a
// load or another control record may change all of a purse's keys. No payment is applied
// meanwhile, so a slice of those is cut into bites: runs of records that each go in an
// entry of their own. The unit of work is what it takes to settle one export.
const (
	workPerRecord = 4
	// workPerLink is for two signatures, each checked when a load is judged and again when it is credited.
	workPerLink = 48
	// workPerReport is for its signatures, and for a visitor change to each of the 39 other regions.
	workPerReport = workPerLink + 39*workPerRecord
	workPerBite   = certificate.MaxJudged
	// bytesPerWork prices reading the archive: to hash a full slice of plain exports
	// again comes to about one bite.
	bytesPerWork = 64
	// plainCancelsPerWork lets two bites of cancel requests share an entry, which then costs about as much as one of imports.
	plainCancelsPerWork = 2
	// workPerEntry leaves room for a bite to have grown since it was weighed.
	workPerEntry = 4 * workPerBite
)

// maxGaps bounds the intervals received of one stream, which are kept in memory. A slice
// that would add one more is left to be sent again. It is a variable for a test's sake.
var maxGaps = 1 << 20

// A reopening counts the work of reading some archived slices in turn. It ignores
// which slice is cached now, since every replica must come to the same count.
type reopening struct {
	work uint64
	last uint64 // one more than the number of the slice counted last, or zero
}

func (r *reopening) add(archived, bytes uint64) {
	if r.last != archived+1 {
		r.last = archived + 1
		r.work += bytes / bytesPerWork
	}
}

// Work estimates the work in a run of records, beyond that of plain imports. It does
// without the books, and so leaves out the archive.
func Work(s *certificate.Slice, run certificate.Interval) (work uint64) {
	first := s.Records().First
	if s.Stream().Kind == certificate.Exports {
		exports := s.DetailedIn(run)
		for i := range exports {
			if loadsPurse(&exports[i]) || exports[i].Sale != 0 || exports[i].Case != nil {
				work += workPerRecord + workOf(exports[i].Deed())
			}
		}
		return work
	}
	for _, record := range s.Controls()[run.First-first : run.End-first] {
		outcome, _ := record.(certificate.Outcome)
		for _, decided := range outcome.Runs {
			work += decided.Count
		}
		if _, reports := record.(certificate.RevocationReport); reports {
			work += workPerReport
		}
		change, _ := record.(certificate.VisitorChange)
		work += workPerRecord + workOf(change.Deed)
	}
	return work
}

// workOf counts each further founder too. A word that founds a purse anew admits them all, and revokes as many at the last.
func workOf(deed certificate.Deed) uint64 {
	return workPerLink*uint64(len(deed.Links)) + uint64(max(len(deed.Founders)-1, 0))
}

// IsOneBite reports whether some exports may be applied in one entry.
func IsOneBite(s *certificate.Slice, run certificate.Interval) bool {
	return s.Stream().Kind == certificate.Exports && Work(s, run) <= workPerBite
}

// An estimate sums the work of some records.
type estimate struct {
	records  uint64
	reopened reopening
	// plainCancels are the requests that can reopen nothing.
	plainCancels uint64
}

// bite is the total, with a plain cancel at what it really costs: no more than to settle
// an export. The total is the ledger's rule, and stays within workPerEntry for any bite.
func (e *estimate) bite() uint64 { return e.total() - (workPerRecord-1)*e.plainCancels }

func (e *estimate) total() uint64 { return e.records + e.reopened.work }

func (e *estimate) add(v View, from *Peer, s *certificate.Slice, at uint64) {
	e.records += Work(s, certificate.Interval{First: at, End: at + 1})
	if s.Stream().Kind == certificate.Exports {
		return
	}
	request, cancels := s.Controls()[at-s.Records().First].(certificate.CancelRequest)
	if !cancels {
		return
	}
	if request.Index >= from.floor() && from.Waiting == 0 {
		e.plainCancels++
		return
	}
	if held, arrived := v.pieceWith(from.Region, certificate.Exports, request.Index); arrived {
		e.reopened.add(held.archived, held.bytes)
	}
}

// WorkOf is [Work] as the books now stand. It counts the archived slices that cancel requests
// would reopen, and the requests that can reopen none at what they cost.
func (v View) WorkOf(s *certificate.Slice, run certificate.Interval) uint64 {
	if s.Stream().Kind == certificate.Exports {
		return Work(s, run)
	}
	var work estimate
	from, _ := v.Peer(s.Stream().Source)
	for at := run.First; at < run.End; at++ {
		work.add(v, &from, s, at)
	}
	return work.bite() - work.plainCancels + work.plainCancels/plainCancelsPerWork
}

func (v View) appendBites(bites []certificate.Interval, from *Peer, s *certificate.Slice, run certificate.Interval) []certificate.Interval {
	if IsOneBite(s, run) {
		return append(bites, run)
	}
	var work estimate
	for at := run.First; at < run.End; at++ {
		work.add(v, from, s, at)
		if work.bite() >= workPerBite || at+1 == run.End {
			bites = append(bites, certificate.Interval{First: run.First, End: at + 1})
			run.First = at + 1
			work = estimate{}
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
	if IsOneBite(s, s.Records()) {
		return nil
	}
	var work estimate
	for _, run := range fresh {
		for at := run.First; at < run.End; at++ {
			if work.total() > workPerEntry {
				return ErrTooCostly
			}
			work.add(l.view, &from.Peer, s, at)
		}
	}
	return nil
}
