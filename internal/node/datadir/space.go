package datadir

import (
	"cmp"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/consensus"
)

// The floor is the free space below which a disk counts as full. It holds what may
// still be written after orders have stopped: five memtables of 64 MiB, one
// compaction of up to 25 tables of 32 MiB, and a second or two of orders. Most of
// that is soon given back, and is then there for revocations and restarts.
const (
	floorBytes      = 2 << 30
	smallFloorBytes = 256 << 20
)

// Space is the state of the data disk, in bytes.
type Space struct {
	Used, Free, Floor uint64
	// DaysLeft is how long it will take to reach the floor, or zero if that is not in sight.
	DaysLeft float64
}

// Level grades the free space against the floor.
func (s Space) Level() consensus.Room {
	switch {
	case s.Free < s.Floor/4:
		return consensus.Exhausted
	case s.Free < s.Floor:
		return consensus.Full
	case s.Free < s.Floor*3/2:
		return consensus.Low
	}
	return consensus.Ample
}

// Less is the space once so many bytes have been written.
func (s Space) Less(bytes int64) Space {
	s.Free -= min(s.Free, uint64(bytes))
	return s
}

// LevelWithSlack is Level with a quarter of the floor written, which by default is four volumes.
func (s Space) LevelWithSlack() consensus.Room { return s.Less(int64(s.Floor / 4)).Level() }

// TakesHistory reports whether an old volume of some size would leave a quarter of the floor for members' orders.
func (s Space) TakesHistory(bytes int64) bool { return s.Less(bytes).Free >= s.Floor*5/4 }

// SpareBytes is the space above the floor. It is zero only if the disk could not be measured.
func (s Space) SpareBytes() uint64 {
	if s.Floor == 0 {
		return 0
	}
	return max(s.Free, s.Floor+1) - s.Floor
}

// ScratchBytes is what may be written for a moment, before the disk is exhausted.
func (s Space) ScratchBytes() uint64 {
	if s.Floor == 0 {
		return math.MaxUint64
	}
	return s.Free - min(s.Free, s.Floor/4)
}

// SpaceConfig says how a disk is measured, and where its floor lies.
type SpaceConfig struct {
	// Usage, if set, measures the disk in place of the system.
	Usage func(dir string) (vfs.DiskUsage, error)
	// FloorBytes, if set, replaces the default floor.
	FloorBytes uint64
	// Small lowers the default, for many nodes on one machine.
	Small bool
}

// Measure leaves Used out. A disk that cannot be measured has no floor.
func (c SpaceConfig) Measure(dir string) Space {
	measure := c.Usage
	if measure == nil {
		measure = vfs.Default.GetDiskUsage
	}
	usage, err := measure(dir)
	if err != nil {
		return Space{}
	}
	floor := uint64(floorBytes)
	if c.Small {
		floor = smallFloorBytes
	}
	return Space{Free: usage.AvailBytes, Floor: cmp.Or(c.FloorBytes, min(floor, usage.TotalBytes/4))}
}
