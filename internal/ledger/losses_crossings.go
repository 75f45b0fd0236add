package ledger

import (
	"iter"
	"math"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A Crossed is an export to or from a peer, as these books have it now. One that a correction took back is Returned.
type Crossed struct {
	Peer    charter.RegionID
	Outward bool
	// Correction has only the Export and the Party, unless the trustees have corrected it.
	Correction
	// Reason is the destination's, if it refused an export of this region's.
	Reason certificate.Verdict
}

// Corrected returns all the exports that the trustees have corrected here.
func (v View) Corrected() (all []Crossed) {
	for key, made := range keyedRows[Correction](v, correctionTable, 4) {
		if !made.Plain {
			made.Party = v.partyAtLevel1(correctedUnder(key).Peer, made)
		}
		made.Party = v.Successor(made.Party)
		if made.Remedy.TakesBack() {
			made.Export.State = certificate.Returned
		}
		all = append(all, Crossed{Peer: correctedUnder(key).Peer, Outward: made.Remedy.Outward(), Correction: made})
	}
	return all
}

// A Selection picks exports by their indexes and records, which spares working out the others' marks.
type Selection func(index uint64, export *certificate.Export) bool

// Uncorrected visits some of the exports that the region has made to a peer, or else credited from it,
// in any generation. It goes through them all, but for those in volumes that are not here.
func (v View) Uncorrected(peer charter.RegionID, outward bool, wanted Selection, visit func(Crossed)) (whole bool) {
	all := &certificate.Confirmation{Peer: peer, Covers: certificate.Interval{End: math.MaxInt64}}
	read := v.findImports
	if outward {
		read = v.findExports
	}
	read(all, wanted, func(c Crossed) {
		if v.Get(correctionTable, correctionKey(peer, outward, c.Export.Index, c.Export.Mark)) == nil {
			c.Peer, c.Outward = peer, outward
			visit(c)
		}
	})
	return !all.Partial
}

func (v View) findExports(all *certificate.Confirmation, wanted Selection, add func(Crossed)) {
	try := reachFor(all, true)
	stream := v.stream(all.Peer, certificate.Exports)
	for e := range exportsIn(v.passingOver(all, try).rows(all.Covers)) {
		if wanted(e.Index, &e.Record) {
			try(func() {
				tree := stream.frontier(e.Index + 1)
				add(Crossed{Correction: Correction{Export: e.entry(tree.Head()), Party: e.Record.Payer}, Reason: e.Reason})
			})
		}
	}
}

func (v View) findImports(all *certificate.Confirmation, wanted Selection, add func(Crossed)) {
	try := reachFor(all, true)
	kept := v.archive()
	for held := range v.piecesFrom(all.Peer, certificate.Exports, 0) {
		try(func() {
			for entry, export := range v.credited(kept.open(held.archived), held.Interval, wanted) {
				add(Crossed{Correction: Correction{Export: entry, Party: v.payeeOf(export)}})
			}
		})
	}
}

// LinesInReach yields an account's history. It sets partial if it passes over lines in a volume that is not here.
func (v View) LinesInReach(account charter.AccountID, partial *bool) iter.Seq[Posting] {
	return func(yield func(Posting) bool) {
		if _, exists := v.Account(account); !exists {
			return
		}
		for seq, found := uint64(1), true; found; seq++ {
			var line Posting
			if !InReach(func() { line, found = v.Posting(account, seq) }) {
				*partial = true
			} else if found && !yield(line) {
				return
			}
		}
	}
}
