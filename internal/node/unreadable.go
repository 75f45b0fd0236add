package node

import (
	"context"
	"errors"
	"math"
	"os"
	"syscall"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store"
)

// A read fails in the same way whether one sector has rotted or the whole device has come loose.
// The second can befall all five nodes at once, and they must not all give up sound stores.

// storeTries is how often a store must fail to open before it is given up. The first failure
// may have been the end of a fault that has passed by the time that the disk is probed.
const storeTries = 2

// openUnlessCorrupt returns ErrCorrupt only if the store keeps failing on a disk that works.
func openUnlessCorrupt(config Config, heard *charter.Charter) (n *Node, err error) {
	for range storeTries {
		if n, err = open(config, heard); !errors.Is(err, store.ErrCorrupt) {
			return n, err
		}
		if err := store.Probe(config.fs(), config.path(storeDir)); err != nil {
			return nil, err
		}
	}
	return nil, err
}

// condemn tells the next start that the store is corrupt, though it may open. If the cause is
// only a read that failed, it leaves that start to find out.
func (c Config) condemn(cause error) {
	name := condemnedFile
	if errors.Is(cause, syscall.EIO) {
		name = unreadFile
	}
	if err := os.WriteFile(c.path(name), nil, 0o600); err != nil {
		c.logger().Error("could not mark the store as corrupt", "error", err)
	}
}

// readThrough checks all that an entry can need, if the last run stopped at a read. A store
// with a bad sector would otherwise open, and stop at the same entry, for ever.
func (c Config) readThrough(books *store.Store) error {
	if _, err := os.Stat(c.path(unreadFile)); err != nil {
		return nil
	}
	c.logger().Warn("the last run could not read the store: reading it through")
	if err := books.Scrub(context.Background(), math.MaxInt32); err != nil {
		return err
	}
	return os.Remove(c.path(unreadFile))
}
