package courier

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/courier/spool/spooltest"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

// voyage takes all that one island's leader would load to any node of another.
func voyage(from, to *island) {
	var drive bytes.Buffer
	if from.leader().Load(nodetest.Patience(from.t), &drive, cargo.Wanted{}) == nil {
		_, _ = to.couriers[to.Any().ID()].Unload(nodetest.Patience(to.t), &drive) // The next voyage makes up for a failure.
	}
}

// The far region has no link to the harbour either, so it must be told the way.
func TestAnIslandWhoseBoatCallsAtOnePortTradesWithAll(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 4, 4, Config{RelayAfter: 200 * time.Millisecond})
	far, middle, harbour, isle := islands[0], islands[1], islands[2], islands[3]
	window(true, far, middle)
	window(true, middle, harbour)
	isle.export(far.ID, 10, noMemo)
	far.export(isle.ID, 3, noMemo)
	nodetest.Eventually(t, "both to settle", func(context.Context) bool {
		voyage(isle, harbour)
		voyage(harbour, isle)
		return !slices.ContainsFunc(islands, func(i *island) bool {
			manifest, err := i.leader().Manifest(nodetest.Patience(t))
			return err != nil || len(manifest.Unsettled) > 0
		})
	})
	far.awaitBalance(purse + 10 - 3)
	isle.awaitBalance(purse - 10 + 3)
}

func TestEveryNodeOfAHarbourRemembersTheBoatThroughARestart(t *testing.T) {
	harbour, isle := pair(t)
	isle.export(harbour.ID, 1, noMemo)
	knows := func(c *Courier) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return slices.ContainsFunc(c.routes.reach(time.Now(), c.node.Charter()), func(r reach) bool { return r.region == isle.ID })
	}
	if knows(harbour.leader()) {
		t.Fatal("it claims a way before any boat has come")
	}
	harbour.reopenCouriers(patient)
	mustTakeAll(t, harbour.couriers[1], framesOf(isle.load()), 1)
	for _, c := range harbour.couriers {
		nodetest.Eventually(t, "each node to hear", func(context.Context) bool { return knows(c) })
	}
	harbour.reopenCouriers(func(n Node) Node { return n })
	for id, c := range harbour.couriers {
		if !knows(c) {
			t.Errorf("node %d has forgotten", id)
		}
	}
}

// The peer is switched off between its windows, so it never knows the way.
func TestABoatThatCameOnceKeepsNoCargoFromARelay(t *testing.T) {
	const hop, relay, far = 10 * time.Minute, 2, 9
	for _, age := range []time.Duration{time.Minute, 1000 * time.Hour, -1000 * time.Hour} {
		now, routes := time.Unix(1e9, 0), newRoutes(hop)
		routes.boatCame(now.Add(-age), far)
		routes.heard(now, relay, nil)
		if got, relays := routes.roleOf(now.Add(routes.grace), relay, far); !relays || got != (role{sample: true}) {
			t.Errorf("with a boat %v ago, the peer's role is %+v (%t)", age, got, relays)
		}
	}
}

// No receipt comes back from a drive, so the harbour must see this for itself.
func TestAHoldForgetsAParcelOnceNoNodeIsLeftToOpenIt(t *testing.T) {
	network := chartertest.New("replaced", 3)
	hold, err := spool.Open(vfs.NewMem(), "hold", 1<<20)
	check(t, err)
	piece := spooltest.Parcel(t, network, 1, certificate.Exports, 0)
	amended := network.Charter
	for place := range charter.RegionSize {
		if hold.NoteCharter(amended); place > 0 && len(hold.Spans()) != 1 || hold.Keep(amended, 2, piece).Relayed != 1 {
			t.Fatalf("it gave up with %d nodes replaced", place)
		}
		amended = withNodeReplaced(t, network, amended, 3, place)
	}
	hold.NoteCharter(amended)
	if again := hold.Keep(amended, 2, piece); again.Unopened != 1 || len(hold.HeldFor(1, []charter.RegionID{3})) > 0 {
		t.Errorf("its source is told that it is held (%+v)", again)
	}
}
