package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
)

func TestThreeMachinesThatLeftServiceForgeNothingAtARegionThatHeardNothing(t *testing.T) {
	t.Parallel()
	if knownbug.StillFails(t, "three-old-machines-sign-where-no-news-has-come", "Holm credits a payment") {
		return
	}
	r := beginRefit(t, 0)
	entry := *r.Charter.Region(1)
	var old []stolenKey
	for _, node := range entry.Nodes[:charter.Majority] {
		old = append(old, stolenKey{node.ID, r.Regions[1].Nodes[node.ID].Checkpoint[0]})
	}
	swap := func(i int) {
		if err := r.skerry.Swap(old[i].node, entry.Spares[i].ID); err != nil {
			t.Fatal(err)
		}
		r.skerry.SignSwaps()
	}
	swap(0)
	swap(1)
	if _, err := r.skerry.Take(r.Amend(*r.home())); err != nil {
		t.Fatal(err)
	}
	swap(2)
	if r.creditsForgery(r.holm, old, entry.Epoch) {
		t.Error("Holm credits a payment that three machines signed after they had left service")
	}
}
