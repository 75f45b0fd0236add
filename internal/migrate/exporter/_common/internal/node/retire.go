package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/opening"
	"kestrelsound.coop/islandline/internal/store"
)

// Retire keeps a stopped node from ever starting again, and lends its books with all of its log applied.
// The node's own files stay as they are, in [opening.RetiredDir]. It can be run again.
//
// No payment can be acknowledged once three nodes are retired, and the one of them whose log
// ends latest holds all that were.
func Retire(config Config, read func(view *store.View, term, index uint64) error) (err error) {
	retired, scratch := config.path(opening.RetiredDir), config.path("export-scratch")
	from := retired
	if log, err := os.Stat(config.path(logDir)); err == nil && log.IsDir() {
		lock, err := vfs.Default.Lock(filepath.Join(config.path(logDir), "lock"))
		if err != nil {
			return fmt.Errorf("the node must be stopped: %w", err)
		}
		defer lock.Close()
		if _, err := os.Stat(filepath.Join(retired, logDir)); err == nil {
			return fmt.Errorf("%s holds a log, and so does %s: move the one that is out of date elsewhere", config.DataDir, retired)
		}
		from = config.DataDir
	}
	if _, err := os.Stat(config.path(condemnedFile)); err == nil {
		return errors.New("this node's store is corrupt, as its last run found; export another")
	}

	// Opening a log writes to it, and the log may hold what its region never committed.
	defer os.RemoveAll(scratch)
	if err := copyLedger(from, config.DataDir, scratch); err != nil {
		return err
	}
	copied := config
	copied.DataDir = scratch
	books, err := copied.openStore()
	if err != nil {
		return fmt.Errorf("%w; is this the exporter of the node's release?", err)
	}
	defer func() { err = errors.Join(err, books.Close()) }()
	replica, err := NewReplica(books, config.ID, config.Keys)
	if err != nil {
		return err
	}
	term, index, whole, err := consensus.ReplayAll(copied.disk(), replica)
	if err != nil {
		return err
	}
	if !whole {
		return errors.New("this node's log is damaged or was still catching up, so it may lack payments; export another")
	}

	if err := config.moveLedger(retired); err != nil {
		return err
	}
	return books.View(func(view *store.View) error { return read(view, term, index) })
}

// copyLedger also looks for the store in its first place, since a run may have ended between two moves.
func copyLedger(from, dataDir, to string) error {
	storeIn := from
	if _, err := os.Stat(filepath.Join(from, storeDir)); err != nil {
		storeIn = dataDir
	}
	if _, err := os.Stat(filepath.Join(from, logDir)); err != nil {
		return fmt.Errorf("%s holds no ledger", dataDir)
	}
	return errors.Join(
		os.RemoveAll(to),
		os.CopyFS(filepath.Join(to, logDir), os.DirFS(filepath.Join(from, logDir))),
		os.CopyFS(filepath.Join(to, storeDir), os.DirFS(filepath.Join(storeIn, storeDir))),
	)
}

// moveLedger leaves a file where the log was, so that no node can make a new one.
func (c Config) moveLedger(to string) error {
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	for _, name := range []string{logDir, storeDir} {
		if _, err := os.Stat(filepath.Join(to, name)); err == nil {
			continue
		}
		if err := os.Rename(c.path(name), filepath.Join(to, name)); err != nil {
			return err
		}
	}
	note := "This node has been retired for a migration. Its ledger is in " + opening.RetiredDir + ".\n"
	return errors.Join(os.WriteFile(c.path(logDir), []byte(note), 0o600), SyncDir(to), SyncDir(c.DataDir))
}

// SyncDir makes a directory's names durable.
func SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
