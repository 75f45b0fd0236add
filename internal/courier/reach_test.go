package courier

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

// wallIn has a node's calls to other regions refused, as by its own firewall.
func (i *island) wallIn(id charter.NodeID) {
	i.couriers[id].Close()
	walled := *i
	walled.config.Via = map[string]string{}
	for _, region := range i.Network.Charter.Regions {
		for _, node := range region.Nodes {
			if region.ID != i.ID {
				walled.config.Via[node.Link] = "127.0.0.1:1"
			}
		}
	}
	walled.openCourier(id)
}

func TestALeaderThatAloneReachesNoOtherRegionGivesWay(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 2, 2, Config{probeEvery: 200 * time.Millisecond})
	home, away := islands[0], islands[1]
	walled := home.leader().node.ID()
	home.wallIn(walled)
	window(true, home, away)
	nodetest.Eventually(t, "a link", func(context.Context) bool { return len(home.leader().connected()) > 0 })
	if home.leader().node.ID() == walled {
		t.Fatal("the wall was no obstacle")
	}
	home.export(away.ID, 1, noMemo)
	away.awaitBalance(purse + 1)
}

// A probeCounter counts the probes that a follower begins for an unlinked leader.
type probeCounter struct {
	Node
	probes, claims *atomic.Int64
}

func (p probeCounter) LeaderIsUnlinked() bool {
	unlinked := p.Node.LeaderIsUnlinked()
	if unlinked {
		p.probes.Add(1)
	}
	return unlinked
}

func (p probeCounter) SetLinked(linked bool) {
	if linked {
		p.claims.Add(1)
	}
	p.Node.SetLinked(linked)
}

func TestInATrueSplitNoNodeLaysClaimToTheLead(t *testing.T) {
	t.Parallel()
	home := archipelago(t, 1, 3, Config{probeEvery: 100 * time.Millisecond})[0]
	var probes, claims atomic.Int64
	home.reopenCouriers(func(n Node) Node { return probeCounter{n, &probes, &claims} })
	home.setPaused(false)
	probes.Store(0)
	nodetest.Eventually(t, "ten probes by each follower", func(context.Context) bool { return probes.Load() >= 40 })
	if claims.Load() > 0 {
		t.Error("a node claimed to reach a region that is not running")
	}
}

func TestALeaderThatAloneCannotBeCalledGivesWay(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 2, 2, Config{})
	home, away := islands[0], islands[1]
	walled := home.leader().node.ID()
	away.config.Via = map[string]string{home.Network.Charter.Region(home.ID).Node(walled).Link: nodetest.FreeAddress(t)}
	for id, c := range away.couriers {
		c.Close()
		away.openCourier(id)
	}
	window(true, home, away)
	away.export(home.ID, 1, noMemo)
	home.awaitBalance(purse + 1)
}

func TestOnlyCallsThatAFollowerHasHadSinceItWasFirstAskedCount(t *testing.T) {
	var strays strayCalls
	for _, counts := range []map[charter.NodeID]uint64{{2: 9}, {2: 9, 3: 4}, {}, {2: 0, 3: 4}} {
		if strays.note(counts); strays.rounds != 0 {
			t.Fatalf("%v was taken for a new call", counts)
		}
	}
	if strays.note(map[charter.NodeID]uint64{2: 1, 3: 7}); strays.rounds != 1 {
		t.Errorf("the calls of one round count for %d", strays.rounds)
	}
}

func TestACallerThatDoubtsALeaderAsksAnotherNode(t *testing.T) {
	nodes := []charter.Node{{ID: 1}, {ID: 2}, {ID: 6}}
	for _, leader := range nodes {
		p := newPeer(2)
		p.leader.Store(uint64(leader.ID))
		if asked := (&search{doubted: true}).next(p, nodes); asked.ID == leader.ID {
			t.Errorf("node %d is asked again", asked.ID)
		}
	}
}
