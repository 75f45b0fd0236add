package node

import (
	"errors"
	"fmt"
	"io"

	"kestrelsound.coop/islandline/internal/consensus"
)

var errNoRoomForSnapshot = errors.New("the disk has no room for the snapshot")

// A machine is the replica as consensus gets it: it lets no snapshot fill the disk.
type machine struct {
	*Replica
	node *Node
}

// Restore keeps the old state until the new is whole, and the new is no smaller.
// If it proves too large, it is not fetched again until there is more room.
func (m machine) Restore(snapshot io.Reader) error {
	disk := m.node.config.measureDisk()
	known := &m.node.rooms.snapshotNeeds
	needs := max(m.Store.DiskUsage()+disk.Floor/4, known.Load())
	if disk.Floor > 0 && disk.Free < needs {
		known.Store(needs)
		return fmt.Errorf("%w: it needs at least %d MiB, and %d are free", errNoRoomForSnapshot, needs>>20, disk.Free>>20)
	}
	err := m.Replica.Restore(whileRoomLasts{snapshot, m.node.config})
	if errors.Is(err, errNoRoomForSnapshot) {
		known.Store(disk.Free + disk.Floor/4)
	}
	return err
}

// whileRoomLasts measures the disk before each read, which is of a large frame.
type whileRoomLasts struct {
	io.Reader
	config Config
}

func (r whileRoomLasts) Read(into []byte) (int, error) {
	if r.config.measureDisk().room() == consensus.Exhausted {
		return 0, errNoRoomForSnapshot
	}
	return r.Reader.Read(into)
}
