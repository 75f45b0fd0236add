package sim

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node"
)

// forge has a thief with two of a region's checkpoint keys try for an export that
// was never made. It lies beyond a gap, where no root that is held can expose it.
func (w *world) forge() {
	victim := w.anyRegion()
	source, known := victim.anyOther(), victim.witness.Charter()
	stream := certificatetest.NewSource(nil, source.id, victim.id, certificate.Exports)
	genuine, err := source.witness.Checkpoint(stream.Stream)
	w.must(err, "making a checkpoint")
	for range genuine.Size + 2 {
		stream.Export(certificate.Export{Payee: charter.Treasury, Amount: 1})
	}
	forged := genuine
	forged.Head = stream.HeadAt(stream.Size())
	for _, m := range source.serving() {
		if _, err := m.boot.SignCheckpoint(forged); err == nil {
			w.fail("P3: %v signs for exports that were never committed", m)
		}
	}
	forged.Epoch = known.Region(source.id).Epoch
	unanswered := 0
	for _, quorum := range source.shortQuorums(known, forged) {
		slice := stream.SliceUnder(certificate.SignedCheckpoint{Checkpoint: forged, Quorum: quorum}, forged.Size-1, forged.Size)
		unanswered++
		victim.anyMember().propose(node.ProposeSlices(slice), consensus.Bulk, func(result any) {
			if unanswered--; result.([]node.Imported)[0].Err == nil {
				w.fail("P3: r%d takes a slice that only two nodes signed", victim.id)
			}
			w.note("forgery skipped")
		})
	}
	w.until(10*second, func() bool { return unanswered == 0 })
}

// shortQuorums returns the ways to pass two signatures off as three: with a false
// one in any place, or with one of them twice.
func (r *region) shortQuorums(known *charter.Charter, note certificate.Note) (quorums []certificate.Quorum) {
	var signatures []certificate.Signature
	for _, entry := range known.Region(r.id).Nodes[:charter.Majority] {
		signature, err := certificate.Sign(known, note, entry.ID, r.member(entry.ID).keys)
		r.must(err, "signing with a stolen key")
		signatures = append(signatures, signature)
	}
	slices.SortFunc(signatures, func(a, b certificate.Signature) int { return int(a.Node) - int(b.Node) })
	for place := range charter.Majority {
		counterfeit, repeated := certificate.Quorum(signatures), certificate.Quorum(signatures)
		counterfeit[place].Bytes = charter.Signature{}
		repeated[place] = repeated[(place+1)%charter.Majority]
		quorums = append(quorums, counterfeit, repeated)
	}
	return quorums
}
