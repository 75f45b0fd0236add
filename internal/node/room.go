package node

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/budget"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/order"
)

// ErrDiskFull is an ErrBusy that lasts until an operator makes room.
var ErrDiskFull = fmt.Errorf("%w: its region's disks are too full", ErrBusy)

// The floor is the free room below which a disk counts as full. It holds what may
// still be written after orders have stopped: five memtables of 64 MiB, one
// compaction of up to 25 tables of 32 MiB, and a second or two of orders. Most of
// that is soon given back, and is then there for revocations and restarts.
const (
	floorBytes      = 2 << 30
	smallFloorBytes = 256 << 20
)

// Disk is the data disk, in bytes.
type Disk struct {
	Used, Free, Floor uint64
	// DaysLeft is how long it will take to reach the floor, or zero if that is not in sight.
	DaysLeft float64
}

func (d Disk) room() consensus.Room {
	switch {
	case d.Free < d.Floor/4:
		return consensus.Exhausted
	case d.Free < d.Floor:
		return consensus.Full
	case d.Free < d.Floor*3/2:
		return consensus.Low
	}
	return consensus.Ample
}

// spareBytes is the room above the floor. It is zero only if the disk could not be measured.
func (d Disk) spareBytes() uint64 {
	if d.Floor == 0 {
		return 0
	}
	return max(d.Free, d.Floor+1) - d.Floor
}

// scratchBytes is what may be written for a moment, before the disk is exhausted.
func (d Disk) scratchBytes() uint64 {
	if d.Floor == 0 {
		return math.MaxUint64
	}
	return d.Free - min(d.Free, d.Floor/4)
}

// Room returns the free room and the floor of a node that need not be running.
func (c Config) Room() Disk { return c.measureDisk() }

// measureDisk leaves Used out. A disk that cannot be measured has no floor.
func (c Config) measureDisk() Disk {
	measure := c.DiskUsage
	if measure == nil {
		measure = vfs.Default.GetDiskUsage
	}
	usage, err := measure(c.DataDir)
	if err != nil {
		return Disk{}
	}
	floor := uint64(floorBytes)
	if c.Small {
		floor = smallFloorBytes
	}
	return Disk{Free: usage.AvailBytes, Floor: cmp.Or(c.FloorBytes, min(floor, usage.TotalBytes/4))}
}

// rooms holds the last reading, so that no payment waits for a measurement.
type rooms struct {
	own, region atomic.Uint32 // each a consensus.Room
}

func (n *Node) ownRoom() consensus.Room    { return consensus.Room(n.rooms.own.Load()) }
func (n *Node) regionRoom() consensus.Room { return consensus.Room(n.rooms.region.Load()) }

// HasSpareRoom reports whether this node's disk can take other regions' cargo.
func (n *Node) HasSpareRoom() bool { return n.ownRoom() == consensus.Ample }

// checkRoom measures the disk, tells the region, and learns how the region stands.
func (n *Node) checkRoom(context.Context) {
	disk := n.config.measureDisk()
	own := disk.room()
	n.rooms.own.Store(uint32(own))
	// A compaction needs room before it gives any back, and a full region writes too little to need one.
	n.Store.AllowCompactions(own < consensus.Exhausted)
	n.runner.SetDiskHealth(consensus.DiskHealth{Room: own, SpareBytes: disk.spareBytes(), Damaged: n.Store.Damage() != nil})

	status := n.runner.Status()
	for _, m := range n.meters() {
		m.SetRoom(budget.Room{Low: status.Room >= consensus.Low, SpareBytes: status.SpareBytes})
	}
	before := consensus.Room(n.rooms.region.Swap(uint32(status.Room)))
	if (before >= consensus.Full) != (status.Room >= consensus.Full) {
		n.log.Warn("the region's disks have crossed the floor", "takes_new_orders", status.Room < consensus.Full)
	}
}

// turnAwayIfFull answers, without the log, the orders that a full region has no
// room for. A retry gets its receipt, and a new order is told to wait.
func (n *Node) turnAwayIfFull(ctx context.Context, orders []*order.Signed, answers []Answer) {
	if n.regionRoom() < consensus.Full || !slices.ContainsFunc(orders, canWaitForRoom) {
		return
	}
	behind := n.CatchUp(ctx)
	for i, signed := range orders {
		if answers[i].Err != nil || answers[i].Replayed || !canWaitForRoom(signed) {
			continue
		}
		answers[i] = n.vetInTurn(ctx, signed, ticket{})
		if answers[i].Err == nil && !answers[i].Replayed {
			answers[i].Err = cmp.Or(behind, ErrDiskFull)
			n.counts.busy.Add(1)
		}
	}
}

// canWaitForRoom is false for the orders that stop a thief, and those of officers and trustees.
func canWaitForRoom(signed *order.Signed) bool {
	switch signed.Body.(type) {
	case order.RevokeKey, order.EndStanding:
		return false
	case order.Enrol:
		return true
	}
	return signed.Account != charter.Treasury
}

// hasRoomFor lets control records in for longer than exports, which their source
// keeps safe meanwhile. Revocations of purses' keys travel among them.
func (n *Node) hasRoomFor(part Part) bool {
	if part.exports {
		return n.regionRoom() == consensus.Ample
	}
	return n.regionRoom() < consensus.Exhausted
}
