package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
)

// RestoreWithLog gives a stopped node back the log that it set aside with a corrupt store,
// and a new store from a backup. It is for a region in which three have done that, and none
// can catch up: the log holds all that the node promised, so it counts again, and nothing
// is lost. What the node held meanwhile is set aside in its turn.
func RestoreWithLog(config Config, backup io.Reader, aside string) error {
	unlock, err := config.lockStopped()
	if err != nil {
		return err
	}
	defer unlock()
	if err := config.disk().CheckStillLost(); err != nil {
		return err
	}
	staged := config
	staged.DataDir, err = os.MkdirTemp(config.DataDir, "restoring-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(staged.DataDir)
	log := filepath.Join(aside, logDir)
	if err := staged.stage(backup, log); err != nil {
		return err
	}
	if err := config.checkLatest(log); err != nil {
		return err
	}
	if _, err := config.setAside(asidePrefix); err != nil {
		return err
	}
	// The log goes last, so that a crash leaves a node that is still lost. It is moved,
	// so that it cannot be put back a second time, when it would be out of date.
	if err := os.Rename(staged.path(storeDir), config.path(storeDir)); err != nil {
		return err
	}
	if err := os.Rename(log, config.path(logDir)); err != nil {
		return err
	}
	return raftlog.SyncDir(config.fs(), config.DataDir)
}

// checkLatest refuses a log from an earlier outage, which lacks what the node has promised since.
func (c Config) checkLatest(log string) error {
	chosen, err := raftlog.Peek(c.fs(), log)
	if err != nil {
		return err
	}
	others, _ := filepath.Glob(filepath.Join(c.path(asidePrefix+"*"), logDir))
	for _, other := range others {
		state, err := raftlog.Peek(c.fs(), other)
		if err == nil && state.Lineage == chosen.Lineage && state.Welcomed > chosen.Welcomed {
			return fmt.Errorf("%s holds a later log", filepath.Dir(other))
		}
	}
	return nil
}

// stage fills an empty DataDir with a backup and a copy of a log, and checks that they fit.
func (c Config) stage(backup io.Reader, log string) error {
	if _, err := os.Stat(log); err != nil {
		return fmt.Errorf("%s holds no log", filepath.Dir(log))
	}
	if err := RestoreNode(c, backup); err != nil {
		return err
	}
	if err := os.CopyFS(c.path(logDir), os.DirFS(log)); err != nil {
		return err
	}
	books, err := c.openStore() // It refuses another node's log, or another lineage's.
	if err != nil {
		return err
	}
	return errors.Join(c.disk().CheckResumable(books.Applied().Consensus), books.Close())
}
