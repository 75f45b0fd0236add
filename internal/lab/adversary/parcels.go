package adversary

import (
	"slices"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// forgeParcel seals a forged slice under any label. The sealer takes the label from
// the slice and from its charter, so he doctors his copy of that.
func (t *thief) forgeParcel(victim *region) {
	_, cut := t.forgeSlices(victim, t.anyModels(victim), t.burst(), t.chance(0.5))
	if len(cut) == 0 {
		return
	}
	doctored := *t.stolenAt
	doctored.Regions = slices.Clone(doctored.Regions)
	if t.chance(0.5) {
		t.fill(at(&doctored.Number), "")
		t.fill(at(&doctored.Region(robbed).Epoch), "")
	}
	header, err := certificate.Peek(cut[0])
	if err != nil || header.Checkpoint.Stream.Source != robbed {
		return
	}
	doctored.Network = header.Checkpoint.Network
	signer := 1 + charter.NodeID(t.IntN(charter.Majority))
	var cancels certificate.Interval
	if header.Checkpoint.Stream.Kind == certificate.Exports && signer != 1 {
		cancels = header.Records // Any indexes will do, and these are as wild as his slices.
	}
	frame, err := cargo.SealBehind(cancels, &doctored, signer, t.Regions[robbed].Nodes[signer], cargo.Contents{Slice: cut[0]})
	if err != nil {
		return
	}
	piece, err := cargo.Parse(frame)
	if err != nil {
		return
	}
	t.coverage.sent(piece.Parcel.Label)
	if piece.Parcel.Verify(victim.Charter()) != nil {
		return
	}
	if t.voidAt(victim) {
		fail("r%d has applied the cure, and would relay a parcel that the old keys labelled", victim.ID)
	}
	t.coverage.taken(piece.Parcel.Label)
	if slice, err := piece.Parcel.Open(t.Regions[victim.ID].Nodes[1].CargoSecrets()); err == nil {
		t.send(victim, slice)
	}
}
