package certificate_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

func TestAVolumeSealWithAnyBitFlippedOrCutShortIsRefused(t *testing.T) {
	network := chartertest.New("seals", 2)
	seal := certificate.VolumeSeal{
		Network: network.Charter.Network, Region: 1, Epoch: network.Charter.Region(1).Epoch,
		Number: 7, Previous: certificate.Hash{1}, Root: certificate.Hash{2}, State: certificate.Hash{3},
	}
	var quorum certificate.Quorum
	for i := range quorum {
		node := charter.NodeID(i + 1)
		quorum[i], _ = certificate.Sign(network.Charter, seal, node, network.Regions[1].Nodes[node])
	}
	raw := seal.Seal(quorum)
	if opened, err := certificate.OpenVolumeSeal(network.Charter, raw); err != nil || opened != seal {
		t.Fatalf("it opens as %+v, %v", opened, err)
	}
	for bit := range 8 * len(raw) {
		flipped := slices.Clone(raw)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, bad := range [][]byte{flipped, raw[:bit/8]} {
			if _, err := certificate.OpenVolumeSeal(network.Charter, bad); err == nil {
				t.Fatalf("damage at bit %d passed", bit)
			}
		}
	}
}
