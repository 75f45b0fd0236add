package node

import (
	"net/netip"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/limit/fair"
)

// attendanceAt returns that of a node whose region applies an entry between updates.
// Its peers' reports are a second old. It hears none from the silent, and the behind apply nothing.
func attendanceAt(self consensus.NodeID, silent, behind []consensus.NodeID) *attendance {
	var a attendance
	for applied := uint64(100); applied < 100+2*attendanceKept; applied++ {
		status := consensus.Status{ID: self, Applied: applied}
		for id := consensus.NodeID(1); id <= 5; id++ {
			peer := consensus.PeerStatus{ID: id, Heard: !slices.Contains(silent, id), Applied: applied - 4}
			if slices.Contains(behind, id) {
				peer.Applied = 100
			}
			if id != self {
				status.Peers = append(status.Peers, peer)
			}
		}
		a.update(status)
	}
	return &a
}

func TestEachHostHasOneLastResortOnlyWhileAMinorityIsAbsent(t *testing.T) {
	type ids = []consensus.NodeID
	for name, c := range map[string]struct {
		serving, silent, behind ids
		want                    int
	}{
		"all serve":              {serving: ids{1, 2, 3, 4, 5}},
		"one is silent":          {serving: ids{1, 2, 4, 5}, silent: ids{3}, want: 1},
		"two are silent":         {serving: ids{2, 3, 5}, silent: ids{1, 4}, want: 1},
		"two are catching up":    {serving: ids{2, 3, 5}, behind: ids{1, 4}, want: 1},
		"most seem to have gone": {serving: ids{1, 2}, silent: ids{3, 4, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			const hosts = 3000
			var takers [hosts]int
			for _, id := range c.serving {
				a, taken := attendanceAt(id, c.silent, c.behind), 0
				for n := range hosts {
					if a.isLastResort(fair.Host(netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}), 32))) {
						takers[n]++
						taken++
					}
				}
				if even := hosts / len(c.serving); taken > even*11/10 {
					t.Errorf("node %d takes %d hosts, and an even share is %d", id, taken, even)
				}
			}
			if least, most := slices.Min(takers[:]), slices.Max(takers[:]); least != c.want || most != c.want {
				t.Errorf("a host has from %d to %d, and not %d", least, most, c.want)
			}
		})
	}
}
