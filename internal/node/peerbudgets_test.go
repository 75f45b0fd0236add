package node_test

import (
	"errors"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

func TestAPeersControlRecordsCannotTakeTheRoomThatPaymentsNeed(t *testing.T) {
	home := village(t)
	pretendDisks(t, home).leave(floor, consensus.Low, 1, 2, 3)
	thief := certificatetest.NewSource(home.Network, 2, 1, certificate.Controls)
	junk := certificate.VisitorChange{Keys: make([]charter.Key, certificate.MaxKeys)}
	for sent := 0; sent < 24<<20; {
		first := thief.Size()
		for range 128 {
			thief.Control(junk)
		}
		slice := thief.Slice(first, thief.Size())
		_, err := nodetest.Patient(home.Nodes[5]).Import(nodetest.Patience(t), slice)
		if errors.Is(err, ingress.ErrPeerOverBudget) {
			if !warns(home.Nodes[5], "over_budget", "cargo from r2") {
				t.Errorf("the alarms are %v", home.Nodes[5].Status().Alarms)
			}
			return
		} else if err != nil {
			t.Fatal(err)
		}
		sent += len(slice)
	}
	t.Error("the disks are low, and a peer may still write to them without limit")
}
