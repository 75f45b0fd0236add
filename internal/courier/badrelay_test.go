package courier

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/store"
)

func TestCargoForADarkRegionMakesRoomForOneWithinReach(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 3, 4, Config{RelayAfter: 200 * time.Millisecond, RelayQuota: 8 * spool.BlockBytes})
	west, middle, east := islands[0], islands[1], islands[2]
	window(true, west, middle)
	window(true, middle, east)
	for index := range uint64(7) { // Each lone payment is charged a whole block.
		west.export(4, 1, noMemo)
		middle.awaitHeld(certificate.Stream{Source: west.ID, Destination: 4, Kind: certificate.Exports}, index)
	}
	west.export(east.ID, 1, noMemo)
	east.awaitBalance(purse + 1)
}

func TestASiblingsCopyTakesThePlaceOfNoExportAtARelay(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 3, 3, Config{RelayAfter: 200 * time.Millisecond, RelayQuota: 8 * spool.BlockBytes})
	west, middle, east := islands[0], islands[1], islands[2]
	window(true, west, middle)
	stream := certificate.Stream{Source: west.ID, Destination: east.ID, Kind: certificate.Exports}
	west.export(east.ID, 1, noMemo)
	nodetest.Eventually(t, "a sibling's copy of the overdue export", func(context.Context) bool {
		return len(middle.leader().spool.Oldest(stream)) > 1
	})
	for index := uint64(1); index < 7; index++ {
		west.export(east.ID, 1, noMemo)
		middle.awaitHeld(stream, index)
	}

	window(false, west, middle)
	window(true, middle, east)
	east.awaitBalance(purse + 7)
	window(true, west, middle)
	west.awaitSettled()
}

// A relay is asked what it holds every three hops, and this one takes far longer to answer.
func TestARelayThatIsSlowToAnswerIsStillGivenCargo(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 2, 3, Config{RelayAfter: 50 * time.Millisecond})
	west, middle := islands[0], islands[1]
	middle.setPaused(false, west.ID)
	for _, c := range middle.couriers {
		c.mu.Lock()
		c.peers[west.ID].hellos = rate.NewLimiter(rate.Every(time.Second), 1)
		c.mu.Unlock()
	}
	west.setPaused(false, middle.ID)
	for index := range uint64(3) { // The first two could also go in a sibling's copies.
		west.export(3, 1, noMemo)
		middle.awaitHeld(certificate.Stream{Source: west.ID, Destination: 3, Kind: certificate.Exports}, index)
	}
}

// A fenced node skips slices for as long as it is told to.
type fenced struct {
	Node
	up *atomic.Bool
}

func (n fenced) Import(ctx context.Context, slice []byte) (ledger.Counts, error) {
	if n.up.Load() {
		return ledger.Counts{}, ledger.ErrFenced
	}
	return n.Node.Import(ctx, slice)
}

// A fence comes down with no amendment, so no call ends. The source has gone out of reach.
func TestARelayOffersASkippedParcelAgainOnTheSameLink(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 3, 3, Config{RelayAfter: 200 * time.Millisecond})
	west, middle, east := islands[0], islands[1], islands[2]
	var fence atomic.Bool
	fence.Store(true)
	east.reopenCouriers(func(n Node) Node { return fenced{n, &fence} })
	window(true, west, middle)
	window(true, middle, east)
	west.export(east.ID, 1, noMemo)
	nodetest.Eventually(t, "the east to skip it", func(context.Context) bool { return east.taken().Halted > 0 })
	window(false, west, middle)
	fence.Store(false)
	east.awaitBalance(purse + 1)
}

// An openlyFenced node also tells its courier of the fence.
type openlyFenced struct{ fenced }

func (n openlyFenced) Fenced() bool { return n.up.Load() }

func TestLiftingAFenceEndsTheRestOfThePeersCargo(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 2, 2, Config{firstRest: time.Hour})
	home, away := islands[0], islands[1]
	var fence atomic.Bool
	fence.Store(true)
	away.reopenCouriers(func(n Node) Node { return openlyFenced{fenced{n, &fence}} })
	window(true, home, away)
	home.export(away.ID, 1, noMemo)
	nodetest.Eventually(t, "it to be skipped", func(context.Context) bool { return away.taken().Halted > 0 })
	fence.Store(false)
	away.awaitBalance(purse + 1)
}

// The way from west to east is by near and far. A fifth region always has a fresher one to offer.
func TestARelayThatSwallowsCargoIsGoneRound(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 5, 5, Config{RelayAfter: 300 * time.Millisecond})
	west, near, far, east, liar := islands[0], islands[1], islands[2], islands[3], islands[4]
	claim := func(i *island, reached time.Time) {
		for _, c := range i.couriers {
			c.mu.Lock()
			c.routes.lastLink[east.ID] = reached
			c.mu.Unlock()
		}
	}
	claim(liar, time.Now().Add(time.Hour))
	claim(far, time.Now().Add(-time.Hour))
	stream := certificate.Stream{Source: west.ID, Destination: east.ID, Kind: certificate.Exports}
	window(true, near, liar)
	window(true, west, near)
	west.export(east.ID, 10, noMemo)
	liar.awaitHeld(stream, 9)

	window(true, near, far)
	far.awaitHeld(stream, 9)
	window(true, far, east)
	east.awaitBalance(purse + 10)
	west.awaitSettled()
}

// One node of region 3 leaves parcels for region 2 that nobody can open, labelled as control.
func TestJunkAtARelayDoesNotHoldUpTheRelaysOwnExports(t *testing.T) {
	t.Parallel()
	const junk = 1000
	islands := archipelago(t, 2, 3, Config{})
	home, away, network := islands[0], islands[1], islands[0].Network
	askew := *network.Charter
	askew.Regions = slices.Clone(askew.Regions)
	askew.Regions[1].Nodes = askew.Regions[2].Nodes
	source := certificatetest.NewSource(network, 3, away.ID, certificate.Controls)
	for index := range uint64(junk) {
		source.Control(certificate.TopUpDecline{})
		unsigned := certificate.SignedCheckpoint{Checkpoint: certificate.Checkpoint{Stream: source.Stream, Head: source.Head()}}
		frame, err := cargo.Seal(&askew, 1, network.Regions[3].Nodes[1], source.SliceUnder(unsigned, index, index+1))
		check(t, err)
		piece, err := cargo.Parse(frame)
		check(t, err)
		if kept := home.leader().keepForRelay(piece); kept.Relayed != 1 {
			t.Fatalf("the relay says %+v", kept)
		}
	}

	window(true, home, away)
	nodetest.Eventually(t, "the junk to flow", func(context.Context) bool { return away.taken().Unopened > 0 })
	home.export(away.ID, 1, noMemo)
	away.awaitBalance(purse + 1)
	if ahead := away.taken().Unopened; ahead > junk/20 {
		t.Errorf("%d worthless parcels went first", ahead)
	}
}

// The middle meets the west each morning and the east each evening, and forgets all at night.
func TestABacklogCrossesARelayThatIsSwitchedOffBetweenItsWindows(t *testing.T) {
	t.Parallel()
	const backlog = sampleRecords + 1
	islands := archipelago(t, 3, 3, Config{RelayAfter: 200 * time.Millisecond})
	west, middle, east := islands[0], islands[1], islands[2]
	stream := certificate.Stream{Source: west.ID, Destination: east.ID, Kind: certificate.Exports}
	west.export(east.ID, backlog, noMemo)
	for _, last := range []uint64{sampleRecords - 1, backlog - 1} {
		middle.reopenCouriers(func(n Node) Node { return n })
		window(true, west, middle)
		middle.awaitHeld(stream, last)
		window(false, west, middle)

		window(true, middle, east)
		middle.await("the east's acknowledgement", func(view *store.View) bool {
			for notice := range view.NoticesOf(ledger.Statement, east.ID) {
				note, _ := certificate.ReopenNotice(notice.Raw)
				return note.(*certificate.Statement).Pair(west.ID).ExportsReceived.Covers(certificate.Interval{End: last + 1})
			}
			return false
		})
		window(false, middle, east)
		if east.balance() == purse+backlog {
			return
		}
	}
	t.Errorf("the east has %d of %d exports", east.balance()-purse, backlog)
}

// The hub passes what it holds to its best peer, which has no room and goes on saying whom it reaches.
//
//	west ── hub ─┬─ cramped ─┬─ east
//	             └── roomy ──┘
func TestCargoGoesRoundARelayThatHasNoRoom(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 5, 5, Config{RelayAfter: 300 * time.Millisecond})
	west, hub, cramped, roomy, east := islands[0], islands[1], islands[2], islands[3], islands[4]
	var full atomic.Bool
	full.Store(true)
	cramped.reopenCouriers(func(n Node) Node { return crampedNode{n, &full} })
	for _, c := range roomy.couriers { // So the cramped one is always better placed.
		c.mu.Lock()
		c.routes.lastLink[east.ID] = time.Now().Add(-time.Hour)
		c.mu.Unlock()
	}
	window(true, cramped, east)
	window(true, hub, cramped)
	window(true, west, hub)
	west.export(east.ID, 1, noMemo)
	nodetest.Eventually(t, "the parcel to be turned away", func(context.Context) bool { return cramped.taken().OverQuota > 0 })

	window(true, hub, roomy)
	roomy.awaitHeld(certificate.Stream{Source: west.ID, Destination: east.ID, Kind: certificate.Exports}, 0)
	window(true, roomy, east)
	east.awaitBalance(purse + 1)
}
