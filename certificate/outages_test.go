package certificate_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
)

func sliceWithOutages(outages ...certificate.Outage) []byte {
	source := payments(7)
	checkpoint := source.Checkpoint(7).Checkpoint
	checkpoint.Outages = certificate.LastOutages(outages)
	signed := certificate.SignedCheckpoint{Checkpoint: checkpoint, Quorum: certificatetest.Sign(network, 1, checkpoint)}
	return source.SliceUnder(signed, 6, 7)
}

func TestACheckpointsOutagesAreSignedAndInOrder(t *testing.T) {
	early, late := certificate.Outage{Index: 2, Downtime: 60_000}, certificate.Outage{Index: 5, Downtime: 90_000}
	raw := sliceWithOutages(early, late)
	if _, err := certificate.Verify(network.Charter, raw); err != nil {
		t.Fatal(err)
	}
	damage(raw, func(damaged []byte) {
		if _, err := certificate.Verify(network.Charter, damaged); err == nil {
			t.Fatalf("accepted %x", damaged)
		}
	})
	for _, outages := range [][]certificate.Outage{{late, early}, {early, early}, {{Index: 7}}} {
		if _, err := certificate.Verify(network.Charter, sliceWithOutages(outages...)); err == nil {
			t.Errorf("accepted %v", outages)
		}
	}
}
