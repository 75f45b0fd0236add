package consensus

import (
	"encoding/binary"

	"kestrelsound.coop/islandline/internal/wire"
)

// A region's disks fill together, since all hold the same history. Each node tells
// the others how much room it has, so that the region can take less before any
// disk refuses a write. None of this bears on safety.

// Room says how full a disk is. Where the lines lie is up to the caller.
type Room uint8

const (
	Ample Room = iota
	// Low leaves no room for what can as well wait elsewhere.
	Low
	// Full leaves only the room that is kept for emergencies.
	Full
	// Exhausted leaves about enough to restart. Such a node takes no entries
	// while the others can do without it.
	Exhausted
)

// DiskHealth is what a node knows of its own disk.
type DiskHealth struct {
	Room Room
	// SpareBytes may be written before it is Full. Zero means that it is not known.
	SpareBytes uint64
	// Damaged means that the Machine works, but some of it cannot be read.
	Damaged bool
}

// A diskReport is what every message says of its sender's storage, and of what keeps it from leading.
type diskReport struct {
	// missingTail is set on a node whose vote may count as Lost: see corruption.go.
	missingTail bool
	// stalled is set on a node that takes no entries for now, whatever its room.
	stalled    bool
	spareBytes uint64
	room       Room
	penalty    Penalty
}

func (d diskReport) append(data []byte) []byte {
	data = wire.AppendBool(data, d.missingTail)
	data = wire.AppendBool(data, d.stalled)
	data = binary.AppendUvarint(data, d.spareBytes)
	return append(data, byte(d.room), byte(d.penalty))
}

func readDiskReport(r *wire.Reader) diskReport {
	return diskReport{missingTail: r.Bool(), stalled: r.Bool(), spareBytes: r.Uvarint(), room: Room(r.Byte()), penalty: Penalty(r.Byte())}
}

// SetDiskHealth takes the latest news of this node's disk.
func (c *Core) SetDiskHealth(health DiskHealth) {
	c.damaged = health.Damaged
	c.self.spareBytes = health.SpareBytes // The next report is soon enough.
	if health.Room != c.self.room {
		c.self.room = health.Room
		c.report()
	}
}

// room returns the most room that a quorum has. With no quorum in touch nothing
// can be written anyway, and the disks are not to blame.
func (c *Core) room() Room {
	for room := Ample; room <= Exhausted; room++ {
		if c.hasQuorumWith(room) {
			return room
		}
	}
	return Ample
}

// spareBytes returns the most that each disk of a quorum has, or zero if that is not known.
func (c *Core) spareBytes() (most uint64) {
	for _, candidate := range c.peers {
		bytes := candidate.spareBytes
		if bytes > most && c.hasQuorumOfDisks(func(p *peer) bool { return p.spareBytes == 0 || p.spareBytes >= bytes }) {
			most = bytes
		}
	}
	return most
}

func (c *Core) hasQuorumWith(least Room) bool {
	return c.hasQuorumOfDisks(func(p *peer) bool { return p.room <= least })
}

// hasQuorumOfDisks counts only the nodes that can put their room to use.
func (c *Core) hasQuorumOfDisks(roomy func(*peer) bool) bool {
	return c.isQuorum(func(p *peer) Trust {
		if !roomy(p) || p.stalled {
			return unheard
		}
		if c.now <= presentTicks {
			return Clean // A node that has just started may not have heard from it yet.
		}
		return c.trustIfPresent(p)
	})
}

// tickRoom decides whether this node saves its last room, which one that has just
// started does until it has heard from the others.
func (c *Core) tickRoom() {
	c.self.stalled = c.needsSnapshot() || c.heldBack() || c.writingFor(hungTicks)
	c.savingRoom = c.self.room == Exhausted && (c.now <= presentTicks || c.hasQuorumWith(Full))
}
