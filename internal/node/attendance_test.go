package node

import (
	"net/netip"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/limit/fair"
)

// lastResorts returns the nodes that take each of so many hosts.
func lastResorts(hosts int, serving ...consensus.NodeID) [][]consensus.NodeID {
	takers := make([][]consensus.NodeID, hosts)
	for _, id := range serving {
		var a attendance
		a.isLastResort(id, fair.Host{})
		a.update(func() []consensus.NodeID { return serving })
		for n := range hosts {
			if a.isLastResort(id, fair.Host(netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}), 32))) {
				takers[n] = append(takers[n], id)
			}
		}
	}
	return takers
}

func TestEachHostHasOneLastResortOnlyWhileNodesAreAbsent(t *testing.T) {
	const hosts = 3000
	if taken := slices.Concat(lastResorts(hosts, 1, 2, 3, 4, 5)...); len(taken) > 0 {
		t.Errorf("%d hosts have one while all serve", len(taken))
	}
	for _, serving := range [][]consensus.NodeID{{1, 2, 4, 5}, {2, 3, 5}} {
		taken := map[consensus.NodeID]int{}
		for host, takers := range lastResorts(hosts, serving...) {
			if len(takers) != 1 {
				t.Fatalf("of %v, host %d has %v", serving, host, takers)
			}
			if taken[takers[0]]++; taken[takers[0]] > hosts/len(serving)*11/10 {
				t.Fatalf("of %v, node %d takes well over its share", serving, takers[0])
			}
		}
	}
}

func TestAHostKeepsItsLastResortWhenAnotherNodeGoes(t *testing.T) {
	after := lastResorts(100, 1, 2, 3)
	for host, before := range lastResorts(100, 1, 2, 3, 4) {
		if before[0] != 4 && before[0] != after[host][0] {
			t.Errorf("host %d moved from %v to %v", host, before, after[host])
		}
	}
}

func TestTheRollIsCalledOnlyWhileHedgesCome(t *testing.T) {
	var a attendance
	for hedges := range 2 {
		calls := 0
		for range 2 * rollsPerHedge {
			a.update(func() []consensus.NodeID { calls++; return nil })
		}
		if calls != hedges*rollsPerHedge {
			t.Errorf("it was called %d times after %d hedges", calls, hedges)
		}
		a.isLastResort(1, fair.Host{})
	}
}
