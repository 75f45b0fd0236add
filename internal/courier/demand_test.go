package courier

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/store"
)

func TestEveryRegionIsAFewStandingLinksFromEveryOther(t *testing.T) {
	network := &charter.Charter{}
	for id := range charter.RegionID(200) {
		network.Regions = append(network.Regions, charter.Region{ID: 3*id + 1})
	}
	reached := map[charter.RegionID]bool{1: true}
	for hops := 0; len(reached) < len(network.Regions); hops++ {
		var next []charter.RegionID
		for from := range reached {
			before := len(next)
			for _, to := range network.Regions {
				if isNeighbour(network, from, to.ID, standingLinks) {
					next = append(next, to.ID)
				}
			}
			if neighbours := len(next) - before; neighbours != standingLinks || hops == standingLinks {
				t.Fatalf("region %d has %d neighbours, and %d regions are reached in %d hops", from, neighbours, len(reached), hops)
			}
		}
		for _, id := range next {
			reached[id] = true
		}
	}
	if small := chartertest.New("small", 4).Charter; !isNeighbour(small, 1, 4, standingLinks) {
		t.Error("in a small network a peer is no neighbour")
	}
}

// In a network of four with two standing links, the fourth region is no neighbour of the first.
func TestALinkIsOpenedForCargoAndClosedWhenItHasNone(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 4, 4, Config{standing: 2, idleAfter: 200 * time.Millisecond})
	home, far := islands[0], islands[3]
	for _, i := range islands {
		i.setPaused(false)
	}
	for round := range charter.Amount(3) {
		nodetest.Eventually(t, "only the standing links to be up", func(context.Context) bool {
			peers := home.leader().Status().Peers
			return peers[0].Connected && peers[1].Connected && peers[2].Idle
		})
		home.export(far.ID, 100, noMemo)
		far.awaitBalance(purse + 100*(round+1))
		home.awaitSettled()
	}
	nodetest.Eventually(t, "a statement to acknowledge it all", func(ctx context.Context) bool {
		manifest, err := home.leader().Manifest(ctx)
		return err == nil && len(manifest.Unsettled) == 0
	})
}

func TestAHubIsHandedTheCargoOfARegionThatHasNeverBeenCalled(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 3, 3, Config{})
	thin, hub, far := islands[0], islands[1], islands[2]
	thin.config.RelayThrough = thin.Network.Charter.Region(hub.ID).Name
	interpose(thin, far, func() int64 { return 0 })
	for _, i := range islands {
		i.setPaused(false)
	}
	nodetest.Eventually(t, "the hub to take the far region's place", func(context.Context) bool {
		c := thin.leader()
		c.mu.Lock()
		defer c.mu.Unlock()
		role, relays := c.routes.roleOf(time.Now(), hub.ID, far.ID)
		return relays && role.prompt && !role.sample
	})
	for round := range charter.Amount(3) {
		thin.export(far.ID, 1, noMemo)
		far.awaitBalance(purse + round + 1)
	}
	thin.awaitSettled()
	for _, name := range []string{"atlantis", thin.Network.Charter.Region(thin.ID).Name} {
		if CheckRelayThrough(name, thin.Network.Charter, thin.ID) == nil {
			t.Errorf("%s was accepted as a hub", name)
		}
	}
}

// An emptied node's ledger knows only the founders, until it has been copied.
func TestACourierOpensBeforeItsLedgerKnowsTheHub(t *testing.T) {
	t.Parallel()
	home := archipelago(t, 1, 2, Config{})[0]
	founding := *home.Network.Charter
	founding.Regions = founding.Regions[:1]
	var current atomic.Pointer[charter.Charter]
	current.Store(&founding)
	home.couriers[1].Close()
	c, err := Open(recharteredNode{home.Nodes[1], &current}, Config{Dir: t.TempDir(), RelayThrough: home.Network.Charter.Region(2).Name})
	check(t, err)
	home.couriers[1] = c

	current.Store(home.Network.Charter)
	nodetest.Eventually(t, "the hub to be taken up", func(context.Context) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.routes.hub == 2
	})
}

func TestAHubThatLeavesCargoOverdueIsPassedBy(t *testing.T) {
	const hub, far = 2, 3
	now, r := time.Unix(1e9, 0), newRoutes(time.Minute)
	r.hub = hub
	r.heard(now, hub, nil)
	if !r.handsOver(far) || r.handsOver(hub) {
		t.Fatal("a connected hub does not take the others' cargo")
	}
	r.detours[far] = &detour{overdue: true}
	if r.handsOver(far) {
		t.Error("overdue cargo is still left to the hub")
	}
}

func TestCallsOpenAFewAtATimeAndTheWorthiestFirst(t *testing.T) {
	gate := &turnstile{free: 1}
	leave := gate.enter(t.Context(), func() worth { return worth{} })
	inOrder := []worth{
		{inReach: true, records: 1},
		{records: 1, lastLink: time.Unix(1e9, 0)},
		{records: 500},
		{records: 1},
		{inReach: true},
		{},
	}
	entered := make(chan int, len(inOrder))
	for place, w := range slices.Backward(inOrder) {
		go func() {
			defer gate.enter(t.Context(), func() worth { return w })()
			entered <- place
		}()
	}
	nodetest.Eventually(t, "all to wait", func(context.Context) bool {
		gate.mu.Lock()
		defer gate.mu.Unlock()
		return len(gate.waiting) == len(inOrder)
	})
	leave()
	leave() // It frees no second place.
	for want := range inOrder {
		if got := <-entered; got != want {
			t.Errorf("call %d opened in place %d", got, want)
		}
	}
}

func TestAPayeeWaitsForNoTurnAmongAllRegions(t *testing.T) {
	now, pace := time.Unix(1e9, 0), newSigningPace(Config{BitsPerSecond: 2_000_000})
	for peer := range 199 {
		if wait := pace.book(now); wait > longestTurn+time.Second {
			t.Fatalf("peer %d waits %v for its checkpoint", peer, wait)
		}
	}
}

func TestAStatementThatNothingAwaitsComesOnlyWithinItsShare(t *testing.T) {
	t.Parallel()
	home := archipelago(t, 1, 40, Config{BitsPerSecond: 128_000})[0]
	home.export(2, 1, noMemo)
	c, now := home.leader(), time.Now()
	nodetest.CatchUp(t, home.Nodes[c.node.ID()])
	afforded := 0
	for region := range charter.RegionID(38) {
		if c.affords(now, offer{region: region + 3, number: 1}, 2, false) {
			afforded++
		}
	}
	if afforded == 0 || afforded == 38 || !c.affords(now, offer{region: 2, number: 1}, 3, false) {
		t.Errorf("%d of 38 were asked for at once, or not the one that would acknowledge an export to a region out of reach", afforded)
	}
}

// The fourth region is no neighbour of the first, and nobody else can pass the first's statement on.
func TestAPeerThatIsNoNeighbourIsAcknowledgedByItsLineAlone(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 4, 4, Config{standing: 1})
	home, near, far := islands[0], islands[1], islands[3]
	window(true, home, near)
	nodetest.Eventually(t, "a standing link", func(context.Context) bool { return home.leader().Status().Peers[0].Connected })
	window(true, home, far)
	far.export(home.ID, 5, noMemo)
	far.awaitSettled()
	far.await("the acknowledgement", func(view *store.View) bool {
		return len(view.Unsettled(certificate.Stream{Source: far.ID, Destination: home.ID, Kind: certificate.Exports})) == 0
	})
	far.await("what the line says", func(view *store.View) bool {
		said := view.SaidBy(home.ID)
		return said != nil && said.Imported.Count == 5
	})
	if taken := far.taken(); taken.Skipped() > 0 {
		t.Errorf("the far region took %+v", taken)
	}
}

func TestALargeNetworkAsksForARelayOnlyOnceCargoWaits(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 2, 4, Config{standing: 2, RelayAfter: 200 * time.Millisecond})
	home, relay := islands[0], islands[1]
	const dark = 3
	home.setPaused(false)
	relay.setPaused(false)
	nodetest.Eventually(t, "the way to close, and no relay to be wanted", func(context.Context) bool {
		c := home.leader()
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.routes.connected[relay.ID] && c.routes.closed(time.Now(), dark) && !c.mayNeedRelay(dark)
	})
	home.export(dark, 1, noMemo)
	nodetest.Eventually(t, "the relay to hold it", func(context.Context) bool { return relay.leader().spool.HasFrom(home.ID) })
}
