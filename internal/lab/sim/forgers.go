package sim

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
)

// forge has a thief try for an export that was never made, with two of a region's
// checkpoint keys, and with three that it has retired. The export lies beyond a
// gap, where no root that is held can expose it.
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
	unanswered := 0
	try := func(quorum certificate.Quorum, event string) {
		slice := stream.SliceUnder(certificate.SignedCheckpoint{Checkpoint: forged, Quorum: quorum}, forged.Size-1, forged.Size)
		unanswered++
		victim.anyMember().propose(replica.ProposeSlices(slice), consensus.Bulk, func(result any) {
			if unanswered--; result.([]replica.Imported)[0].Err == nil {
				w.fail("P3: r%d takes a forged slice, where %q was due", victim.id, event)
			}
			w.note(event)
		})
	}
	forged.Epoch = known.Region(source.id).Epoch
	for _, quorum := range shortQuorums(source.steal(known, forged)) {
		try(quorum, "forgery skipped")
	}
	if forged.Epoch > 0 {
		forged.Epoch = w.Uint32N(forged.Epoch)
		try(source.steal(known, forged), "forgery with retired keys skipped")
	}
	w.until(10*second, func() bool { return unanswered == 0 })
}

// steal signs with the keys that three nodes had in the checkpoint's epoch.
func (r *region) steal(known *charter.Charter, forged certificate.Checkpoint) (quorum certificate.Quorum) {
	for i, entry := range known.Region(r.id).NodesAt(forged.Epoch)[:charter.Majority] {
		var err error
		quorum[i], err = certificate.Sign(known, forged, entry.ID, r.member(entry.ID).keys)
		r.must(err, "signing with a stolen key")
	}
	slices.SortFunc(quorum[:], func(a, b certificate.Signature) int { return int(a.Node) - int(b.Node) })
	return quorum
}

// shortQuorums returns the ways to pass two signatures off as three: with a false
// one in any place, or with one of them twice.
func shortQuorums(whole certificate.Quorum) (quorums []certificate.Quorum) {
	for place := range charter.Majority {
		counterfeit, repeated := whole, whole
		counterfeit[place].Bytes = charter.Signature{}
		repeated[place] = repeated[(place+1)%charter.Majority]
		quorums = append(quorums, counterfeit, repeated)
	}
	return quorums
}
