package drive

import (
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
)

func TestOneKeysJunkLeavesTheOthersTheirEscort(t *testing.T) {
	const thief, honest charter.NodeID = 1, 2
	m := newMuster()
	add := func(by charter.NodeID, bytes int) {
		m.add(cargo.Piece{Frame: make([]byte, bytes), Parcel: &cargo.Parcel{Label: cargo.Label{Signer: by}}})
	}
	for range 2 * escortBytes / batchBytes {
		add(thief, batchBytes)
		add(honest, 1)
	}
	if got := m.escort(); len(got.frames) != 2*escortBytes/batchBytes || !m.leftOut[sealer{node: thief}] || m.leftOut[sealer{node: honest}] {
		t.Errorf("an escort of %d bytes leaves out %v", len(got.frames), m.leftOut)
	}
}
