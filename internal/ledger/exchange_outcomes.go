package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

var errUnknownRoot = errors.New("a root that this region never had")

// settle acts on a destination's decisions. An outcome that does not fit this
// region's own stream settles nothing, and the error says why.
func (l *Ledger) settle(by *peer, at uint64, outcome certificate.Outcome) error {
	exports, err := l.judged(by, outcome)
	if errors.Is(err, errUnknownRoot) && l.askForSlice(by, outcome) {
		return nil
	}
	if err != nil {
		return err
	}
	for i := range exports {
		verdict, _ := outcome.VerdictOn(exports[i].Index)
		l.closeExport(by, &exports[i], verdict, at)
		l.noteOwnPurse(&exports[i], outcome.Purses)
	}
	l.unlist(exports)
	// An outcome on exports that arrived shows that all between them arrived too.
	head, tail := outcome.Runs[0], outcome.Runs[len(outcome.Runs)-1]
	if head.Verdict != certificate.Cancelled {
		l.acknowledge(by, certificate.Exports, certificate.Interval{First: head.First, End: tail.First + tail.Count})
	}
	oldest := by.settled.Prefix()
	for _, run := range outcome.Runs {
		l.markSettled(by, certificate.Interval{First: run.First, End: run.First + run.Count})
	}
	if next := by.settled.Prefix(); next != oldest {
		e, _ := l.view.tableExport(by.Region, next)
		by.OldestPending = e.Made
	}
	return nil
}

// answersStranded reports whether an outcome is about a stranded export. Each is asked about by itself, and perhaps twice.
func (p *Peer) answersStranded(outcome certificate.Outcome) bool {
	return outcome.Judged.Size <= p.floor() && len(outcome.Runs) == 1 && outcome.Runs[0].Count == 1
}

// judged returns the pending exports that an outcome decides.
func (l *Ledger) judged(by *peer, outcome certificate.Outcome) (exports []Export, err error) {
	if certificate.GenerationOf(outcome.Runs[0].First) != certificate.GenerationOf(outcome.Judged.Size-1) {
		return nil, fmt.Errorf("an outcome decides export %d under the root of a later generation", outcome.Runs[0].First)
	}
	stranded := by.answersStranded(outcome)
	if first := outcome.Runs[0]; first.First < by.shelved[certificate.Exports] {
		if stranded {
			return nil, nil
		}
		return nil, fmt.Errorf("a second outcome says %s of export %d, settled long ago", first.Verdict, first.First)
	}
	if _, had := l.view.tableExport(by.Region, outcome.Judged.Size-1); !had ||
		l.exportsRoot(by, outcome.Judged.Size) != outcome.Judged.Root {
		return nil, fmt.Errorf("an outcome judges %d exports under %w", outcome.Judged.Size, errUnknownRoot)
	}
	stream := l.view.stream(by.Region, certificate.Exports)
	for _, run := range outcome.Runs {
		var made uint64
		exports = slices.Grow(exports, int(run.Count))
		for e := range exportsIn(stream.tableRows(certificate.Interval{First: run.First, End: run.First + run.Count})) {
			if made++; e.State.Open() {
				exports = append(exports, e)
			} else if !stranded {
				return nil, fmt.Errorf("a second outcome says %s of export %d, already %s", run.Verdict, e.Index, e.State)
			}
		}
		if made != run.Count {
			return nil, fmt.Errorf("an outcome decides exports from %d on that this region never made", run.First)
		}
	}
	return exports, nil
}

// closeExport ends a pending export one way or the other. The same step must unlist it.
func (l *Ledger) closeExport(to *peer, e *Export, verdict certificate.Verdict, outcome uint64) {
	open := encoded(e)
	wanted := e.State != Cancelling
	e.State, e.Settled, e.Reason, e.Outcome = Delivered, l.now, verdict, outcome
	if verdict.Refused() {
		e.State = Refunded
	}
	l.books.Replace(recordTable, e.key(), open, encoded(e))
	to.PendingCount--
	to.PendingValue -= e.Record.Amount
	if verdict.Refused() {
		l.refund(to, e)
		if e.Record.Purpose == certificate.Homecoming {
			l.takeHomecomingBack(e, wanted)
		} else if verdict == certificate.NoKey && loadsPurse(&e.Record) {
			l.replaceKeylessPurse(to, &e.Record)
		}
		return
	}
	l.addHoldings(to, -e.Record.Amount)
	to.makeRoom(e)
	if e.Index >= to.floor() {
		to.Delivered.Add(e.Index, e.Record.Amount)
	}
}

// unlist takes closed exports off their payers' lists. It comes after all their own
// rows and goes by payer, since rows are written far faster in the order of their keys.
func (l *Ledger) unlist(exports []Export) {
	byPayer := make([]*Export, len(exports))
	for i := range exports {
		byPayer[i] = &exports[i]
	}
	slices.SortFunc(byPayer, func(a, b *Export) int { return cmp.Compare(a.Record.Payer, b.Record.Payer) })
	for _, e := range byPayer {
		l.addPending(e.Record.Payer, -1, -e.Record.Amount)
		l.books.Replace(pendingTable, e.pendingKey(), encoded(e.pending()), nil)
		if e.Record.Purpose == certificate.Homecoming {
			l.books.Replace(goingHomeTable, e.goingHomeKey(), encoded(e.pending()), nil)
		}
	}
}

// refund returns a refused export to its payer. It cannot fail: the value has
// no other place to go, so even a frozen or closed account takes it back, and
// it was counted in the region's holdings all along.
func (l *Ledger) refund(to *peer, e *Export) {
	l.postExplained(e.posting(Returned, e.Record.Amount), e.Meaning())
	if e.Index >= to.floor() {
		to.Refunded.Add(e.Index, e.Record.Amount)
	} else {
		l.summary.Carried += e.Record.Amount
	}
	switch e.Record.Purpose {
	case certificate.Payment:
		mark := certificate.Mark(l.exportsRoot(to, e.Index+1))
		l.putCount(returnedTable, key(uint64(e.Destination), e.Index), mark) // Its own row will be shelved.
	case certificate.Refund:
		l.takeRefundBack(to, e)
	case certificate.Adjustment:
		l.addPaid(CaseKey{e.Record.Payer, to.Region, e.Record.Case.Payment}, -e.Record.Amount)
	case certificate.Grant:
		l.restoreGrant(e)
	}
	l.collectDebts()
}

// RefusalProof returns the destination's signed refusal of an export: a control
// slice of one outcome, which verifies with only the charter.
func (v View) RefusalProof(destination charter.RegionID, index uint64) ([]byte, bool) {
	e, found := v.Export(destination, index)
	if !found || e.State != Refunded || v.PredatesOpening(destination, e.Index) {
		return nil, false
	}
	held, found := v.pieceWith(destination, certificate.Controls, e.Outcome)
	if !found {
		broken("the outcome of export %d to region %d is not in the archive", index, destination)
	}
	proof, err := v.archive().open(held.archived).Cut(certificate.Interval{First: e.Outcome, End: e.Outcome + 1})
	if err != nil {
		broken("%v", err)
	}
	return proof, true
}
