package consensus

import (
	"errors"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A node that starts away from its witness leaves behind one that still proves a copy of its disk.
// Once three others have committed the new run's rejoin entry, every majority knows that witness to be stale: see rejoin.go.
// On a vouch the node would go on with only two, so the operator must first erase the witness, and say so.
// The log records where the witness is kept, since a node that has lost sight of it could not otherwise know of one.

// These are the values of raftlog.State.WitnessPlace.
const (
	witnessNowhere = iota
	witnessInMemory
	witnessOnDevice
	witnessLeftBehind
	// witnessPlaces times the machine's number is added to witnessInMemory, since each machine has its own memory.
	witnessPlaces
)

// machineNumber includes the name, since a container often has no id, and a clone has its original's.
// To take one machine for two costs only the operator's word that the witness is erased.
func machineNumber(files vfs.FS) uint64 {
	id, _ := readFile(files, "/etc/machine-id")
	name, _ := readFile(files, "/etc/hostname")
	return uint64(crc32.ChecksumIEEE(append(id, name...)))
}

// ErrStaleWitness refuses to vouch for a disk whose earlier witness may still exist.
var ErrStaleWitness = errors.New("this node has started without the mark that it kept before, and that mark would still pass an old copy of its disk: " +
	"start it with the mark, or erase the mark and say so")

func (f *witnessFile) place() uint64 {
	switch {
	case f == nil:
		return witnessNowhere
	case f.synced:
		return witnessOnDevice
	}
	return witnessInMemory + witnessPlaces*f.machine
}

// mayHaveStaleWitness is due before this boot's first write. A witness that is gone from this machine's memory has
// died with the power, but a device that lacks one may not be the same device.
func (d *Disk) mayHaveStaleWitness(found witness) bool {
	was := d.log.State().WitnessPlace
	newest, previous := d.log.Stamps()
	switch {
	case was == witnessNowhere || d.trust == Clean:
		return false
	case was != d.witnessFile.place():
		return true
	}
	return was == witnessOnDevice && found.Stamp != newest && found.Stamp != previous
}

func (d *Disk) witnessPlace(left bool) uint64 {
	if left {
		return witnessLeftBehind
	}
	return d.witnessFile.place()
}

// WitnessErased takes an operator's word that the witness which this node left behind no longer exists.
func (c *Core) WitnessErased() {
	if c.self.witnessErased() {
		c.writer.next.needed = true
	}
}

// WitnessErased is as in Core.
func (r *Runner) WitnessErased() { r.step((*Core).WitnessErased) }
