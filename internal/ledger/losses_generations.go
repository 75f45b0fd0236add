package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A fork cannot be mended, only left behind, and so it is with a thief's forgeries.
// The trustees raise a region's generation by amendment, and then all streams to
// and from it begin again at an index that no history can have reached.
//
// Exports still pending from the closed generation are stranded. Their source
// asks about each with a cancel request, and the destination answers from what
// it did before the close. So here too only a signed refusal brings a refund.

// floor is the first index of the streams' present generation.
func (p *Peer) floor() uint64 { return certificate.Floor(p.Generation) }

// restart closes the present generation with a peer. Its net value is carried
// forward, with stranded exports counted as delivered until they are refused.
func (l *Ledger) restart(p *peer, generation uint32) {
	l.summary.Carried += charter.Amount(p.Imported.Sum - p.Exported.Sum + p.Refunded.Sum)
	l.markSettled(p, certificate.Interval{First: p.sizes[certificate.Exports], End: certificate.Floor(generation)})
	p.Peer = Peer{
		Region: p.Region, Generation: generation, LastHeard: p.LastHeard, doubtedBelow: p.doubtedBelow,
		PendingCount: p.PendingCount, PendingValue: p.PendingValue,
		OldestPending: p.OldestPending, shelved: p.shelved,
		Cap: p.Cap, Inflow: p.Inflow, Uncounted: p.Uncounted, countBegan: p.countBegan, countsOurs: p.countsOurs, countsTheirs: p.countsTheirs,
		capOrdered: p.capOrdered, capFilled: p.capFilled, vouching: p.vouching,
	}
	p.vouching.restatedBelow = 0
	if p.countsOurs == afterLostHistory && !l.inLostGeneration() {
		p.countsOurs = p.floor()
	}
	closed := certificate.Interval{End: p.floor()}
	for _, kind := range kinds {
		p.sizes[kind] = p.floor()
		p.salters[kind] = nil
		p.frontiers[kind] = l.view.stream(p.Region, kind).frontier(p.floor())
		l.receive(p, kind, closed)
		l.acknowledge(p, kind, closed)
		l.books.Delete(haltTable, haltKey(certificate.Stream{Source: p.Region, Destination: l.summary.Region, Kind: kind}))
		l.books.Delete(haltTable, haltKey(certificate.Stream{Source: l.summary.Region, Destination: p.Region, Kind: kind}))
	}
	l.changed(p)
	if !l.summary.Fence.Up {
		l.resume(p)
	}
}

// resume has Release say again, in the new generation, all that the old one may have
// lost. One entry may resume every peer, so it leaves even the first step to that.
func (l *Ledger) resume(p *peer) {
	p.unasked = certificate.Interval{End: p.floor()}
	l.restateStanding(charter.Treasury, p)
	p.unrestated = 1
	p.unsaved = true
}

// resumeStep bounds the rows that one entry of the log goes through. There may be
// weeks of them, and local payments must not wait, so Release does the rest.
const resumeStep = 256

// pursesFrom returns all the purses of the next few accounts, and where to go on.
// A place is one more than an account's number, and zero is the end.
func (v View) pursesFrom(place uint64) (purses []purse, next uint64) {
	for row := range rows[purse](v, purseTable, key(place-1), nil) {
		if len(purses) >= resumeStep && row.account != purses[len(purses)-1].account {
			return purses, uint64(row.account) + 1
		}
		purses = append(purses, row)
	}
	return purses, 0
}

// restatePurses tells a peer how the next few purses stand.
func (l *Ledger) restatePurses(in *peer) {
	var next []purse
	next, in.unrestated = l.view.pursesFrom(in.unrestated)
	in.unsaved = true
	for _, abroad := range next {
		if abroad.region == in.Region {
			l.restatePurse(abroad, in)
		}
	}
	if in.unrestated == 0 {
		l.tell(in, certificate.AllRestated{})
	}
}

// askStranded asks about the next few stranded exports.
func (l *Ledger) askStranded(to *peer) {
	var next []uint64
	for pending := range to.settled.Missing(to.unasked) {
		for index := pending.First; index < pending.End && len(next) < resumeStep; index++ {
			next = append(next, index)
		}
		if len(next) == resumeStep {
			break
		}
	}
	for _, index := range next {
		stranded, _ := l.view.tableExport(to.Region, index)
		l.askRefusal(to, &stranded)
		to.unasked.First = index + 1
	}
	if len(next) < resumeStep {
		to.unasked = certificate.Interval{}
	}
	to.unsaved = true
}

// answerStranded says whether this region imported the last export under a
// head. The root tells that export from another history's at the same index.
func (l *Ledger) answerStranded(from *peer, head certificate.Head, known *absences) {
	index, answer := head.Size-1, certificate.Stranded
	if held, arrived := l.exchange.pieces.with(l.view, from.Region, index); arrived && l.view.isPlainlyImported(from.Region, index, known) {
		if !l.exchange.archive.open(held.archived).Contradicts(head) {
			answer = certificate.Imported
		}
	} else if verdict, decided := l.view.Verdict(from.Region, index); decided {
		answer = verdict // It is a refusal.
	}
	outcome := soleOutcome(head, l.view.asCorrected(from.Region, head, answer))
	if !answer.Refused() {
		l.notePursePaid(&outcome, l.archivedExport(from, index), outcome.Runs[0].Verdict)
	} else {
		l.view.notePurseCredited(&outcome, from.Region)
	}
	l.tell(from, outcome)
}

// stranded returns the value still pending from closed generations.
func (p *Peer) stranded() charter.Amount {
	return p.PendingValue - charter.Amount(p.Exported.Sum-p.Delivered.Sum-p.Refunded.Sum)
}
