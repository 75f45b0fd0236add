package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node/datadir"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// An Extent says how much of its log a salvage adds to a store.
type Extent uint8

const (
	// WholeLog includes the last entries, which the log does not know to be committed.
	WholeLog Extent = iota
	// CommittedOnly leaves those out.
	CommittedOnly
	// StoreOnly makes an ordinary backup, which a node of the same cluster can be restored from.
	StoreOnly
)

// ErrNoLedger means that a disk has no store from which its log leads on.
var ErrNoLedger = errors.New("holds no ledger, or only a log whose beginning is lost")

// Salvage writes a backup from a stopped node's store and log, for a region with too
// few nodes left to answer. The disk may be the last there is, so it works on a copy,
// in an empty scratch directory.
//
// The store is flushed only now and then, so the newest payments are in the log alone.
// A closed volume that is corrupt is left out, so that old history costs none of those.
func Salvage(config Config, scratch string, extent Extent, to io.Writer) (consensus.Replayed, error) {
	copied, logUnreadable, err := config.copyData(scratch)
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
	if err := checkClusterID(pin, "the ledger", books); err != nil {
		return consensus.Replayed{}, err
	}
	local, err := replica.New(books, config.ID, config.Keys)
	if err != nil {
		return consensus.Replayed{}, err
	}
	var replayed consensus.Replayed
	if extent != StoreOnly {
		if mustCopy, err := config.checkFloor(books); err != nil {
			return replayed, err
		} else if mustCopy {
			return replayed, fmt.Errorf("%s %w", config.DataDir, ErrNoLedger)
		}
		replayed, err = consensus.Replay(copied.disk(), local, extent == WholeLog)
		replayed.Incomplete = replayed.Incomplete || logUnreadable
	}
	if err != nil {
		return replayed, err
	}
	if books.Applied().Index == 0 {
		return replayed, fmt.Errorf("%s %w", config.DataDir, ErrNoLedger)
	}
	if err := dropCorruptVolumes(books); err != nil {
		return replayed, err
	}
	return replayed, WriteBackup(books, to)
}

func dropCorruptVolumes(books *store.Store) error {
	for _, label := range books.Volumes() {
		err := books.ScrubVolume(context.Background(), label.Number, math.MaxInt32)
		if errors.Is(err, store.ErrCorrupt) {
			err = books.DropVolume(label.Number)
		}
		if err != nil && !errors.Is(err, volume.ErrOutOfReach) {
			return err
		}
	}
	return nil
}

// copyData returns the configuration of a copy of the node's data. It fails while the node runs.
// A sector of the log that was unreadable may have held its newest writes, and the copy cannot tell.
func (c Config) copyData(into string) (copied Config, logUnreadable bool, err error) {
	if c.Dir().CheckEmpty() == nil {
		return copied, false, fmt.Errorf("%s holds no ledger", c.DataDir)
	}
	pin, err := c.Pin()
	if err != nil {
		return copied, false, err
	}
	if err := c.disk().CheckLog(pin); err != nil {
		return copied, false, err
	}
	if c.Dir().MarkedCorrupt() {
		return copied, false, fmt.Errorf("in %s %w, as the node's last run found", c.DataDir, store.ErrCorrupt)
	}
	if _, err := os.Stat(c.verdictPath()); err == nil {
		return copied, false, fmt.Errorf(`the ledger in %s differed from other nodes', and may be wrong. Salvage another disk, or give a copy of this one a backup with "islandline backup restore --with-log", and salvage that`, c.DataDir)
	}
	if _, err := os.Stat(c.Dir().Log()); err == nil {
		lock, err := c.disk().Lock()
		if err != nil {
			return copied, false, fmt.Errorf("the node must be stopped: %w", err)
		}
		defer lock.Close()
	}
	copied = c
	copied.DataDir = into
	for _, from := range []string{c.Dir().Log(), c.Dir().Store()} {
		if _, err := os.Stat(from); errors.Is(err, os.ErrNotExist) {
			continue
		}
		badSectors, err := datadir.Rescue(c.fs(), from, filepath.Join(into, filepath.Base(from)))
		if err != nil {
			return copied, false, fmt.Errorf("copying the ledger: %w", err)
		}
		if from == c.Dir().Log() {
			logUnreadable = badSectors > 0
		}
	}
	return copied, logUnreadable, nil
}

// checkNotSalvaged keeps what a region may never have committed out of the living region.
func checkNotSalvaged(appliedState []byte) error {
	place, err := consensus.PlaceOf(appliedState)
	if err == nil && place.Replayed {
		return errors.New("a salvaged backup can only found a whole region again; to bring one node back, start it empty")
	}
	return err
}
