package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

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
	work     uint64
	last     uint64 // one more than the number of the slice counted last, or zero
	lastWork uint64
}

// isOpen reports whether a slice is the one counted last, which costs nothing to use again.
func (r *reopening) isOpen(archived uint64) bool { return r.last == archived+1 }

func (r *reopening) add(archived, bytes uint64) {
	if !r.isOpen(archived) {
		r.last, r.lastWork = archived+1, bytes/bytesPerWork
		r.work += r.lastWork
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

// A price is what one record adds to an entry.
type price struct {
	work uint64
	// slack is the part of that work which counts against an entry, but not against a bite. Requests and their
	// answers come one to an export, and a backlog of them would otherwise take four times the entries.
	slack uint64
	// plainCancel is set for a request that can reopen nothing.
	plainCancel bool
	// opens is set if the record may read that archived slice.
	opens           bool
	archived, bytes uint64
}

// A pricer prices the records of a slice, in the order in which they will be applied.
type pricer struct {
	View
	from  *Peer
	slice *certificate.Slice
	// opensOnce is set from [charter.GateSlicesOpenedOnce].
	opensOnce bool
	pieces    pieceFinder
	marked    map[uint64]bool // the slices whose marks are kept, or will be by now
}

func (v View) pricer(from *Peer, s *certificate.Slice) *pricer {
	return &pricer{View: v, from: from, slice: s, opensOnce: v.Level() >= charter.GateSlicesOpenedOnce, marked: map[uint64]bool{}}
}

func (p *pricer) price(at uint64) price {
	cost := price{work: Work(p.slice, certificate.Interval{First: at, End: at + 1})}
	if p.slice.Stream().Kind == certificate.Exports {
		return cost
	}
	switch record := p.slice.Controls()[at-p.slice.Records().First].(type) {
	case certificate.CancelRequest:
		cost.slack = workPerRecord - 1
		if cost.plainCancel = record.Index >= p.from.floor() && p.from.Waiting == 0; !cost.plainCancel {
			cost.archived, cost.bytes, cost.opens = p.sliceOpenedBy(record)
		}
	case certificate.Outcome:
		if cost.work == workPerRecord+1 { // It answers one request.
			cost.slack = workPerRecord - 1
		}
	}
	return cost
}

func (p *pricer) sliceOpenedBy(request certificate.CancelRequest) (archived, bytes uint64, opens bool) {
	held, arrived := p.pieces.with(p.View, p.from.Region, request.Index)
	if !arrived || !p.opensOnce || request.Index < p.from.floor() {
		return held.archived, held.bytes, arrived
	}
	if p.marked[held.archived] || !p.waits(p.from.Region, request.Index) {
		return 0, 0, false
	}
	p.marked[held.archived] = true
	return held.archived, held.bytes, !p.hasMarks(held.archived, request.Index)
}

// An estimate sums the work of the records that share an entry.
type estimate struct {
	records, slack, plainCancels uint64
	reopened                     reopening
}

func (e *estimate) total() uint64 { return e.records + e.reopened.work }

func (e *estimate) add(next price) {
	e.records += next.work
	e.slack += next.slack
	if next.plainCancel {
		e.plainCancels++
	}
	if next.opens {
		e.reopened.add(next.archived, next.bytes)
	}
}

// ahead is the total as it counts against a further record. The slice that is open counts only against
// opening another: else one that is large would leave no room for the records that it was opened for.
func (e *estimate) ahead(next price) uint64 {
	if next.opens && !e.reopened.isOpen(next.archived) {
		return e.total()
	}
	return e.total() - e.reopened.lastWork
}

// admits is the rule of whether a further record may join an entry.
func (p *pricer) admits(entry *estimate, next price) bool {
	if !p.opensOnce {
		return entry.total() <= workPerEntry
	}
	return entry.ahead(next) <= workPerEntry
}

// WorkOf is [Work] as the books now stand. It counts the archived slices that cancel requests
// would reopen, and the requests that can reopen none at what they cost.
func (v View) WorkOf(s *certificate.Slice, run certificate.Interval) uint64 {
	if s.Stream().Kind == certificate.Exports {
		return Work(s, run)
	}
	var work estimate
	from, _ := v.Peer(s.Stream().Source)
	prices := v.pricer(&from, s)
	for at := run.First; at < run.End; at++ {
		work.add(prices.price(at))
	}
	return work.total() - workPerRecord*work.plainCancels + work.plainCancels/plainCancelsPerWork
}

func (p *pricer) appendBites(bites []certificate.Interval, run certificate.Interval) []certificate.Interval {
	if IsOneBite(p.slice, run) {
		return append(bites, run)
	}
	var work estimate
	for at := run.First; at < run.End; at++ {
		next := p.price(at)
		if work.ahead(next)-work.slack >= workPerBite || !p.admits(&work, next) {
			bites = append(bites, certificate.Interval{First: run.First, End: at})
			run.First, work = at, estimate{}
		}
		work.add(next)
	}
	return append(bites, run)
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
	prices := l.view.pricer(&from.Peer, s)
	for _, run := range fresh {
		for at := run.First; at < run.End; at++ {
			next := prices.price(at)
			if !prices.admits(&work, next) {
				return ErrTooCostly
			}
			work.add(next)
		}
	}
	return nil
}
