package ledger

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// confirmationStep bounds the exports, and the corrections, read for one page.
const confirmationStep = certificate.MaxRecords

// confirmationBites bounds the archive read for one, at some 4 MiB.
const confirmationBites = 128

// A Page names one page of a region's confirmation to a peer.
type Page struct {
	Peer    charter.RegionID `json:"peer"`
	Outward bool             `json:"outward"`
	First   uint64           `json:"first"`
	// Partial lets it go without the volumes that are not here, and the pages that are damaged.
	Partial bool `json:"partial,omitempty"`
}

// ErrNothingClosed means that the books cannot yet say what became of the trade
// with a peer: an export on a boat could still be credited.
var ErrNothingClosed = errors.New("the streams with that region have not been restarted; the trustees' amendment must come first")

// Confirm returns a page for three nodes to sign, and the peer's slices that bear it out.
func (v View) Confirm(held *charter.Charter, page Page) (c *certificate.Confirmation, proofs [][]byte, err error) {
	home := v.summary()
	with, found := v.Peer(page.Peer)
	end := certificate.PagesEnd(with.Generation, held.HasRestarts())
	if !found || page.First >= end || home.Fence.Up && home.Fence.Generation == 0 {
		return nil, nil, ErrNothingClosed
	}
	c = &certificate.Confirmation{
		Network: held.Network, Region: home.Region, Epoch: held.Region(home.Region).Epoch,
		Peer: page.Peer, Generation: with.Generation, Outward: page.Outward,
		Covers: certificate.Interval{First: page.First, End: end}, Switched: true,
	}
	if with.Generation == 0 {
		v.listCases(c)
		trimCases(c)
		return c, nil, nil
	}
	try := reachOfPage(c, page)
	corrections := v.correctionsFor(c)
	if page.Outward {
		proofs = v.listExports(c, try)
	} else {
		proofs = v.listImports(c, try)
	}
	v.listCases(c)
	for _, made := range corrections {
		at, listed := slices.BinarySearchFunc(c.Entries, made.Export, certificate.CompareEntries)
		if listed {
			c.Entries = slices.Delete(c.Entries, at, at+1)
		}
		if made.Remedy == order.VoidRefund {
			made.Export.Refunded = made.Export.Amount
		}
		if !made.Remedy.TakesBack() && c.Covers.Contains(made.Export.Index) {
			c.Entries = slices.Insert(c.Entries, at, made.Export)
		}
	}
	proofs = append(proofs, v.listPurses(c, &with, try)...)
	v.listFreezeRanks(c)
	trimGaps(c)
	trimCases(c)
	return c, proofs, nil
}

// trimCases comes once a page's end is known.
func trimCases(c *certificate.Confirmation) {
	c.Debts = slices.DeleteFunc(c.Debts, func(debt certificate.Debt) bool { return uint64(debt.Home) >= c.Covers.End })
	c.Claims = slices.DeleteFunc(c.Claims, func(claim certificate.Claim) bool { return uint64(claim.Payer) >= c.Covers.End })
}

// listCases adds what a peer needs to work out its members' cases.
func (v View) listCases(c *certificate.Confirmation) {
	c.Unreconciled = v.Unreconciled(c.Peer)
	c.Booked = v.Booked()
	if !c.Outward {
		v.listClaims(c)
		v.listDebts(c)
	}
}

// The readers below each shorten c.Covers if they reach their limit, so that
// one page is a bounded amount of work. The next page begins where this one ends.

func (v View) correctionsFor(c *certificate.Confirmation) (corrections []Correction) {
	from := correctionKey(c.Peer, c.Outward, c.Covers.First)
	to := correctionKey(c.Peer, c.Outward, c.Covers.End)
	for made := range rows[Correction](v, correctionTable, from, to) {
		if len(corrections) >= confirmationStep && made.Export.Index > c.Covers.First {
			c.Covers.End = made.Export.Index
			break
		}
		corrections = append(corrections, made)
	}
	return corrections
}

func (v View) listExports(c *certificate.Confirmation, try reach) (proofs [][]byte) {
	outcomes := outcomeProver{View: v, page: c, kept: v.archive(), shown: map[uint64]bool{}}
	stream := v.stream(c.Peer, certificate.Exports)
	var tree certificate.Frontier
	var salter *certificate.Salter
	for e := range exportsIn(v.passingOver(c, try).rows(c.Covers)) {
		if len(c.Entries) == confirmationStep || outcomes.opened.work >= confirmationBites*workPerBite {
			c.Covers.End = e.Index
			break
		}
		if !e.State.Open() {
			try(func() { proofs = outcomes.appendProof(proofs, e.Outcome) })
		}
		if salter == nil || tree.Size() != e.Index {
			tree = stream.frontier(e.Index)
			salter = stream.salter(e.Index)
		}
		tree.Append(salter, e.Record.AppendLeaf(nil), func(certificate.Subtree, certificate.Hash) {})
		entry := e.entry(tree.Head())
		if e.State == Refunded {
			entry.Date = e.Settled
		}
		c.Entries = append(c.Entries, entry)
	}
	return proofs
}

// entry describes the export, which is the last under a head.
func (e *Export) entry(head certificate.Head) certificate.Entry {
	entry := certificate.EntryOf(head, &e.Record)
	switch {
	case e.State.Open():
		entry.State = certificate.InFlight
	case e.State == Refunded:
		entry.State = certificate.Returned
	}
	return entry
}

// An outcomeProver shows what a peer signed about this region's exports.
type outcomeProver struct {
	View
	page   *certificate.Confirmation
	kept   *archive
	opened reopening
	shown  map[uint64]bool
}

// appendProof adds an outcome, unless it is there, and then the exports that it decides. An outcome
// gives only indexes and a root, so it takes those to show whom it paid, and how much.
func (p *outcomeProver) appendProof(proofs [][]byte, at uint64) [][]byte {
	if p.shown[at] {
		return proofs
	}
	p.shown[at] = true
	held, found := p.pieceWith(p.page.Peer, certificate.Controls, at)
	if !found {
		broken("control record %d from region %d is not in the archive", at, p.page.Peer)
	}
	p.opened.add(held.archived, held.bytes)
	slice := p.kept.open(held.archived)
	outcome, _ := slice.Controls()[at-slice.Records().First].(certificate.Outcome)
	proof, err := slice.Cut(certificate.Interval{First: at, End: at + 1})
	if err != nil {
		broken("%v", err)
	}
	proofs = append(proofs, proof)

	stream := certificate.Stream{Source: p.page.Region, Destination: p.page.Peer}
	judged := certificate.SignedCheckpoint{Checkpoint: certificate.Checkpoint{Network: p.page.Network, Stream: stream, Head: outcome.Judged}}
	var end uint64
	for _, run := range outcome.Runs {
		// Neighbouring runs share a slice, since one for each would be mostly proof.
		for want := (certificate.Interval{First: max(run.First, end), End: run.First + run.Count}); !want.Empty(); want.First = end {
			reach := certificate.Interval{First: want.First, End: endOfRuns(outcome.Runs, want.First+certificate.MaxJudged)}
			proof, end, err = certificate.CutSlice(p.stream(p.page.Peer, certificate.Exports), judged, reach)
			if err != nil {
				broken("%v", err)
			}
			proofs = append(proofs, proof)
			p.opened.work += uint64(len(proof)) / bytesPerWork
		}
	}
	return proofs
}

// endOfRuns returns the end of the last run that begins below a bound.
func endOfRuns(runs []certificate.Run, bound uint64) (end uint64) {
	for _, run := range runs {
		if run.First < bound {
			end = run.First + run.Count
		}
	}
	return end
}

func (v View) listImports(c *certificate.Confirmation, try reach) (proofs [][]byte) {
	kept := v.archive()
	var read uint64
	var opened reopening
	for held := range v.piecesFrom(c.Peer, certificate.Exports, c.Covers.First) {
		run := certificate.Interval{First: max(held.First, c.Covers.First), End: min(held.End, c.Covers.End)}
		if run.Empty() {
			break
		}
		if read >= confirmationStep || opened.work >= confirmationBites*workPerBite {
			c.Covers.End = run.First
			break
		}
		read += run.Len()
		opened.add(held.archived, held.bytes)
		var slice *certificate.Slice
		if !try(func() { slice = kept.open(held.archived) }) {
			addGap(c, run)
			continue
		}
		for entry, export := range v.credited(slice, run, nil) {
			entry.Date = cmp.Or(held.arrived, export.Made) // A thief can choose only the second.
			c.Entries = append(c.Entries, entry)
		}
		proof, err := slice.Cut(run)
		if err != nil {
			broken("%v", err)
		}
		proofs = append(proofs, proof)
	}
	return proofs
}

// credited yields the exports in a run of an archived slice that were credited. A nil selection takes them all.
func (v View) credited(slice *certificate.Slice, run certificate.Interval, wanted Selection) iter.Seq2[certificate.Entry, *certificate.Export] {
	return func(yield func(certificate.Entry, *certificate.Export) bool) {
		for index := run.First; index < run.End; index++ {
			export := &slice.Exports()[index-slice.Records().First]
			if wanted != nil && !wanted(index, export) {
				continue
			}
			if verdict, decided := v.Verdict(slice.Stream().Source, index); !decided || verdict.Refused() {
				continue
			}
			root, _ := slice.RootAt(index + 1)
			entry := certificate.EntryOf(certificate.Head{Size: index + 1, Root: root}, export)
			if !loadsPurse(export) {
				payee, _ := v.Account(v.payeeOf(export))
				entry.PayeeHome, entry.PayeeAnchor = payee.Home, payee.Anchor
			}
			if !yield(entry, export) {
				return
			}
		}
	}
}
