package survey

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/client"
)

// No node's answer tells of a region that was added.
func TestADeskAsksForAmendmentsThoughEveryRegionThatItKnowsIsSound(t *testing.T) {
	held := chartertest.New("survey", 2).Charter
	sound := RegionStatus{Nodes: []NodeAnswer{{Status: client.Status{Ready: true}}}}
	own := held.Regions[1].ID
	if asked := informants(held, own, []RegionStatus{sound, sound}); !slices.Equal(asked, []charter.RegionID{own}) {
		t.Errorf("it asks %v, and its own region is %d", asked, own)
	}
}
