package courier

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// A crowdedNode has no room for control records while full is set.
type crowdedNode struct {
	Node
	full       *atomic.Bool
	turnedAway *atomic.Int64
}

func (n crowdedNode) Import(ctx context.Context, slice []byte) (ledger.Counts, error) {
	header, _ := certificate.Peek(slice)
	if header.Checkpoint.Stream.Kind == certificate.Controls && n.full.Load() {
		n.turnedAway.Add(1)
		return ledger.Counts{}, ingress.ErrDiskFull
	}
	return n.Node.Import(ctx, slice)
}

// Room comes back just after each try of the cancel, which is the worst time.
func TestAnExportDoesNotPassItsCancelThatFoundNoRoom(t *testing.T) {
	home, away := pair(t)
	var full atomic.Bool
	var turnedAway atomic.Int64
	full.Store(true)
	away.reopenCouriers(func(n Node) Node { return crowdedNode{n, &full, &turnedAway} })
	home.export(away.ID, 2, noMemo)
	home.Do(1, order.Cancel{Destination: away.ID, Index: 0}, home.Member(1))

	drive := framesOf(home.load())
	nodetest.Eventually(t, "the drive to be unloaded", func(ctx context.Context) bool {
		_, err := away.leader().Unload(ctx, bytes.NewReader(drive))
		return err == nil
	})
	if paid := away.balance() - purse; paid > 0 {
		t.Fatalf("the drive paid %d, though its cancel was turned away", paid)
	}
	turnedAway.Store(0)
	window(true, home, away)
	nodetest.Eventually(t, "the link to try the cancel twice", func(context.Context) bool { return turnedAway.Load() >= 2 })
	full.Store(false)
	home.awaitSettled()
	if paid := away.balance() - purse; paid != 1 {
		t.Errorf("of two exports one was cancelled before it left, and the payee was paid %d", paid)
	}
}

// A fussyNode skips control records for whatever reason is next.
type fussyNode struct {
	Node
	reasons chan error
}

func (n fussyNode) Import(ctx context.Context, slice []byte) (ledger.Counts, error) {
	if header, _ := certificate.Peek(slice); header.Checkpoint.Stream.Kind == certificate.Controls {
		return ledger.Counts{}, fmt.Errorf("%w: %w", replica.ErrBadCargo, <-n.reasons)
	}
	return ledger.Counts{Credited: 1}, nil
}

// cancelAndExports returns a parcel of each stream, with the first export cancelled.
func (i *island) cancelAndExports(to *island) (control, exports cargo.Piece) {
	i.export(to.ID, 2, noMemo)
	i.Do(1, order.Cancel{Destination: to.ID, Index: 0}, i.Member(1))
	nodetest.Eventually(i.t, "both parcels", func(context.Context) bool {
		parcels := slices.DeleteFunc(i.load(), func(piece cargo.Piece) bool { return piece.Parcel == nil })
		if len(parcels) == 2 {
			control, exports = parcels[0], parcels[1]
		}
		return len(parcels) == 2
	})
	return control, exports
}

func TestExportsWaitForControlThatAwaitsAStatementAndNotForAForgery(t *testing.T) {
	home, away := pair(t)
	home.export(away.ID, 1, noMemo)
	loaded := home.load()
	exports := loaded[len(loaded)-1] // Its label names no cancel.
	control, _ := home.cancelAndExports(away)
	reasons := make(chan error, 1)
	away.reopenCouriers(func(n Node) Node { return fussyNode{patient(n), reasons} })
	arrival := away.leader().newArrival(nodetest.Patience(t), byLink)
	for _, step := range []struct {
		reason   error
		credited uint64
	}{
		{ledger.ErrNotVouched, 0}, {ledger.ErrAwaitsStatement, 0}, {ledger.ErrFenced, 0}, {ledger.ErrRetiredKeys, 1},
	} {
		reasons <- step.reason
		var got cargo.Delivery
		arrival.take(control, func(cargo.Delivery) {})
		arrival.take(exports, func(result cargo.Delivery) { got = result })
		arrival.exports.Wait()
		if got.Credited != step.credited {
			t.Errorf("after control was skipped with %q, the exports got %+v", step.reason, got)
		}
	}
	check(t, arrival.finish())
}

// These sessions have no line, so to send anything would panic.
func TestACallerSendsNoExportsWhileTheirControlRests(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 3, 3, Config{})
	west, middle, east := islands[0], islands[1], islands[2]
	control, exports := west.cancelAndExports(east)
	now := time.Now()
	afterASkip := func(caller *Courier) *session {
		s := &session{Courier: caller, peer: newPeer(east.ID), consignments: newConsignments(now)}
		s.destinations[east.ID] = &destination{open: true, role: role{held: true}}
		s.setbacks[control.Parcel.Stream] = setback{until: now.Add(time.Hour)}
		return s
	}

	source := afterASkip(west.leader())
	own := map[certificate.Stream]certificate.Interval{
		control.Parcel.Stream: control.Parcel.Records, exports.Parcel.Stream: exports.Parcel.Records,
	}
	nodetest.Eventually(t, "a checkpoint", func(ctx context.Context) bool {
		signed, err := source.node.Certify(ctx, exports.Parcel.Stream)
		if err == nil {
			source.checkpoints[exports.Parcel.Stream] = signed[0]
		}
		return err == nil
	})
	if busy, err := source.consignOwn(now, own); busy || err != nil {
		t.Errorf("the source's exports do not wait: %v", err)
	}
	delete(own, control.Parcel.Stream)
	if source.awaitsControl(now, exports.Parcel.Stream, own) {
		t.Error("the source's exports wait for control that has settled by another way")
	}

	relay := afterASkip(middle.leader())
	relay.forwardingOf(spool.HeldSpan{Span: control.Parcel.Span, Sealer: spool.SealerOf(control.Parcel)}).setback.until = now.Add(time.Hour)
	for _, piece := range []cargo.Piece{control, exports} {
		if kept := relay.spool.Keep(relay.node.Charter(), middle.ID, piece); kept.Relayed != 1 {
			t.Fatalf("the relay did not keep a parcel: %+v", kept)
		}
	}
	if busy, err := relay.consignHeld(now, west.ID, []charter.RegionID{east.ID}); busy || err != nil {
		t.Errorf("the relay's exports do not wait: %v", err)
	}
}

// A relay's exports wait only for their own key's control, so it is the destination that holds these back.
func TestARelayedExportDoesNotPassACancelThatAnotherNodeSealed(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 3, 3, Config{RelayAfter: 200 * time.Millisecond})
	west, middle, east := islands[0], islands[1], islands[2]
	var full atomic.Bool
	var turnedAway atomic.Int64
	full.Store(true)
	east.reopenCouriers(func(n Node) Node { return crowdedNode{n, &full, &turnedAway} })

	control, exports := west.cancelAndExports(east)
	slice, err := control.Parcel.Open(east.Configs[1].Keys.CargoSecrets())
	check(t, err)
	successor := exports.Parcel.Signer%5 + 1
	frame, err := cargo.Seal(west.Network.Charter, successor, west.Configs[successor].Keys, slice)
	check(t, err)
	control, err = cargo.Parse(frame)
	check(t, err)
	middle.leader().putTogether(t, control, exports)

	window(true, middle, east)
	nodetest.Eventually(t, "the relay to try the cancel twice", func(context.Context) bool { return turnedAway.Load() >= 2 })
	full.Store(false)
	nodetest.Eventually(t, "the exports to be decided", func(context.Context) bool { return east.balance() > purse })
	if paid := east.balance() - purse; paid != 1 {
		t.Errorf("of two exports one was cancelled, and the payee was paid %d", paid)
	}
}

// A choosyNode gets on with relaying only the first parcel that it is handed, until the test ends.
type choosyNode struct {
	Node
	handed *atomic.Int64
	ended  <-chan struct{}
}

func (n choosyNode) HasSpareRoom() bool {
	if n.handed.Add(1) > 1 {
		<-n.ended
	}
	return true
}

// The new leader forwards whatever it has, as soon as it has it.
func TestARelayHandsItsNewLeaderACancelBeforeItsExport(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 3, 3, Config{})
	west, middle, east := islands[0], islands[1], islands[2]
	control, exports := west.cancelAndExports(east)
	var handed atomic.Int64
	middle.reopenCouriers(func(n Node) Node { return choosyNode{n, &handed, t.Context().Done()} })

	// Wherever the lead moves, one of these two has parcels to hand on.
	leader := middle.leader().node.ID()
	followers := []charter.NodeID{leader%5 + 1, (leader+1)%5 + 1}
	for _, id := range followers {
		middle.couriers[id].putTogether(t, control, exports)
	}
	nodetest.Eventually(t, "parcels to be handed on", func(context.Context) bool { return handed.Load() >= 2 })
	for id, relay := range middle.couriers {
		if held := relay.spool.Spans(); !slices.Contains(followers, id) && slices.Contains(held, exports.Parcel.Span) {
			t.Errorf("the leader was first handed %v", held)
		}
	}
}

// A misledNode believes whatever it is told about who leads.
type misledNode struct {
	Node
	leader func(self charter.NodeID) charter.NodeID
}

func (n misledNode) Leader() charter.NodeID { return n.leader(n.ID()) }

// The lead moves from node 2 to node 3 just when node 1 has handed over the cancel.
func TestARelayHandsACancelToEachLeaderThatItHandsItsExport(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 3, 3, Config{})
	west, middle, east := islands[0], islands[1], islands[2]
	control, exports := west.cancelAndExports(east)
	var first atomic.Pointer[spool.Spool]
	leader := func(self charter.NodeID) charter.NodeID {
		switch {
		case self != 1 || first.Load() == nil:
			return 0
		case first.Load().Bytes() == 0:
			return 2
		default:
			return 3
		}
	}
	middle.reopenCouriers(func(n Node) Node { return misledNode{n, leader} })
	follower, second := middle.couriers[1].spool, middle.couriers[3].spool
	put(follower, control)
	put(follower, exports)
	first.Store(middle.couriers[2].spool)

	nodetest.Eventually(t, "all to be handed on", func(context.Context) bool { return follower.Bytes() == 0 })
	if held := second.Spans(); len(held) != 2 {
		t.Errorf("the second leader was handed %v", held)
	}
}
