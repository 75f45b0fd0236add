package sim

import (
	"testing"

	"kestrelsound.coop/islandline/internal/lab/knownbug"
)

func TestANetworkRecoversAfterADiskIsVouchedFor(t *testing.T) {
	if knownbug.StillFails(t, "a-simulated-network-does-not-recover", "the network has not recovered") {
		return
	}
	if outcome := Run(8902544211310719923, nil); outcome.Failure != nil {
		t.Error(outcome.Failure)
	}
}
