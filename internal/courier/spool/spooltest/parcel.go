// Package spooltest makes parcels for the tests of relays.
package spooltest

import (
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

// Parcel seals an export from one region to region 3.
func Parcel(t *testing.T, network *chartertest.Network, from charter.RegionID, kind certificate.Kind, index uint64) cargo.Piece {
	source := certificatetest.NewSource(network, from, 3, kind)
	for range index + 1 {
		if kind == certificate.Exports {
			source.Export(certificate.Export{Payer: 1, Payee: 1, Amount: 1})
		} else {
			source.Control(certificate.CancelRequest{Amount: 1})
		}
	}
	frame, err := cargo.Seal(network.Charter, 1, network.Regions[from].Nodes[1], source.Slice(index, index+1))
	if err != nil {
		t.Fatal(err)
	}
	piece, err := cargo.Parse(frame)
	if err != nil {
		t.Fatal(err)
	}
	return piece
}
