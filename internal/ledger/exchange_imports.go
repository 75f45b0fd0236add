package ledger

import (
	"errors"
	"iter"
	"math"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// takeExports decides a run of exports that has arrived for the first time.
func (l *Ledger) takeExports(from *peer, s *certificate.Slice, run certificate.Interval, archived uint64, cancelled []refusal, counts *Counts) {
	from.early -= uint64(len(cancelled))
	counts.Duplicates += len(cancelled)
	l.decide(from, s, run, archived, cancelled, counts)
}

// A decision is the deciding of one run of a slice, as far as it has got.
type decision struct {
	from      *peer
	slice     *certificate.Slice
	cancelled []refusal // of the exports still to come
	counts    *Counts
	outcomes  outcomes
	held      []waiting
}

// decide gives each export of a run its one outcome, and tells the source. It
// passes over those already cancelled, and those for which the cap has no room.
func (l *Ledger) decide(from *peer, s *certificate.Slice, run certificate.Interval, archived uint64, cancelled []refusal, counts *Counts) {
	d := decision{from: from, slice: s, cancelled: cancelled, counts: counts}
	l.exchange.payeeSlots = l.accounts.names.slots.appendAll(l.exchange.payeeSlots[:0], s.Payees(run))
	for rest := run; !rest.Empty(); {
		left := l.creditOrdinary(&d, rest, l.exchange.payeeSlots[rest.First-run.First:])
		for index, export := range s.ExportsIn(left) {
			l.decideOne(&d, index, export)
		}
		rest.First = left.End
	}
	l.wait(from, d.held, s, archived)
	if d.outcomes.decided > 0 {
		root, _ := s.RootAt(run.End)
		for _, outcome := range d.outcomes.list {
			outcome.Judged = certificate.Head{Size: run.End, Root: root}
			for _, part := range withRefusalsApart(outcome) {
				l.tell(from, part)
			}
		}
	}
}

// decideOne has all the rules of an import. One that could touch an ordinary payment must be known to [Ledger.creditOrdinary].
func (l *Ledger) decideOne(d *decision, index uint64, export *certificate.Export) {
	from := d.from
	if len(d.cancelled) > 0 && d.cancelled[0].index == index {
		d.cancelled = d.cancelled[1:]
		l.afterGrant(from, export, certificate.Cancelled)
		return
	}
	verdict := l.judge(from, index, export)
	switch {
	case verdict.Refused():
		l.refuse(from, refusal{index: index, verdict: verdict}, export.Amount)
		d.counts.Refused++
	case from.hasRoom(export.Amount):
		l.credit(from, d.slice, index, export)
		d.counts.Credited++
	default:
		d.held = appendWaiting(d.held, index, export)
		d.counts.Waiting++
		return
	}
	d.outcomes.add(index, verdict)
	l.notePursePaid(&d.outcomes.list[len(d.outcomes.list)-1], export, verdict)
	l.afterGrant(from, export, verdict)
}

// withRefusalsApart divides an outcome that names purses, since a payer is given the whole record of a refusal.
func withRefusalsApart(outcome certificate.Outcome) []certificate.Outcome {
	isRefused := func(run certificate.Run) bool { return run.Verdict.Refused() }
	if len(outcome.Purses) == 0 || !slices.ContainsFunc(outcome.Runs, isRefused) {
		return []certificate.Outcome{outcome}
	}
	credits := certificate.Outcome{Judged: outcome.Judged, Purses: outcome.Purses}
	refusals := certificate.Outcome{Judged: outcome.Judged}
	for _, run := range outcome.Runs {
		if isRefused(run) {
			refusals.Runs = append(refusals.Runs, run)
		} else {
			credits.Runs = append(credits.Runs, run)
		}
	}
	return []certificate.Outcome{credits, refusals}
}

// outcomes gathers verdicts, in the order of their indexes.
type outcomes struct {
	list    []certificate.Outcome
	decided int
}

func (o *outcomes) add(index uint64, verdict certificate.Verdict) {
	if o.decided%certificate.MaxJudged == 0 {
		o.list = append(o.list, certificate.Outcome{})
	}
	o.list[len(o.list)-1].Add(index, verdict)
	o.decided++
}

// addImported is add for so many in a row.
func (o *outcomes) addImported(index uint64, count int) {
	for count > 0 {
		some := min(count, certificate.MaxJudged-o.decided%certificate.MaxJudged)
		o.add(index, certificate.Imported)
		runs := o.list[len(o.list)-1].Runs
		runs[len(runs)-1].Count += uint64(some - 1)
		o.decided += some - 1
		index, count = index+uint64(some), count-some
	}
}

// notePursePaid has an outcome say whose purse an export was paid to, if it was paid to one.
func (l *Ledger) notePursePaid(outcome *certificate.Outcome, export *certificate.Export, verdict certificate.Verdict) {
	if verdict.Refused() || loadsPurse(export) {
		return
	}
	id := l.view.payeeOf(export)
	if !l.purses.visitors.Has(l.Slot(id)) {
		return
	}
	payee := l.accounts.get(id)
	if purse := (certificate.PurseNumber{Account: export.Payee, Home: payee.Home, Anchor: payee.Anchor}); !slices.Contains(outcome.Purses, purse) {
		outcome.Purses = append(outcome.Purses, purse)
	}
}

// judge says whether an export can be credited. Only the destination's clock
// ever judges a deadline.
func (l *Ledger) judge(from *peer, index uint64, export *certificate.Export) certificate.Verdict {
	switch {
	case export.DeliverBy != 0 && l.now > export.DeliverBy:
		return certificate.TooLate
	case !l.canHold(export.Amount) || !l.fitsShare(from, export):
		return certificate.Overflow
	case loadsPurse(export):
		return l.judgeLoad(from, index, export)
	case !l.Exists(l.view.payeeOf(export)):
		return certificate.UnknownPayee
	case export.Purpose == certificate.Payment && l.closed.Has(l.Slot(export.Payee)):
		return certificate.ClosedPayee // A member's own money may still come home.
	case export.Sale != 0 && l.isPaid(saleOfExport(from.Region, export)):
		if export.Purpose == certificate.Refund {
			return certificate.AlreadyRefunded
		}
		return certificate.AlreadyPaid
	case l.exceedsItsPayment(from, export):
		return certificate.AlreadyRefunded
	}
	return certificate.Imported
}

func (l *Ledger) credit(from *peer, s *certificate.Slice, index uint64, export *certificate.Export) {
	payee, kind := export.Payee, Imported
	switch {
	case loadsPurse(export):
		payee = l.admitLoad(from, index, export)
		kind = MovedIn
	case export.Purpose == certificate.Homecoming:
		l.noteAnswer(from, payee, export.Ref, 0)
		l.addCameHome(from, payee, export.Amount)
		kind = MovedIn
	case export.Purpose == certificate.Refund:
		l.countRefund(from.Region, export.Ref, export.RefMark, export.Payee, export.Amount)
		kind = RefundReceived
	case export.Purpose == certificate.Adjustment:
		payee = l.view.payeeOf(export)
		kind = l.creditAdjustment(from, payee, export)
	}
	if export.Sale != 0 {
		l.markPaid(saleOfExport(from.Region, export), importKey(payee, from.Region, index, s.MarkOf(index)))
	}
	l.addHoldings(from, export.Amount)
	from.Imported.Add(index, export.Amount)
	from.addInflow(export.Amount)
	// Filling in the fields where they lie spares three copies of the posting.
	p := &l.exchange.imported
	p.Account, p.Kind, p.Amount, p.Index, p.Memo = payee, kind, export.Amount, index, export.Memo
	p.Counterparty = charter.Address{Region: from.Region, Account: export.Payer}
	l.exchange.importedOwn = export.Home == l.address(payee)
	if l.explainsLines() {
		p.Explain(MeaningOf(export, l.summary.Region))
	}
	l.enter(p)
	l.collectDebts()
}

// A refusal is kept for ever. An index that has been received, and has neither
// a refusal nor a place among the waiting, was imported.
type refusal struct {
	index   uint64
	verdict certificate.Verdict
	// A cancel request claims a root, to be compared when the export arrives.
	root    certificate.Hash
	request uint64
}

func (r *refusal) code(c *coder) {
	number(c, &r.index)
	number(c, &r.verdict)
	if r.verdict == certificate.Cancelled {
		c.fixed(r.root[:])
		number(c, &r.request)
	}
}

func (l *Ledger) refuse(from *peer, r refusal, amount charter.Amount) {
	from.Refused.Add(r.index, amount)
	l.insert(refusedTable, key(uint64(from.Region), r.index), &r)
}

func (v View) refusals(source charter.RegionID, in certificate.Interval) iter.Seq[refusal] {
	return rows[refusal](v, refusedTable, key(uint64(source), in.First), key(uint64(source), in.End))
}

// answerCancel refuses an export for ever, unless it is already decided: then
// the request is late, and changes nothing.
func (l *Ledger) answerCancel(from *peer, at uint64, request certificate.CancelRequest, known *absences, counts *Counts) error {
	index, head := request.Index, certificate.Head{Size: request.Index + 1, Root: request.Root}
	arrived := from.received[certificate.Exports].Contains(index)
	var run waiting
	var waits bool
	if arrived && index >= from.floor() && from.Waiting > 0 {
		run, waits = l.view.waitingRun(from.Region, index)
	}
	switch {
	case index < from.floor() && l.liesInLostSlice(from, index):
		l.answerStrandedFromRoots(from, head)
		return nil
	case index < from.floor():
		l.answerStranded(from, head, known)
		return nil
	case index >= certificate.Floor(from.Generation+1):
		return errors.New("a cancel request names an export of a later generation")
	case arrived && !waits:
		return nil
	case l.view.isRefused(from.Region, index, &known.refused):
		return nil
	case !arrived:
		from.early++
	case l.liesInLostSlice(from, index): // The request's word is taken, as for one that has not arrived.
		l.stopWaiting(from, run, request)
		l.Reconsider() // It may have been the last of a run that was passed over.
	default:
		grant, matches := l.matchWaiting(from, head)
		if !matches {
			return errors.New("a cancel request names a root that the exports held do not have")
		}
		l.stopWaiting(from, run, request)
		if grant != nil {
			l.endTopUp(from, grant.payer, grant.request)
		}
	}
	l.refuseAsCancelled(from, refusal{index, certificate.Cancelled, request.Root, at}, request.Amount, counts)
	return nil
}

func (l *Ledger) refuseAsCancelled(from *peer, r refusal, amount charter.Amount, counts *Counts) {
	l.refuse(from, r, amount)
	l.tell(from, soleOutcome(r.head(), certificate.Cancelled))
	counts.Refused++
}

// head is the one that a cancel request claimed.
func (r *refusal) head() certificate.Head { return certificate.Head{Size: r.index + 1, Root: r.root} }

// absences are indexes that a run of requests has found to have no row, so that the next need not look.
type absences struct{ refused, waiting certificate.Interval }

// isPlainlyImported reports whether an export that has arrived is neither refused nor waiting.
func (v View) isPlainlyImported(source charter.RegionID, index uint64, known *absences) bool {
	if !known.waiting.Contains(index) {
		known.waiting = certificate.Interval{First: index, End: math.MaxUint64}
		if next, _ := v.waitingRun(source, index); !next.Empty() {
			known.waiting.End = max(next.First, index)
		}
	}
	return known.waiting.Contains(index) && !v.isRefused(source, index, &known.refused)
}

// isRefused leaves in gap some indexes above this one that are not refused. Cancel requests
// mostly ascend, and to look for each one's row was a third of the cost of applying a flood.
func (v View) isRefused(source charter.RegionID, index uint64, gap *certificate.Interval) bool {
	if !gap.Contains(index) {
		next, found := first(v.refusals(source, certificate.Interval{First: index, End: math.MaxUint64}))
		gap.End = math.MaxUint64
		if found {
			gap.End = next.index
		}
	}
	gap.First = index + 1
	return gap.End == index
}

// needForCancels asks for the slices that answerCancel may open: those of exports that
// are waiting or stranded.
func (l *Ledger) needForCancels(from *peer, s *certificate.Slice, fresh []certificate.Interval) {
	if s.Stream().Kind != certificate.Controls {
		return
	}
	asked := askedPieces{l.view, &from.Peer, &l.exchange.pieces, map[uint64]bool{}}
	for _, run := range fresh {
		for _, record := range s.Controls()[run.First-s.Records().First:][:run.Len()] {
			held, opens := asked.by(record)
			if opens && !(l.isLost(held.archived) && l.view.answersWithoutSlice(&from.Peer, record.(certificate.CancelRequest))) {
				l.need(held.archived)
			}
		}
	}
}

// askedPieces finds what the answers to some of a peer's control records rest on, while the books stand still.
type askedPieces struct {
	View
	from   *Peer
	pieces *pieceFinder
	marked map[uint64]bool // whether an archived slice's marks are kept
}

// by returns the piece whose slice the answer to a record may open.
func (a *askedPieces) by(record certificate.Control) (held piece, opens bool) {
	request, cancels := record.(certificate.CancelRequest)
	if !cancels || request.Index >= a.from.floor() && a.from.Waiting == 0 {
		return piece{}, false
	}
	held, arrived := a.pieces.with(a.View, a.from.Region, request.Index)
	if !arrived || request.Index < a.from.floor() {
		return held, arrived
	}
	marked, known := a.marked[held.archived]
	if !known {
		marked = a.hasMarks(held.archived, request.Index)
		a.marked[held.archived] = marked
	}
	return held, !marked && a.waits(a.from.Region, request.Index)
}

// archivedExport returns an export that has arrived. It is valid until the archive is next read.
func (l *Ledger) archivedExport(from *peer, index uint64) *certificate.Export {
	held, _ := l.exchange.pieces.with(l.view, from.Region, index)
	s := l.exchange.archive.open(held.archived)
	return &s.Exports()[index-s.Records().First]
}

// soleOutcome decides the last export under a head.
func soleOutcome(head certificate.Head, verdict certificate.Verdict) certificate.Outcome {
	return certificate.Outcome{Judged: head, Runs: []certificate.Run{{First: head.Size - 1, Count: 1, Verdict: verdict}}}
}

// Verdict returns this region's decision on another's export, if it has made one.
func (v View) Verdict(source charter.RegionID, index uint64) (certificate.Verdict, bool) {
	var refused refusal
	if v.get(refusedTable, key(uint64(source), index), &refused) {
		return refused.verdict, true
	}
	_, arrived := v.pieceWith(source, certificate.Exports, index)
	return certificate.Imported, arrived && !v.waits(source, index)
}
