package node

import (
	"context"
	"errors"
	"io"
	"os"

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
	snapshot, err := n.Store.Snapshot()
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

// RestoreRegion founds a lost region again, and must be run with the same backup
// on each of its nodes. What was spent after the backup could now be spent
// twice, so the ledger is fenced until the trustees reconcile it.
func RestoreRegion(config Config, backup io.Reader) error {
	var founders []consensus.NodeID
	err := restore(config, backup, func(books *store.Store) error {
		return books.Apply(store.Position{}, func(l *ledger.Ledger) {
			l.Fence(0, "the whole region was restored from a backup")
			founders = membersOf(l.Charter().Region(config.Region))
		})
	})
	if err != nil {
		return err
	}
	if err := consensus.ForgetMarks(config.disk()); err != nil {
		return err
	}
	return consensus.Found(config.disk(), founders)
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
