package courier

import (
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/internal/node"
)

// A drive keeps back the exports behind any control that was skipped.
func TestControlThatAwaitsOnlyALostVolumeIsNotSkipped(t *testing.T) {
	taken := cargo.Delivery{Parcels: 1, Controls: 2}
	if got, err := judge(taken, node.ErrAwaitsHistory); got != taken || err != nil {
		t.Errorf("it is judged %+v (%v)", got, err)
	}
}
