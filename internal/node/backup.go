package node

import (
	"context"
	"errors"
	"io"
	"os"

	"kestrelsound.coop/islandline/charter"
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

// RestoreRegion founds a lost region again, and returns its founders. It must be
// run with the same backup and amendments on each of its nodes. What was spent
// after the backup could now be spent twice, so the ledger is fenced until the
// trustees reconcile it.
func RestoreRegion(config Config, backup io.Reader) (founders []consensus.NodeID, err error) {
	newest, err := config.amended()
	if err != nil {
		return nil, err
	}
	err = restore(config, backup, func(books *store.Store) error {
		held, err := Fence(books)
		if err == nil && held.Number > newest.Number {
			newest = held
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := consensus.ForgetMarks(config.disk()); err != nil {
		return nil, err
	}
	// The backup may name nodes that have since been replaced.
	founders = membersOf(newest.Region(config.Region))
	return founders, consensus.Found(config.disk(), founders)
}

// Fence makes restored books the read-only start of a new log, and returns their charter.
func Fence(books *store.Store) (held *charter.Charter, err error) {
	err = books.Apply(store.Position{}, func(l *ledger.Ledger) {
		l.Fence(0, "the whole region was restored from a backup")
		held = l.Charter()
	})
	return held, err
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
