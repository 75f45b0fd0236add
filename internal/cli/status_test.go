package cli

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// Whoever waits for health goes on to switch the old node off, or replace another.
func TestARegionIsNotHealthyUntilEveryNodeHasFinishedAReplacement(t *testing.T) {
	status := regionStatus{Nodes: slices.Repeat([]nodeAnswer{{Status: client.Status{Ready: true}}}, charter.RegionSize)}
	if judged := status.judged(); !judged.Healthy {
		t.Fatalf("with five ready nodes it %s", judged.Verdict)
	}
	status.Nodes[2].Replacing = true
	if judged := status.judged(); judged.Healthy {
		t.Fatalf("in mid-replacement it %s", judged.Verdict)
	}
}
