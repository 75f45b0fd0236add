package consensus

import (
	"slices"
	"testing"
)

func TestACongestedFollowerSoonLearnsThatAnotherIsMuteOrDeaf(t *testing.T) {
	t.Parallel()
	for _, isDeaf := range []bool{false, true} {
		r := newRegion(t, 23, quick)
		_, crowded, failing, _, _ := r.settle()
		crowded.core.config.Processor.Congested = func() bool { return true }
		silent := func() (ids []NodeID) {
			for _, peer := range crowded.core.Status().Peers {
				if peer.Silent {
					ids = append(ids, peer.ID)
				}
			}
			return ids
		}
		if r.within(3000, func() bool { return silent() != nil }) {
			t.Fatalf("nodes %v are thought silent", silent())
		}
		if isDeaf {
			r.cut[[2]NodeID{crowded.id, failing.id}] = true
		} else {
			r.cut[[2]NodeID{failing.id, crowded.id}] = true
		}
		r.run(500)
		if r.within(3000, func() bool { return !slices.Equal(silent(), []NodeID{failing.id}) }) {
			t.Errorf("deaf %t: nodes %v are thought silent, and %d is", isDeaf, silent(), failing.id)
		}
		r.heal()
		r.await("it to be heard again", func() bool { return silent() == nil })
	}
}
