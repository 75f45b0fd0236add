package node

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/volume"
)

func TestAVolumeIsLostOnlyOnceEveryPeerHasDeniedItOrIsOutOfReach(t *testing.T) {
	const never = time.Hour
	label := volume.Label{Number: 1}
	holding := &replica.Inventory{Holdings: store.Holdings{Closed: 1}}
	lacking := &replica.Inventory{Holdings: store.Holdings{Closed: 1, Corrupt: []uint64{1}}}
	behind := &replica.Inventory{Unshelved: []string{label.File().Name}}
	for name, c := range map[string]struct {
		// So many of the four peers give one answer at first, and another after a while. The others lack the volume.
		odd         consensus.NodeID
		first, then *replica.Inventory
		after       time.Duration
		silentFor   time.Duration
		lost        bool
		takes       time.Duration
	}{
		"all lack it":                    {lost: true},
		"one has it":                     {odd: 1, then: holding},
		"a slow one has it":              {odd: 1, then: holding, after: 20 * time.Second, takes: 20 * time.Second},
		"a slow one lacks it":            {odd: 1, then: lacking, after: 20 * time.Second, lost: true, takes: 20 * time.Second},
		"one that is catching up has it": {odd: 1, first: behind, then: holding, after: time.Second, takes: time.Second},
		"one never answers":              {odd: 1, after: never, lost: true, takes: outOfReachAfter},
		"two have long been down":        {odd: 2, after: never, silentFor: never, lost: true},
		"three have long been down":      {odd: 3, after: never, silentFor: never},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			var peers []consensus.PeerStatus
			for id := range consensus.NodeID(4) {
				if peers = append(peers, consensus.PeerStatus{ID: id}); id < c.odd {
					peers[id].Silence = c.silentFor
				}
			}
			inventory := func(id consensus.NodeID) *replica.Inventory {
				if id >= c.odd {
					return lacking
				} else if time.Since(began) < c.after {
					return c.first
				}
				return c.then
			}
			search := volumeSearch{func() []consensus.PeerStatus { return peers }, inventory, store.Holdings.HasSound}
			lost, err := search.unfound(t.Context(), []volume.Label{label})
			if took := time.Since(began); err != nil || lost[label.Root] != c.lost || took != c.takes {
				t.Errorf("%s: lost is %v after %v, with error %v", name, lost[label.Root], took, err)
			}
		})
	}
}
