package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// An archived slice may be lost from every disk and backup, or rotten on all. The hot state still says
// which of its exports were credited, and has the root at its end. From [charter.GateLostSlices] that
// settles them: what waits is refused, and the source is told again of what was credited.
// None of it is a guess, so a proposer who is wrong about what is lost can only send back an export that waits.

// Lost returns those of the wanted slices that cannot be read here.
func (v View) Lost(wanted *Wanted) []uint64 {
	return slices.DeleteFunc(slices.Clone(wanted.archived), v.canReadArchived)
}

func (v View) canReadArchived(number uint64) bool {
	return reachOfPage(new(certificate.Confirmation), Page{Partial: true})(func() { v.Archived(number) })
}

// ExhibitsOrLost is [View.Exhibits] for an entry that wanted only slices. It shows one that cannot be read as empty.
func (v View) ExhibitsOrLost(wanted *Wanted) (exhibits Exhibits) {
	for _, number := range wanted.archived {
		shown := archivedExhibit{number: number}
		if v.canReadArchived(number) {
			shown.raw = v.Archived(number)
		}
		exhibits.archived = append(exhibits.archived, shown)
	}
	return exhibits
}

// isLost reports whether the entry's proposer has said so of a slice.
func (l *Ledger) isLost(archived uint64) bool {
	showsIt := func(shown archivedExhibit) bool { return shown.number == archived }
	return slices.ContainsFunc(l.exchange.exhibits.archived, showsIt) && l.archivedAtHand(archived) == nil
}

// liesInLostSlice is isLost for the slice that brought an export.
func (l *Ledger) liesInLostSlice(from *peer, index uint64) bool {
	held, arrived := l.exchange.pieces.with(l.view, from.Region, index)
	return arrived && l.isLost(held.archived)
}

// answersWithoutSlice reports whether a request can be answered though its export's slice is lost. A credit short of the kept
// root may be of another history's export at the same index. Only the source can tell, by whether it has that root.
func (v View) answersWithoutSlice(from *Peer, request certificate.CancelRequest) bool {
	if v.Level() < charter.GateLostSlices {
		return false
	}
	verdict, decided := v.Verdict(from.Region, request.Index)
	if !decided || verdict.Refused() || v.keptHead(from.Region, request.Index).Size == request.Index+1 {
		return true
	}
	return v.NetworkLevel() >= charter.GateCreditsUnderKeptRoots && !request.NeedsSlice
}

// creditsUnderKeptRoot reports whether an outcome is one that only a peer which has heard of the switch gives.
func (p *Peer) creditsUnderKeptRoot(record certificate.Control) bool {
	outcome, is := record.(certificate.Outcome)
	return is && p.answersStranded(outcome) && !outcome.Runs[0].Verdict.Refused() && outcome.Judged.Size > outcome.Runs[0].First+1
}

// awaitsSwitch keeps such an outcome out until this region has heard too. A thief could otherwise
// draw a second request, which older programs cannot read, into the stream to a region that runs one.
func (v View) awaitsSwitch(from *Peer, s *certificate.Slice) bool {
	return slices.ContainsFunc(s.Controls(), from.creditsUnderKeptRoot) &&
		v.Level() >= charter.GateCreditsUnderKeptRoots && v.NetworkLevel() < charter.GateCreditsUnderKeptRoots
}

// askForSlice takes a credit that was told under a kept root which this region does not have, and reports whether
// the outcome is one. That root proves nothing about the export, so it stays pending until the slice can be read.
func (l *Ledger) askForSlice(by *peer, outcome certificate.Outcome) bool {
	if !by.creditsUnderKeptRoot(outcome) || l.NetworkLevel() < charter.GateCreditsUnderKeptRoots {
		return false
	}
	e, made := l.view.tableExport(by.Region, outcome.Runs[0].First)
	if made && e.State.Open() {
		request := l.requestFor(by, &e)
		request.NeedsSlice = true
		l.tell(by, request)
	}
	return made
}

// keptHead returns the head at the end of the piece that holds an export.
func (v View) keptHead(source charter.RegionID, index uint64) certificate.Head {
	held, _ := v.pieceWith(source, certificate.Exports, index)
	var kept claim
	if !v.get(claimTable, streamKey(source, certificate.Exports, held.End), &kept) {
		broken("no root is kept for export %d from region %d", index, source)
	}
	return kept.Head
}

// answerStrandedFromRoots is answerStranded without the slice. It gives a credit under the root that was
// kept, which the source checks against its own history as it does any outcome's.
func (l *Ledger) answerStrandedFromRoots(from *peer, head certificate.Head) {
	index := head.Size - 1
	verdict, decided := l.view.Verdict(from.Region, index)
	kept := l.view.keptHead(from.Region, index)
	if !decided || !verdict.Refused() && kept.Size == head.Size && kept != head {
		verdict = certificate.Stranded
	}
	outcome := soleOutcome(head, l.view.asCorrected(from.Region, head, verdict))
	l.view.notePurseCredited(&outcome, from.Region)
	if !verdict.Refused() && !outcome.Runs[0].Verdict.Refused() {
		outcome.Judged = kept
	}
	l.tell(from, outcome)
}

// refuseLost refuses all that is undecided of a waiting run. It cannot if the run is older than its tally.
func (l *Ledger) refuseLost(from *peer, run waiting, counts *Counts) (refused bool) {
	var cancelled certificate.Intervals
	for r := range l.view.refusals(from.Region, run.Interval) {
		cancelled.Add(certificate.Interval{First: r.index, End: r.index + 1})
	}
	if l.Level() < charter.GateLostSlices || run.undecided.Count != run.Len()-cancelled.Count() {
		return false
	}
	var outcomes outcomes
	for undecided := range cancelled.Missing(run.Interval) {
		for index := undecided.First; index < undecided.End; index++ {
			l.insert(refusedTable, key(uint64(from.Region), index), &refusal{index: index, verdict: certificate.Overflow})
			outcomes.add(index, certificate.Overflow)
		}
	}
	for _, outcome := range outcomes.list {
		outcome.Judged = l.view.keptHead(from.Region, run.First)
		l.tell(from, outcome)
	}
	for _, grant := range run.grants {
		l.endTopUp(from, grant.payer, grant.request)
	}
	from.Refused = from.Refused.Plus(run.undecided)
	from.Waiting -= run.undecided.Count
	counts.Refused += outcomes.decided
	l.books.Delete(waitingTable, key(uint64(from.Region), run.End))
	l.changed(from)
	return true
}
