package links

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

var (
	stories = flag.Uint64("stories", 0, "how many seeds each test tries, in place of its own few")
	first   = flag.Uint64("first", 1, "the first seed")
	verbose = flag.Bool("couriers", false, "show the couriers' logs")
)

func tellStories(t *testing.T, usually uint64, story func(*testing.T, *rand.Rand)) {
	t.Parallel()
	if *stories > 0 {
		usually = *stories
	}
	for seed := *first; seed < *first+usually; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { story(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func TestAllCargoSettlesOnceFaultsEnd(t *testing.T) {
	tellStories(t, 32, func(t *testing.T, dice *rand.Rand) {
		w := newWorld(t, dice, 3+dice.IntN(3), charter.NewestLevel, []int64{128_000, 2_000_000}[dice.IntN(2)])
		if dice.IntN(2) == 0 { // Any tree, in place of the chain.
			for at, e := range w.edges {
				w.edges[at][0] = 1 + charter.RegionID(dice.IntN(int(e[0])))
			}
		}
		w.storm(80)
		w.settle(w.anyCalm())
	})
}

// The relay is only being tried, so it gets a sample.
func TestMoreCancelsThanASampleAllWinThroughARelay(t *testing.T) {
	tellStories(t, 1, func(t *testing.T, dice *rand.Rand) {
		w := newWorld(t, dice, 3, charter.Floor, 2_000_000)
		w.payAndCancel(w.islands[0], w.islands[2], 5*certificate.MaxRecords+1+dice.Uint64N(500))
		w.settle(w.byTurns(2 * hop))
	})
}

func TestAnExportWaitsForItsCancelThatWasLostWithoutATrace(t *testing.T) {
	tellStories(t, 2, func(t *testing.T, dice *rand.Rand) {
		w := newWorld(t, dice, 3, charter.NewestLevel, 2_000_000)
		west, east := w.islands[0], w.islands[2]
		for _, count := range []uint64{1 + dice.Uint64N(100), certificate.MaxRecords + 1} {
			w.pay(west, east, 1)
			w.payAndCancel(west, east, count)
			control := cargo.Span{Stream: west.region.Stream(east.region.ID, certificate.Controls), Records: certificate.Interval{End: funds}}
			w.unload(w.load(west, control), pick(w, w.islands[1:]...))
			w.open(2*hop, w.edges[1])
		}
		w.settle(w.anyCalm())
	})
}

func TestOneOldBoatKeepsNoCargoFromARelayThatForgetsItsRoutes(t *testing.T) {
	tellStories(t, 2, func(t *testing.T, dice *rand.Rand) {
		w := newWorld(t, dice, 3, charter.NewestLevel, 2_000_000)
		west, relay, east := w.islands[0], w.islands[1], w.islands[2]
		w.unload(w.load(west), east)
		w.unload(w.load(east), west)
		w.pay(west, east, 1+dice.Uint64N(100))
		w.settle(w.byTurns(pick(w, hop, 4*hop), relay))
	})
}

func TestCargoCrossesAChainOfRegionsThatAreAllOffBetweenWindows(t *testing.T) {
	tellStories(t, 1, func(t *testing.T, dice *rand.Rand) {
		w := newWorld(t, dice, 4+dice.IntN(2), charter.NewestLevel, 2_000_000)
		w.pay(w.islands[0], w.islands[len(w.islands)-1], 1+dice.Uint64N(100))
		w.settle(w.byTurns(hop, w.islands...))
	})
}

func TestCargoInAChainOfRelaysOutlivesEveryNodeThatCouldOpenIt(t *testing.T) {
	tellStories(t, 2, func(t *testing.T, dice *rand.Rand) {
		w := newWorld(t, dice, 4, charter.NewestLevel, 2_000_000)
		west, east := w.islands[0], w.islands[3]
		w.open(3*hop, w.edges...)
		w.open(2*hop, w.edges[:2]...)
		w.pay(west, east, 1+dice.Uint64N(100))
		time.Sleep(12 * hop) // By then a sibling has sealed it too.
		for range charter.RegionSize {
			east.replaceOldestNode()
		}
		w.settle(w.together)
	})
}

// An outcome makes room for exports that a cap holds, and their cancels are a parcel or more behind it.
func TestHeldExportsWaitForCancelsThatWereMadeJustBeforeALinkOpened(t *testing.T) {
	tellStories(t, 6, func(t *testing.T, dice *rand.Rand) {
		w := newWorld(t, dice, 2+dice.IntN(2), charter.NewestLevel, 128_000)
		west, east := w.islands[0], w.islands[len(w.islands)-1]
		east.change(func() { w.accepted(east.region.AsTrustees(order.SetCap{Source: west.region.ID, Cap: 1})) })
		w.pay(west, east, 1)
		w.unload(w.load(west), east) // It uses up the room.
		var held cargo.Span
		west.change(func() { held = w.export(west, east, certificate.MaxRecords+100) })
		w.unload(w.load(west), east)
		w.unload(w.load(east), west)
		w.open(4*hop, w.edges...)
		w.open(2*hop, w.edges[1:]...)
		w.pay(east, west, 100)
		w.unload(w.load(east), west)
		time.Sleep(2 * time.Second) // Its statement is made, and the next is not due for a while.
		west.change(func() { w.cancel(west, held) })
		w.settle(w.together)
	})
}

// A window has room for one parcel, and each source always has one waiting. A fair draw fails once in 2^39 stories.
func TestARelayThatIsOffBetweenShortWindowsStarvesNoSource(t *testing.T) {
	tellStories(t, 2, func(t *testing.T, dice *rand.Rand) {
		w := newWorld(t, dice, 4, charter.NewestLevel, 128_000)
		sources, relay, east := w.islands[:2], w.islands[2], w.islands[3]
		for round := 0; w.received(sources[0], east) == 0 || w.received(sources[1], east) == 0; round++ {
			if round == 80 {
				t.Fatalf("%d and %d payments have crossed", w.received(sources[0], east), w.received(sources[1], east))
			}
			for _, source := range sources {
				if arrived := w.received(source, east); w.balances[source]+charter.Amount(arrived) == funds {
					w.pay(source, east, 2500)
					stream := source.region.Stream(east.region.ID, certificate.Exports)
					w.unload(w.load(source, cargo.Span{Stream: stream, Records: certificate.Interval{End: arrived}}), relay)
				}
			}
			w.open(hop / 3)
			east.wipe(charter.NodeID(east.leader.Load())) // Or the parcel that was cut off would go first.
			w.open(0, w.edges[2])
			relay.restartUnderItsLeader()
			time.Sleep(8 * time.Second)
			w.open(0)
		}
		w.settle(w.together)
	})
}

// A window leaves about three seconds for cargo, and a full parcel takes over five.
func TestAParcelLongerThanEveryWindowReachesARegionThatIsOffBetweenThem(t *testing.T) {
	tellStories(t, 4, func(t *testing.T, dice *rand.Rand) {
		w := newWorld(t, dice, 4, charter.NewestLevel, 128_000)
		sources, relay, east := w.islands[:2], w.islands[2], w.islands[3]
		for _, source := range sources {
			w.pay(source, east, certificate.MaxRecords)
			w.unload(w.load(source), relay)
		}
		w.crossInShortWindows(sources, east, pick(w, w.islands[2:], w.islands[3:]))
	})
}

func TestABacklogLeavesASourceThatIsOnOnlyForShortWindows(t *testing.T) {
	tellStories(t, 1, func(t *testing.T, dice *rand.Rand) {
		w := newWorld(t, dice, 2, charter.NewestLevel, 128_000)
		w.pay(w.islands[0], w.islands[1], certificate.MaxRecords)
		w.crossInShortWindows(w.islands[:1], w.islands[1], w.islands[:1])
	})
}

// crossInShortWindows opens only the last link, until a full parcel of each source's exports has crossed it.
func (w *world) crossInShortWindows(sources []*island, east *island, sleepers []*island) {
	lacks := func(source *island) bool { return w.received(source, east) < certificate.MaxRecords }
	windows := 0
	for ; slices.ContainsFunc(sources, lacks); windows++ {
		if windows == 1000 {
			w.t.Fatalf("only %d payments have crossed", w.received(sources[0], east))
		}
		w.open(hop / 3)
		w.open(0, w.edges[len(w.edges)-1])
		for _, i := range sleepers {
			i.restart()
		}
		time.Sleep(6 * time.Second)
	}
	w.tell("that took %d windows", windows)
	w.settle(w.together)
}
