package courier

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

const crowdedBlocks = 16

// A crowding is a relay with a small quota, which has the statement that counts a cancel.
// The cancel and its export have been sealed by different nodes.
type crowding struct {
	t               *testing.T
	west, middle    *island
	control, export cargo.Piece
}

func newCrowding(t *testing.T) crowding {
	t.Parallel()
	islands := archipelago(t, 3, 4, Config{RelayQuota: crowdedBlocks * spool.BlockBytes})
	west, middle, east := islands[0], islands[1], islands[2]
	control, export := west.cancelAndExports(east)
	control.Parcel = sealedByAnother(t, west, east, control, export.Parcel.Signer)
	// No node takes itself for the leader, which would read the statement unasked.
	middle.reopenCouriers(func(n Node) Node { return misledNode{patient(n), func(charter.NodeID) charter.NodeID { return 0 }} })
	notices := slices.DeleteFunc(west.load(), func(piece cargo.Piece) bool { return piece.Parcel != nil })
	mustTakeAll(t, middle.couriers[1], framesOf(notices), 0)
	return crowding{t, west, middle, control, export}
}

// swollen relies on a relay's seeing only a parcel's label and its length.
func swollen(piece cargo.Piece, blocks int) cargo.Piece {
	piece.Frame = make([]byte, blocks*spool.BlockBytes)
	return piece
}

// offer gives a node some pieces in one arrival, and reports whether it then holds the cancel and the export.
func (c crowding) offer(node charter.NodeID, way way, pieces ...cargo.Piece) (control, export bool) {
	relay := c.middle.couriers[node]
	check(c.t, relay.node.CatchUp(nodetest.Patience(c.t)))
	arrival := relay.newArrival(nodetest.Patience(c.t), way)
	for _, piece := range pieces {
		arrival.take(piece, func(cargo.Delivery) {})
	}
	check(c.t, arrival.finish())
	holds := func(piece cargo.Piece) bool {
		want := spool.HeldSpan{Span: piece.Parcel.Span, Sealer: spool.SealerOf(piece.Parcel)}
		return relay.spool.Has(want.Stream, func(held spool.HeldSpan) bool { return held == want })
	}
	return holds(c.control), holds(c.export)
}

// labelled returns a parcel of the source's, as one of its keys can label it.
func (c crowding) labelled(by charter.NodeID, to charter.RegionID, kind certificate.Kind, index uint64) cargo.Piece {
	source := certificatetest.NewSource(c.west.Network, c.west.ID, to, kind)
	for range index + 1 {
		if kind == certificate.Exports {
			source.Export(certificate.Export{Payer: 1, Payee: 1, Amount: 1})
		} else {
			source.Control(certificate.TopUpDecline{})
		}
	}
	frame, err := cargo.Seal(c.west.Network.Charter, by, c.west.Configs[by].Keys, source.Slice(index, index+1))
	check(c.t, err)
	piece, err := cargo.Parse(frame)
	check(c.t, err)
	return piece
}

// thirdKey has sealed neither the cancel nor the export.
func (c crowding) thirdKey() charter.NodeID { return c.control.Parcel.Signer%5 + 1 }

func TestARelayKeepsNoExportWhoseCancelUnderAnotherKeyIsOverTheQuota(t *testing.T) {
	c := newCrowding(t)
	for node, way := range map[charter.NodeID]way{2: byDrive, 3: byLink, 4: bySibling} {
		if control, export := c.offer(node, way, swollen(c.control, crowdedBlocks+1), c.export); control || export {
			t.Errorf("by way %d, the cancel is held: %v, and the export: %v", way, control, export)
		}
		if control, export := c.offer(node, way, c.control, c.export); !control || !export {
			t.Errorf("by way %d and with room, the cancel is held: %v, and the export: %v", way, control, export)
		}
	}
}

// The export is in flight behind the control, so its caller has yet to learn of the refusal.
func TestALinksExportWaitsAtARelayForItsOwnKeysControlThatFoundNoRoom(t *testing.T) {
	c := newCrowding(t)
	uncounted := c.labelled(c.export.Parcel.Signer, c.export.Parcel.Stream.Destination, certificate.Controls, 1)
	if _, export := c.offer(2, byLink, swollen(uncounted, crowdedBlocks+1), c.export); export {
		t.Error("the export is held without the control before it")
	}
	if _, export := c.offer(3, byLink, swollen(uncounted, crowdedBlocks+1), c.export, uncounted, c.export); !export {
		t.Error("the export is still turned away once the control is held")
	}
}

func TestAnExportDoesNotDisplaceItsCancelUnderAnotherKey(t *testing.T) {
	c := newCrowding(t)
	if control, export := c.offer(2, byDrive, swollen(c.control, crowdedBlocks), c.export); !control || export {
		t.Errorf("the cancel is held: %v, and the export: %v", control, export)
	}
}

func TestACancelThatIsDisplacedTakesAnotherKeysExportWithIt(t *testing.T) {
	c := newCrowding(t)
	if control, export := c.offer(2, byDrive, swollen(c.control, 12), c.export); !control || !export {
		t.Fatalf("with room, the cancel is held: %v, and the export: %v", control, export)
	}
	elsewhere := swollen(c.labelled(c.thirdKey(), 4, certificate.Exports, 0), 6)
	if control, export := c.offer(2, byDrive, elsewhere); control || export {
		t.Errorf("the cancel is held: %v, and the export: %v", control, export)
	}
}

func TestOneKeysJunkOverTheQuotaHoldsBackNoExportWhoseControlIsHeld(t *testing.T) {
	c := newCrowding(t)
	destination := c.export.Parcel.Stream.Destination
	counted := c.labelled(c.thirdKey(), destination, certificate.Controls, 0)
	uncounted := c.labelled(c.thirdKey(), destination, certificate.Controls, 1)
	for node, junk := range map[charter.NodeID]cargo.Piece{
		2: swollen(counted, crowdedBlocks+1), 3: swollen(counted, crowdedBlocks-1),
		4: swollen(uncounted, crowdedBlocks+1), 5: swollen(uncounted, crowdedBlocks),
	} {
		if control, export := c.offer(node, byDrive, junk, c.control, c.export); !control || !export {
			t.Errorf("beside %d bytes labelled %v, the cancel is held: %v, and the export: %v", len(junk.Frame), junk.Parcel.Records, control, export)
		}
	}
}
