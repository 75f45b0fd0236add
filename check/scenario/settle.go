package scenario

import (
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/rig"
)

// A route is the way from one region to another.
type route struct{ from, to charter.RegionID }

// settle demands that, with the crowd gone and every courier free, nothing stays pending.
func (t *trial) settle(promises ...int) {
	t.Record.Settled = t.comeToRest(promises, func() map[route]uint64 { return nil })
}

// settleUpToTheCap is settle for a restored region that has booked no corrections, and so cannot know what room its cap has.
// Just those exports may stay pending that it holds, and each of its nodes must raise the alarm for them.
func (t *trial) settleUpToTheCap(promised int, restored *rig.Region) {
	t.comeToRest([]int{promised}, func() map[route]uint64 {
		held := map[route]uint64{}
		for m, status := range restored.Statuses() {
			if !raises(m, "cap_reached") {
				return nil
			}
			for _, peer := range status.Peers {
				held[route{peer.ID, restored.ID}] = peer.Held
			}
		}
		return held
	})
}

// comeToRest demands that every node counts as pending exactly what is held on each route, and that no more is exported.
func (t *trial) comeToRest(promises []int, held func() map[route]uint64) bool {
	t.stopTrade()
	var unexplained, before uint64
	var since time.Time
	rested := rig.Within(patience, func() bool {
		var exported uint64
		excused := held()
		unexplained = 0
		for _, r := range t.Regions() {
			statuses := r.Statuses()
			if len(statuses) == 0 {
				return false
			}
			for _, status := range statuses {
				for _, peer := range status.Peers {
					want := excused[route{r.ID, peer.ID}]
					unexplained += max(peer.Pending, want) - min(peer.Pending, want)
					exported += peer.Exported
				}
			}
		}
		// An allowance may still be about to make an export.
		if unexplained > 0 || exported != before || since.IsZero() {
			before, since = exported, time.Now()
		}
		return time.Since(since) > 3*time.Second
	})
	if len(t.Regions()) > 1 {
		t.expect(append(promises, promise.Supply), rested, "%v after the last payment, the nodes count %d exports as pending that should not be", patience, unexplained)
	}
	return rested
}
