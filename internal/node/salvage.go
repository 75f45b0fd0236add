package node

import (
	"errors"
	"fmt"
	"io"
	"os"

	"kestrelsound.coop/islandline/internal/consensus"
)

// An Extent says how much of its log a salvage adds to a store.
type Extent uint8

const (
	// WholeLog includes the last entries, which the log does not know to be committed.
	WholeLog Extent = iota
	// CommittedOnly leaves those out.
	CommittedOnly
	// StoreOnly makes an ordinary backup, which a node of the same lineage can be restored from.
	StoreOnly
)

// Salvage writes a backup from a stopped node's store and log, for a region with too
// few nodes left to answer. The disk may be the last there is, so it works on a copy,
// in an empty scratch directory.
//
// The store is flushed only now and then, so the newest payments are in the log alone.
func Salvage(config Config, scratch string, extent Extent, to io.Writer) (consensus.Replayed, error) {
	copied, err := config.copyData(scratch)
	if err != nil {
		return consensus.Replayed{}, err
	}
	books, err := copied.openStore()
	if err != nil {
		return consensus.Replayed{}, fmt.Errorf("in a copy of %s: %w", config.DataDir, err)
	}
	defer books.Close()
	pin, err := config.Pin()
	if err != nil {
		return consensus.Replayed{}, err
	}
	if err := checkLineage(pin, "the ledger", books); err != nil {
		return consensus.Replayed{}, err
	}
	replica, err := NewReplica(books, config.ID, config.Keys)
	if err != nil {
		return consensus.Replayed{}, err
	}
	var replayed consensus.Replayed
	if extent != StoreOnly {
		replayed, err = consensus.Replay(copied.disk(), replica, extent == WholeLog)
	}
	if err != nil {
		return replayed, err
	}
	if books.Applied().Index == 0 {
		return replayed, fmt.Errorf("%s holds no ledger, or only a log whose beginning is lost", config.DataDir)
	}
	return replayed, WriteBackup(books, to)
}

// copyData returns the configuration of a copy of the node's data. It fails while the node runs.
func (c Config) copyData(into string) (copied Config, err error) {
	if c.checkEmpty() == nil {
		return copied, fmt.Errorf("%s holds no ledger", c.DataDir)
	}
	pin, err := c.Pin()
	if err != nil {
		return copied, err
	}
	if err := c.disk().CheckLog(pin); err != nil {
		return copied, err
	}
	if _, err := os.Stat(c.path(condemnedFile)); err == nil {
		return copied, fmt.Errorf("the store in %s is corrupt, as the node's last run found", c.DataDir)
	}
	if _, err := os.Stat(c.path(logDir)); err == nil {
		lock, err := c.disk().Lock()
		if err != nil {
			return copied, fmt.Errorf("the node must be stopped: %w", err)
		}
		defer lock.Close()
	}
	copied = c
	copied.DataDir = into
	for _, name := range []string{logDir, storeDir} {
		if _, err := os.Stat(c.path(name)); errors.Is(err, os.ErrNotExist) {
			continue
		}
		if err := os.CopyFS(copied.path(name), os.DirFS(c.path(name))); err != nil {
			return copied, fmt.Errorf("copying the ledger: %w", err)
		}
	}
	return copied, nil
}

// checkNotSalvaged keeps what a region may never have committed out of the living region.
func checkNotSalvaged(machineBookmark []byte) error {
	place, err := consensus.PlaceOf(machineBookmark)
	if err == nil && place.Replayed {
		return errors.New("a salvaged backup can only found a whole region again; to bring one node back, start it empty")
	}
	return err
}
