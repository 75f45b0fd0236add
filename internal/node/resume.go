package node

import (
	"errors"
	"fmt"
	"io"
	"os"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
	"kestrelsound.coop/islandline/internal/node/datadir"
)

// RestoreWithLog gives a stopped node a new store from a backup, and leaves it its log. It is for
// a region whose last entries are only in the logs of nodes that have quarantined corrupt stores.
// The store that the node held meanwhile is quarantined in its turn, and the log is kept as it was.
func RestoreWithLog(config Config, backup io.Reader) error {
	unlock, err := config.lockStopped()
	if err != nil {
		return err
	}
	defer unlock()
	staged := config
	staged.DataDir = config.Dir().Staging()
	if err := os.RemoveAll(staged.DataDir); err != nil { // An earlier try may have been cut short.
		return err
	}
	defer os.RemoveAll(staged.DataDir)
	if err := staged.stage(backup, config.Dir().Log()); errors.Is(err, ErrLeftBehind) {
		return config.errBelowFloor() // No peer can stand in for this log, so 0.3 may try.
	} else if err != nil {
		return err
	}
	if err := config.disk().KeepLog(); err != nil {
		return err
	}
	if _, err := config.Dir().QuarantineStore(); err != nil {
		return err
	}
	if err := os.Rename(staged.Dir().Store(), config.Dir().Store()); err != nil {
		return err
	}
	return raftlog.SyncDir(config.fs(), config.DataDir)
}

// stage fills an empty DataDir with a backup and a copy of a log, and checks that they fit.
func (c Config) stage(backup io.Reader, log string) error {
	if _, err := os.Stat(log); err != nil {
		return fmt.Errorf("the node has no log: %w", err)
	}
	if err := RestoreNode(c, backup); err != nil {
		return err
	}
	if _, err := datadir.Rescue(c.fs(), log, c.Dir().Log()); err != nil {
		return err
	}
	books, err := c.openStore() // It refuses another node's log, or another cluster's.
	if err != nil {
		return err
	}
	return errors.Join(c.disk().CheckResumable(books.Applied().Consensus), books.Close())
}
