package node

import (
	"context"
	"errors"
	"fmt"
	"math"
	"syscall"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store"
)

// A read fails in the same way whether one sector is corrupt or the whole device has come loose.
// The second can befall all five nodes at once, and they must not all give up sound stores.

// storeTries is how often a store must fail to open before it is given up. The first failure
// may have been the end of a fault that has passed by the time that the disk is probed.
const storeTries = 2

// openUnlessCorrupt returns ErrCorrupt only if the store keeps failing on a disk that works,
// and not just because of reads that succeed when they are repeated.
func openUnlessCorrupt(config Config, heard *charter.Charter) (n *Node, err error) {
	var passed bool
	for range storeTries {
		reads := store.WatchReads(config.fs(), config.Dir().Store())
		watched := config
		watched.device = reads
		if n, err = open(watched, heard); !errors.Is(err, store.ErrCorrupt) {
			return n, err
		}
		passed = passed || reads.Passed()
		if err := store.Probe(config.fs(), config.Dir().Store()); err != nil {
			return nil, err
		}
	}
	if passed {
		return nil, fmt.Errorf("reads in %s fail now and then, but no sector is bad, so the store is left as it is: %w", config.Dir().Store(), syscall.EIO)
	}
	return nil, err
}

// readThrough checks all that an entry can need, if the last run stopped at a read. A store
// with a bad sector would otherwise open, and stop at the same entry, for ever.
func (c Config) readThrough(books *store.Store) error {
	if !c.Dir().MarkedUnread() {
		return nil
	}
	c.logger().Warn("the last run could not read the store: reading it through")
	if err := books.Scrub(context.Background(), math.MaxInt32); err != nil {
		return err
	}
	return c.Dir().UnmarkUnread()
}
