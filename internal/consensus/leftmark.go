package consensus

import (
	"errors"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A node that starts away from its mark leaves behind one that still proves a copy of its disk.
// Once three others have welcomed the new run, every majority knows that mark to be stale: see runs.go.
// On a vouch the node would go on with only two, so the operator must first erase the mark, and say so.
// The log records where the mark is kept, since a node that has lost sight of it could not otherwise know of one.

// These are the values of raftlog.State.MarkPlace.
const (
	markNowhere = iota
	markInMemory
	markOnDevice
	markLeftBehind
	// markPlaces times the machine's number is added to markInMemory, since each machine has its own memory.
	markPlaces
)

// machineNumber includes the name, since a container often has no id, and a clone has its original's.
// To take one machine for two costs only the operator's word that the mark is erased.
func machineNumber(files vfs.FS) uint64 {
	id, _ := readFile(files, "/etc/machine-id")
	name, _ := readFile(files, "/etc/hostname")
	return uint64(crc32.ChecksumIEEE(append(id, name...)))
}

// ErrMarkLeft refuses to vouch for a disk whose earlier mark may still exist.
var ErrMarkLeft = errors.New("this node has started without the mark that it kept before, and that mark would still pass an old copy of its disk: " +
	"start it with the mark, or erase the mark and say so")

func (f *markFile) place() uint64 {
	switch {
	case f == nil:
		return markNowhere
	case f.synced:
		return markOnDevice
	}
	return markInMemory + markPlaces*f.machine
}

// hasLeftItsMark is due before this boot's first write. A mark that is gone from this machine's memory has
// died with the power, but a device that lacks one may not be the same device.
func (d *Disk) hasLeftItsMark(found mark) bool {
	was := d.log.State().MarkPlace
	newest, previous := d.log.Stamps()
	switch {
	case was == markNowhere || d.standing == Clean:
		return false
	case was != d.marks.place():
		return true
	}
	return was == markOnDevice && found.Stamp != newest && found.Stamp != previous
}

func (d *Disk) markPlace(left bool) uint64 {
	if left {
		return markLeftBehind
	}
	return d.marks.place()
}

// MarkErased takes an operator's word that the mark which this node left behind no longer exists.
func (c *Core) MarkErased() {
	if c.markLeft {
		c.markLeft = false
		c.writer.next.needed = true
	}
}

// MarkErased is as in Core.
func (r *Runner) MarkErased() { r.step((*Core).MarkErased) }
