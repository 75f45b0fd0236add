package node

import (
	"errors"
	"fmt"
	"io"
	"os"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
)

// RestoreWithLog gives a stopped node a new store from a backup, and leaves it its log. It is for
// a region whose last entries are only in the logs of nodes that have set corrupt stores aside.
// The store that the node held meanwhile is set aside in its turn, and the log is kept as it was.
func RestoreWithLog(config Config, backup io.Reader) error {
	unlock, err := config.lockStopped()
	if err != nil {
		return err
	}
	defer unlock()
	staged := config
	staged.DataDir = config.path(stagingDir)
	if err := os.RemoveAll(staged.DataDir); err != nil { // An earlier try may have been cut short.
		return err
	}
	defer os.RemoveAll(staged.DataDir)
	if err := staged.stage(backup, config.path(logDir)); err != nil {
		return err
	}
	if err := config.disk().KeepLog(); err != nil {
		return err
	}
	if _, err := config.setStoreAside(); err != nil {
		return err
	}
	if err := os.Rename(staged.path(storeDir), config.path(storeDir)); err != nil {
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
	files := rescue{disk: c.fs()}
	if err := files.copy(log, c.path(logDir)); err != nil {
		return err
	}
	books, err := c.openStore() // It refuses another node's log, or another lineage's.
	if err != nil {
		return err
	}
	return errors.Join(c.disk().CheckResumable(books.Applied().Consensus), books.Close())
}
