package node

import (
	"context"
	"sync/atomic"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/limit/budget"
	"kestrelsound.coop/islandline/internal/node/datadir"
)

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
	disk := n.config.FreeSpace()
	own := disk.Level()
	n.rooms.own.Store(uint32(own))
	// A compaction needs room before it gives any back, and a full region writes too little to need one.
	n.Store.AllowCompactions(own < consensus.Exhausted)
	n.runner.SetDiskHealth(consensus.DiskHealth{Room: own, SpareBytes: disk.SpareBytes(), Damaged: n.Store.Damage() != nil})

	status := n.runner.Status()
	// Otherwise the last reading stands, since orders that wait for a quorum are judged the moment that it is back.
	if status.RoomKnown {
		n.Budgets.SetRoom(budget.Room{Low: status.Room >= consensus.Low, SpareBytes: status.SpareBytes})
	}
	before := consensus.Room(n.rooms.region.Swap(uint32(status.Room)))
	if (before >= consensus.Full) != (status.Room >= consensus.Full) {
		n.log.Warn("the region's disks have crossed the floor", "takes_new_orders", status.Room < consensus.Full)
	}
}

// noteGrowth waits until the node is ready, since catching up is not growth.
func (n *Node) noteGrowth(context.Context) {
	if n.runner.Status().Ready {
		n.growth.Record(n.Store.DiskUsage())
	}
}

func (n *Node) disk(logBytes int64) datadir.Space {
	space := n.config.FreeSpace()
	storeBytes := n.Store.DiskUsage()
	space.Used = storeBytes + uint64(logBytes)
	space.DaysLeft = n.growth.DaysLeft(space, storeBytes)
	return space
}

// warningDays is how long a disk may take to arrive by boat.
const warningDays = 30

func (n *Node) diskAlarms(disk datadir.Space, raise func(code, format string, args ...any)) {
	switch region := n.regionRoom(); {
	case region >= consensus.Full:
		raise("disk_full", "fewer than three nodes have room on their disks, so members' new orders must wait")
	case region == consensus.Low:
		raise("disk_filling", "fewer than three nodes have room to spare on their disks, so imports must wait")
	}
	switch own := disk.Level(); {
	case own >= consensus.Full:
		raise("disk_full", "%d MiB of disk is free, and the floor is %d MiB", disk.Free>>20, disk.Floor>>20)
	case own == consensus.Low:
		raise("disk_filling", "%d MiB of disk is free, and the floor is %d MiB", disk.Free>>20, disk.Floor>>20)
	case disk.DaysLeft > 0 && disk.DaysLeft < warningDays:
		raise("disk_filling", "at the recent rate the disk will be full in %.1f days", disk.DaysLeft)
	}
	if disk.Level() == consensus.Exhausted && n.runner.Need().Index > 0 {
		raise("disk_full", "catching up needs more room for a copy of the ledger, and will go on when there is")
	}
	lacked, _ := n.Store.LackedVolumes() // A store that has stopped raises an alarm.
	if len(lacked) > 0 && disk.LevelWithSlack() != consensus.Ample {
		raise("disk_filling", "this node has no room to spare for the %d volumes that it lacks: give it a larger disk, or the \"archive\" setting", len(lacked))
	}
	if rotten := n.Store.CorruptFiles(); len(rotten) > 0 {
		raise("store_damaged", "%s has rotted, and is mended as soon as a node in reach has a sound copy of the bad part", rotten[0].Name)
	}
	if damage := n.Store.Damage(); damage != nil {
		raise("store_damaged", "the store is mended as soon as the nodes in reach can read the bad part, and kept until it is safe to fetch another: %v", damage.Err)
	}
}
