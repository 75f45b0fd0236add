package node

import (
	"errors"
	"fmt"
	"io"
	"syscall"

	"kestrelsound.coop/islandline/internal/node/datadir"
	"kestrelsound.coop/islandline/internal/replica/agreement"
	"kestrelsound.coop/islandline/internal/store"
)

// A node that has missed more elections than a ledger remembers cannot tell whether its region has
// meanwhile forgotten something that it alone holds. Nearly always it has not, so the node takes
// its copy and asks nobody. But first it saves the ledger that it had, as a backup.

func (r liveRegion) KeepLedger(without store.Held) error {
	n, why := r.node, datadir.TooOld
	if n.Agreement.Verdict().State == agreement.Copying {
		why = datadir.Disputed
	}
	snapshot, err := n.Store.Snapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	err = n.config.Dir().KeepLedger(n.life, why, snapshot.Applied().Index, n.config.FreeSpace, func(file io.Writer) error {
		_, err := snapshot.WriteWithout(file, without)
		return err
	})
	if errors.Is(err, store.ErrCorrupt) || errors.Is(err, syscall.EIO) {
		// The next start quarantines the whole store, which keeps it too.
		n.runner.Fail(fmt.Errorf("%w, and a restart will now fetch it from another node (%v)", store.ErrCorrupt, err))
	}
	if err != nil {
		return fmt.Errorf("saving this node's old ledger before it is replaced: %w", err)
	}
	return nil
}
