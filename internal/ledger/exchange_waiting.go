package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// admitStep bounds the exports that one entry of the log decides anew.
const admitStep = certificate.MaxRecords

// sweepStep bounds the runs that one entry reads. To pass one over is cheap, and
// on a busy day each entry waits its turn behind a flood.
const sweepStep = 16 * resumeStep

// waiting is a run of exports that lie undecided in the archive. Like a refusal it costs a row,
// which the source's budget pays for, so no number of them is a reason to refuse.
type waiting struct {
	certificate.Interval
	least    charter.Amount
	archived uint64
	bytes    uint64 // of that slice
	// These let the run be refused if its slice is lost. They are empty below [charter.GateLostSlices].
	undecided certificate.Tally
	grants    []waitingGrant
}

// A waitingGrant names the top-up that an export answers.
type waitingGrant struct {
	payer   charter.AccountID
	request uint64
}

func (w *waiting) code(c *coder) {
	number(c, &w.First, &w.End, &w.archived, &w.bytes)
	number(c, &w.least)
	if c.more(w.undecided != certificate.Tally{} || len(w.grants) > 0) {
		c.tally(&w.undecided)
		list(c, &w.grants, func(grant *waitingGrant) {
			number(c, &grant.payer)
			number(c, &grant.request)
		})
	}
}

// A sweep goes through a peer's waiting runs, oldest first and a few in each entry,
// to admit what fits. The zero value has yet to begin.
type sweep struct {
	next  uint64         // runs that end above this are unread
	least charter.Amount // of those that it has left waiting
	// all is set by a new cap. Runs that still do not fit are then judged too, since
	// they may have become late, or have been recalled.
	all bool
}

func continues(runs []waiting, index uint64) bool {
	return len(runs) > 0 && runs[len(runs)-1].End == index
}

func appendWaiting(runs []waiting, index uint64, export *certificate.Export) []waiting {
	if !continues(runs, index) {
		runs = append(runs, waiting{Interval: certificate.Interval{First: index}, least: export.Amount})
	}
	last := &runs[len(runs)-1]
	last.End = index + 1
	last.least = min(last.least, export.Amount)
	last.undecided.Add(index, export.Amount)
	if export.Purpose == certificate.Grant {
		last.grants = append(last.grants, waitingGrant{export.Payer, export.Ref})
	}
	return runs
}

func (l *Ledger) wait(from *peer, runs []waiting, s *certificate.Slice, archived uint64) {
	for _, run := range runs {
		if l.Level() < charter.GateLostSlices {
			run.undecided, run.grants = certificate.Tally{}, nil
		}
		run.archived = archived
		run.bytes = uint64(len(s.Bytes()))
		l.put(waitingTable, key(uint64(from.Region), run.End), &run)
		from.Waiting += run.Len()
		from.leastWaiting = lesser(from.leastWaiting, run.least)
		if from.sweep.next != 0 {
			from.sweep.least = lesser(from.sweep.least, run.least)
		}
	}
}

// lesser is min, where zero stands for no amount at all.
func lesser(a, b charter.Amount) charter.Amount {
	if a == 0 {
		return b
	}
	return min(a, b)
}

func (v View) waitingRun(source charter.RegionID, index uint64) (waiting, bool) {
	run, found := first(rows[waiting](v, waitingTable, key(uint64(source), index+1), after(key(uint64(source)))))
	return run, found && run.Contains(index)
}

func (v View) waits(source charter.RegionID, index uint64) bool {
	_, found := v.waitingRun(source, index)
	return found
}

// stopWaiting takes a cancelled export out of the counts of what waits.
func (l *Ledger) stopWaiting(from *peer, run waiting, request certificate.CancelRequest) {
	from.Waiting--
	if run.undecided.Count > 0 {
		var cancelled certificate.Tally
		cancelled.Add(request.Index, request.Amount)
		run.undecided = run.undecided.Minus(cancelled)
		l.put(waitingTable, key(uint64(from.Region), run.End), &run)
	}
}

func (p *Peer) mayAdmit() bool {
	return p.leastWaiting != 0 && (p.sweep.all || p.hasRoom(p.leastWaiting)) && !p.haltedIn[certificate.Exports]
}

// admitWaiting takes a step of the sweep, and decides what the cap now has room for.
func (l *Ledger) admitWaiting(from *peer, lost []uint64) (counts Counts, err error) {
	taken, err := l.takeWaiting(from, lost)
	if err != nil {
		return Counts{}, err
	}
	from.unsaved = true
	for i, run := range taken {
		if i == 0 || run.archived != taken[i-1].archived {
			l.dropMarks(run.archived)
		}
		if slices.Contains(lost, run.archived) {
			if !l.refuseLost(from, run, &counts) {
				l.passOver(from, run.End)
			}
			continue
		}
		l.changed(from)
		l.answerNotedCancels(from, run, &counts)
		cancelled := slices.Collect(l.view.refusals(from.Region, run.Interval))
		from.Waiting -= run.Len() - uint64(len(cancelled))
		l.decide(from, l.exchange.archive.open(run.archived), run.Interval, run.archived, cancelled, &counts)
	}
	if !from.mayAdmit() {
		from.sweep = sweep{} // When there is room again, the oldest come first.
	}
	return counts, nil
}

// takeWaiting returns the next runs that the sweep is to judge again, and removes those that are not lost.
func (l *Ledger) takeWaiting(from *peer, lost []uint64) (taken []waiting, err error) {
	var read, exports uint64
	var opened reopening
	finished := true
	swept := from.sweep
	l.exchange.needed = nil
	source := uint64(from.Region)
	for run := range rows[waiting](l.view, waitingTable, key(source, max(from.floor(), from.sweep.next)+1), after(key(source))) {
		alreadyOpen := opened.isOpen(run.archived) && l.Level() >= charter.GateSlicesOpenedOnce
		if read == sweepStep || len(taken) == resumeStep || exports >= admitStep || opened.work >= workPerBite && !alreadyOpen {
			finished = false
			break
		}
		read++
		swept.next = run.End
		if !swept.all && !from.hasRoom(run.least) {
			swept.least = lesser(swept.least, run.least)
			continue
		}
		taken = append(taken, run)
		exports += run.Len()
		opened.add(run.archived, run.bytes)
		if !slices.Contains(lost, run.archived) {
			l.need(run.archived)
		}
	}
	if err := l.wanted(); err != nil {
		return nil, err
	}
	from.sweep = swept
	if finished {
		from.leastWaiting = from.sweep.least
		from.sweep = sweep{}
	}
	for _, run := range taken {
		if !slices.Contains(lost, run.archived) {
			l.books.Delete(waitingTable, key(source, run.End))
		}
	}
	return taken, nil
}

// WaitingSlices returns the numbers of the archived slices in which some export has yet to be decided.
func (v View) WaitingSlices() map[uint64]bool {
	numbers := map[uint64]bool{}
	for run := range rows[waiting](v, waitingTable, nil, nil) {
		numbers[run.archived] = true
	}
	return numbers
}
