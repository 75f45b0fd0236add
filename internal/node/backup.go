package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
)

// Backup writes all that the region had acknowledged before the call, while
// payments go on. store.VerifySnapshot checks the result.
func (n *Node) Backup(ctx context.Context, to io.Writer) error {
	if err := n.CatchUp(ctx); err != nil {
		return err
	}
	return writeBackup(n.Store, to)
}

// Salvage writes a backup from a stopped node's store, for a region with too few
// nodes left to answer. It holds only committed entries, but perhaps not the last.
func Salvage(config Config, to io.Writer) error {
	if entries, _ := os.ReadDir(config.path(storeDir)); len(entries) == 0 {
		return fmt.Errorf("%s holds no ledger", config.DataDir)
	}
	books, err := config.openStore()
	if err != nil {
		return err
	}
	return errors.Join(writeBackup(books, to), books.Close())
}

func writeBackup(books *store.Store, to io.Writer) error {
	snapshot, err := books.Snapshot()
	if err != nil {
		return err
	}
	_, err = snapshot.WriteTo(to)
	return errors.Join(err, snapshot.Close())
}

// RestoreNode fills an empty DataDir from a backup. The node gets no log, so it
// counts for nothing until it has caught up with the living region.
func RestoreNode(config Config, backup io.Reader) error {
	return restore(config, backup, func(*store.Store) error { return nil })
}

// RestoreRegion founds a lost region again, and returns its founders. It must be
// run with the same backup and amendments on each of its nodes, or they will
// refuse to speak to each other.
func RestoreRegion(config Config, backup io.Reader) (founders []consensus.NodeID, err error) {
	var bookmark []byte
	err = restore(config, backup, func(books *store.Store) (err error) {
		founders, err = config.Fence(books)
		bookmark = books.Applied().Consensus
		return err
	})
	if err != nil {
		return nil, err
	}
	return founders, consensus.FoundAgain(config.disk(), bookmark)
}

// Fence makes restored books the start of a new log. What was spent after the
// backup could now be spent twice, so they are read-only until the trustees
// reconcile them. The backup may name nodes that have since been replaced, so the
// founders come from whichever charter is newer.
func (c Config) Fence(books *store.Store) (founders []consensus.NodeID, err error) {
	newest, err := c.amended()
	if err != nil {
		return nil, err
	}
	err = books.Read(func(l *ledger.Ledger) {
		if l.Charter().Number > newest.Number {
			newest = l.Charter()
		}
	})
	if err != nil {
		return nil, err
	}
	founders = slices.Sorted(slices.Values(membersOf(newest.Region(c.Region))))
	index, bookmark, err := consensus.NextEra(books.Applied().Consensus, founders)
	if err != nil {
		return nil, err
	}
	origin := fmt.Sprintf("a backup of entry %d (digest %v), as nodes %v", books.Applied().Index, books.Digest(), founders)
	return founders, books.Apply(store.Position{Index: index, Consensus: bookmark}, func(l *ledger.Ledger) { l.PutUpFence(origin) })
}

func restore(config Config, backup io.Reader, then func(*store.Store) error) error {
	if err := config.checkEmpty(); err != nil {
		return err
	}
	books, err := config.openStore()
	if err != nil {
		return err
	}
	if _, err = books.Install(backup); err == nil {
		err = then(books)
	}
	if err = errors.Join(err, books.Close()); err != nil {
		return errors.Join(err, os.RemoveAll(config.path(storeDir))) // so that it can be tried again
	}
	return nil
}
