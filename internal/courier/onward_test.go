package courier

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

// A shortNode is short of disk if it is node 2, which node 1 takes for the leader.
type shortNode struct {
	Node
	handed *atomic.Int64
}

func (n shortNode) Leader() charter.NodeID {
	if n.ID() == 1 {
		return 2
	}
	return 0
}

func (n shortNode) HasSpareRoom() bool {
	n.handed.Add(1)
	return n.ID() != 2
}

func TestALeaderThatIsShortOfDiskStillRelaysWhatItsSiblingsHold(t *testing.T) {
	t.Parallel()
	// Its share of this quota has room for one parcel of exports, or two of control.
	islands := archipelago(t, 3, 3, Config{RelayQuota: 16 * spool.BlockBytes})
	west, middle, east := islands[0], islands[1], islands[2]
	control, exports := west.cancelAndExports(east)
	var handed atomic.Int64
	middle.reopenCouriers(func(n Node) Node { return shortNode{n, &handed} })
	follower, leader := middle.couriers[1].spool, middle.couriers[2].spool
	middle.couriers[1].putTogether(t, control, exports)

	nodetest.Eventually(t, "a second offer", func(context.Context) bool { return handed.Load() >= 3 || follower.Bytes() == 0 })
	if kept, taken := follower.Spans(), leader.Spans(); len(kept) != 2 || !slices.Equal(taken, []cargo.Span{control.Parcel.Span}) {
		t.Fatalf("the follower has %v, and the leader %v", kept, taken)
	}
	leader.NoteReceipt(control.Parcel.Span)
	nodetest.Eventually(t, "the rest to be handed on", func(context.Context) bool { return follower.Bytes() == 0 })
	if taken := leader.Spans(); !slices.Equal(taken, []cargo.Span{exports.Parcel.Span}) {
		t.Errorf("the leader has %v", taken)
	}
}

// acrossARotation returns a relay, exports under their source's old keys, and the amendment and their cancel under its new ones.
func acrossARotation(t *testing.T) (relay *island, amendment, control, exports cargo.Piece) {
	t.Parallel()
	islands := archipelago(t, 3, 3, Config{})
	west, east := islands[0], islands[2]
	_, exports = west.cancelAndExports(east)
	nextKeys(west)()
	pieces := west.load()
	return islands[1], pieces[0], pieces[slices.IndexFunc(pieces, func(piece cargo.Piece) bool { return rank(piece) == rankControl })], exports
}

// This session has no line, so to send anything would panic.
func TestARelayForwardsNothingOnACallThatBeganBeforeAnAmendment(t *testing.T) {
	middle, amendment, control, exports := acrossARotation(t)
	middle.reopenCouriers(func(n Node) Node { return misledNode{patient(n), func(charter.NodeID) charter.NodeID { return 0 }} })
	stream, now := control.Parcel.Stream, time.Now()
	call := &session{Courier: middle.couriers[1], peer: newPeer(stream.Destination), consignments: newConsignments(now)}
	call.destinations[stream.Destination] = &destination{open: true, role: role{held: true}}
	mustTakeAll(t, call.Courier, slices.Concat(amendment.Frame, control.Frame, exports.Frame), 0)
	if busy, err := call.consignHeld(now, stream.Source, []charter.RegionID{stream.Destination}); busy || err != nil {
		t.Errorf("the cancel went ahead of its amendment: %v", err)
	}
}

func TestARelayKeepsNoExportWhoseCancelNeedsAMissingAmendment(t *testing.T) {
	middle, amendment, control, exports := acrossARotation(t)
	middle.reopenCouriers(func(n Node) Node { return &laggard{Node: patient(n), founding: middle.Network.Charter} })
	both := slices.Concat(control.Frame, exports.Frame)
	got, err := middle.couriers[1].Unload(nodetest.Patience(t), bytes.NewReader(both))
	if err != nil || got.Relayed > 0 || got.Early != 1 {
		t.Errorf("without the amendment, unloading gave %+v, %v", got, err)
	}

	// The amendment comes in through one node, and the cargo through another that is behind.
	mustTakeAll(t, middle.couriers[1], amendment.Frame, 0)
	mustTakeAll(t, middle.couriers[2], both, 0)
}

func TestARelayKeepsNoExportWhoseCancelIsOverTheQuotaAndNewerThanEveryStatement(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 3, 3, Config{RelayQuota: 2 * spool.BlockBytes})
	west, middle, east := islands[0], islands[1], islands[2]
	control, exports := west.cancelAndExports(east)
	// A relay sees only a parcel's label and its length.
	control.Parcel, control.Frame = sealedByAnother(t, west, east, control, exports.Parcel.Signer), make([]byte, 3*spool.BlockBytes)
	middle.reopenCouriers(patient)
	arrival := middle.couriers[1].newArrival(nodetest.Patience(t), byDrive)
	var got cargo.Delivery
	arrival.take(control, got.Add)
	arrival.take(exports, got.Add)
	check(t, arrival.finish())
	if got.OverQuota != 2 {
		t.Errorf("the export is kept without its cancel: %+v", got)
	}
}

func sealedByAnother(t *testing.T, from, to *island, piece cargo.Piece, than charter.NodeID) *cargo.Parcel {
	slice, err := piece.Parcel.Open(to.Configs[1].Keys.CargoSecrets())
	check(t, err)
	another := than%5 + 1
	frame, err := cargo.Seal(from.Network.Charter, another, from.Configs[another].Keys, slice)
	check(t, err)
	piece, err = cargo.Parse(frame)
	check(t, err)
	return piece.Parcel
}

func TestALeaderThatIsShortOfDiskTakesAParcelLargerThanItsShare(t *testing.T) {
	t.Parallel()
	islands := archipelago(t, 3, 3, Config{RelayQuota: 16 * spool.BlockBytes})
	west, middle, east := islands[0], islands[1], islands[2]
	_, exports := west.cancelAndExports(east)
	exports.Frame = make([]byte, 5*spool.BlockBytes) // A relay sees only a parcel's label and its length.
	middle.reopenCouriers(func(n Node) Node { return shortNode{n, new(atomic.Int64)} })
	got, err := middle.couriers[2].newArrival(nodetest.Patience(t), bySibling).keepBehindControl(exports)
	if err != nil || got.Relayed != 1 {
		t.Errorf("%+v, %v", got, err)
	}
}
