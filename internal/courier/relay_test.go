package courier

import (
	"context"
	"slices"
	"testing"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// awaitHeld waits until the island's leader holds a record for another region.
func (i *island) awaitHeld(stream certificate.Stream, index uint64) {
	i.t.Helper()
	nodetest.Eventually(i.t, "the relay to hold "+stream.String(), func(context.Context) bool {
		held := cargo.Spans{}
		held.Add(i.leader().spool.Spans()...)
		return held.Covers(cargo.Span{Stream: stream, Records: certificate.Interval{First: index, End: index + 1}})
	})
}

func TestRegionsWhoseWindowsNeverOverlapSettleThroughARelay(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 3, 3, Config{RelayAfter: 200 * time.Millisecond})
	west, middle, east := islands[0], islands[1], islands[2]
	west.export(east.ID, 100, noMemo)
	west.Do(1, order.Cancel{Destination: east.ID, Index: 99}, west.Member(1))
	first := func(count uint64, kind certificate.Kind) cargo.Span {
		return cargo.Span{Stream: certificate.Stream{Source: west.ID, Destination: east.ID, Kind: kind}, Records: certificate.Interval{End: count}}
	}
	exports, cancel := first(100, certificate.Exports), first(1, certificate.Controls)

	window(true, west, middle)
	middle.awaitHeld(certificate.Stream{Source: west.ID, Destination: east.ID, Kind: certificate.Exports}, 99)
	window(false, west, middle)

	// The cargo is on a node that no longer has the terminal.
	holder := middle.leader()
	nodetest.Eventually(t, "another leader", func(ctx context.Context) bool {
		middle.Nodes[holder.node.ID()].HandOver(ctx)
		return middle.leader() != holder && holder.spool.Bytes() == 0
	})

	window(true, middle, east)
	east.awaitBalance(purse + 99)
	outcomes := certificate.Stream{Source: east.ID, Destination: west.ID, Kind: certificate.Controls}
	east.await("the outcomes", func(view *store.View) bool { middle.awaitHeld(outcomes, view.Size(outcomes)-1); return true })
	// Receipts are lost with a call or a leader. Only a statement lets the relay refuse that cargo for good.
	middle.await("east's word that it has all", func(view *store.View) bool {
		for notice := range view.NoticesOf(ledger.Statement, east.ID) {
			note, _ := certificate.ReopenNotice(notice.Raw)
			has := cargo.Spans{}
			has.Add(cargo.Acknowledged(note.(*certificate.Statement))...)
			if has.Covers(exports) && has.Covers(cancel) {
				return true
			}
		}
		return false
	})
	window(false, middle, east)

	window(true, west, middle)
	west.awaitSettled()
	west.awaitBalance(purse - 99)
	west.await("east's statement", func(view *store.View) bool {
		return len(slices.Collect(view.NoticesOf(ledger.Statement, east.ID))) > 0
	})
	nodetest.Eventually(t, "an empty hold", func(context.Context) bool { return middle.leader().Status().HeldBytes == 0 })
}

func TestWhatARelayLosesIsSentAgainOnTheSameLink(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 2, 3, Config{RelayAfter: 200 * time.Millisecond})
	west, middle := islands[0], islands[1]
	west.export(3, 1, noMemo)
	window(true, west, middle)
	only := cargo.Span{Stream: certificate.Stream{Source: west.ID, Destination: 3}, Records: certificate.Interval{End: 1}}
	middle.awaitHeld(only.Stream, 0)
	hold := middle.leader().spool
	for _, held := range hold.HeldFor(west.ID, []charter.RegionID{3}) {
		hold.Drop(held)
	}
	middle.awaitHeld(only.Stream, 0)
}

func TestARelayLetsGoAtTheDestinationsReceiptWithoutAStatement(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 2, 3, Config{RelayAfter: 200 * time.Millisecond})
	west, middle := islands[0], islands[1]
	west.export(3, 1, noMemo)
	window(true, west, middle)
	only := cargo.Span{Stream: certificate.Stream{Source: west.ID, Destination: 3}, Records: certificate.Interval{End: 1}}
	middle.awaitHeld(only.Stream, 0)

	call := &session{Courier: middle.leader(), peer: &peer{region: 3}, consignments: newConsignments(time.Now())}
	call.flows[west.ID] = new(flow)
	call.heldReceipted(spool.HeldSpan{Span: only}, cargo.Delivery{})
	if held := call.spool.Spans(); len(held) > 0 {
		t.Errorf("it still holds %v", held)
	}
}

func TestCargoFollowsAChainOfRelays(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 4, 4, Config{RelayAfter: 200 * time.Millisecond})
	for i := range 3 {
		window(true, islands[i], islands[i+1])
	}
	islands[0].export(4, 10, noMemo)
	islands[0].awaitSettled()
	islands[3].awaitBalance(purse + 10)
}

func TestARelayGivesUpAWayThatHasClosedForOneThatIsOpen(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 4, 4, Config{RelayAfter: 200 * time.Millisecond})
	west, near, far, east := islands[0], islands[1], islands[2], islands[3]
	window(true, west, east)
	window(true, west, near)
	nodetest.Eventually(t, "a way to the east through the west", func(context.Context) bool {
		relay := near.leader()
		relay.mu.Lock()
		defer relay.mu.Unlock()
		relays, guess := relay.routes.relays(time.Now(), east.ID)
		return slices.Equal(relays, []charter.RegionID{west.ID}) && !guess
	})

	window(true, near, far)
	window(true, far, east)
	window(false, west, east)
	west.export(east.ID, 10, noMemo)
	west.awaitSettled()
}

func TestRelaysAreFewAndOnlyThoseBetterPlaced(t *testing.T) {
	const hop, far = 10 * time.Minute, charter.RegionID(9)
	now := time.Unix(1e9, 0)
	routes := newRoutes(hop)
	expect := func(wantGuess bool, want ...charter.RegionID) {
		t.Helper()
		if got, guess := routes.relays(now, far); !slices.Equal(got, want) || guess != wantGuess {
			t.Errorf("relays are %v, guess %v; want %v, %v", got, guess, want, wantGuess)
		}
	}
	routes.heard(now, far, nil)
	routes.heard(now, 2, []reach{{far, 0}})
	expect(false) // It is connected.
	routes.lost(now, far)
	now = now.Add(hop / 2)
	expect(false) // It may be back in a moment.

	now = now.Add(20 * time.Hour)
	routes.heard(now, 2, []reach{{far, 20 * time.Hour}})
	routes.heard(now, 3, []reach{{far, 20 * time.Hour}})
	expect(true, 2) // Everyone lost it together.

	routes.heard(now, 4, []reach{{far, 5 * time.Hour}})
	routes.heard(now, 5, []reach{{far, time.Hour}})
	routes.heard(now, 6, []reach{{far, 3 * time.Hour}})
	expect(false, 5, 6)
	routes.heard(now, 4, []reach{{far, time.Hour - hop/2}})
	expect(false, 5, 6) // They already have copies.
	routes.lost(now, 5)
	expect(false, 4, 6) // It is a hop better placed, and more.
	routes.heard(now, 3, []reach{{far, 0}})
	expect(false, 3, 4)

	now = now.Add(hop - time.Second)
	routes.heard(now, 6, []reach{{far, 0}})
	expect(false, 3, 4) // Just short of a hop.
	now = now.Add(time.Second)
	routes.heard(now, 6, []reach{{far, 0}})
	expect(false, 6, 3)

	routes.heard(now, 5, []reach{{far, 0}})
	routes.lost(now, 6)
	routes.heard(now, 3, []reach{{far, hop / 2}})
	expect(false, 3, 5) // The second choice moves up, ahead of a fresher newcomer.
}

func TestRelayingStartsWithTheWindowOnlyForARegionThatMissedTheLast(t *testing.T) {
	const relay, regular, absent = charter.RegionID(2), charter.RegionID(3), charter.RegionID(4)
	now := time.Unix(1e9, 0)
	routes := newRoutes(10 * time.Minute)
	open := func() { routes.heard(now, relay, []reach{{regular, 0}, {absent, 0}}) }
	expect := func(destination charter.RegionID, want bool) {
		t.Helper()
		if relays, _ := routes.relays(now, destination); len(relays) > 0 != want {
			t.Errorf("the relays for region %d are %v", destination, relays)
		}
	}
	open()
	expect(absent, false) // Nothing is known yet.
	routes.heard(now, regular, nil)
	now = now.Add(routes.grace)
	expect(absent, true)
	routes.lost(now, relay)
	routes.lost(now, regular)

	now = now.Add(6 * time.Hour)
	open()
	routes.lost(now, relay) // A false start is no window.
	open()
	expect(absent, true)
	expect(regular, false)
	now = now.Add(routes.grace)
	expect(regular, true)
}

func TestAStatementIsAskedOfOnePeerAtATimeAndAlwaysOfItsAuthor(t *testing.T) {
	board, now := newBoard(), time.Unix(1e9, 0)
	board.post([]ledger.Notice{{Kind: ledger.Statement, Region: 7, Epoch: 1, Number: 5}})
	numbered := func(epoch uint32, number uint64) offer { return offer{ledger.Statement, 7, epoch, number, 0} }
	got := []interest{
		board.consider(now, numbered(1, 5), false),
		board.consider(now, numbered(0, 99), false),
		board.consider(now, numbered(1, 6), false),
		board.consider(now, numbered(1, 6), false),
		board.consider(now, numbered(1, 6), true),
		board.consider(now.Add(claimTime), numbered(1, 6), false),
	}
	if want := []interest{haveIt, haveIt, sendIt, askAgain, sendIt, sendIt}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// keepForRelay puts a parcel for another region in the spool.
func (c *Courier) keepForRelay(piece cargo.Piece) cargo.Delivery {
	return c.keepWithin(c.spool.Quota(), piece)
}

// put stores a parcel in a spool unverified.
func put(in *spool.Spool, piece cargo.Piece) bool { return in.Store(in.Quota(), piece) }

// putTogether stores parcels as one unload does, so that a follower lets go of none before the last is there.
func (c *Courier) putTogether(t *testing.T, pieces ...cargo.Piece) {
	check(t, c.intake.unloads.Acquire(t.Context(), 1))
	defer c.intake.unloads.Release(1)
	for _, piece := range pieces {
		put(c.spool, piece)
	}
}
