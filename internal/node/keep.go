package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"syscall"

	"kestrelsound.coop/islandline/internal/durable"
	"kestrelsound.coop/islandline/internal/node/agreement"
	"kestrelsound.coop/islandline/internal/store"
)

// A node that has missed more elections than a ledger remembers cannot tell whether its region has
// meanwhile forgotten something that it alone holds. Nearly always it has not, so the node takes
// its copy and asks nobody. But first it saves the ledger that it had, as a backup.

const keptSuffix = ".backup"

var errNoRoomToKeep = errors.New("the disk has too little room")

func (r liveRegion) KeepLedger(without store.Held) error {
	n, prefix := r.node, keptPrefix
	if n.Agreement.Verdict().State == agreement.Copying {
		prefix = disputedPrefix
	}
	snapshot, err := n.Store.Snapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	path := n.config.path(fmt.Sprint(prefix, snapshot.Applied().Index, keptSuffix))
	err = durable.StreamNewFile(path, 0o600, func(file io.Writer) error {
		_, err := snapshot.WriteWithout(&rationedWriter{life: n.life, to: file, room: n.config.measureDisk().scratchBytes()}, without)
		return err
	})
	if errors.Is(err, fs.ErrExist) {
		return nil // An install that was cut short may since have deleted volumes which that file has.
	}
	if errors.Is(err, store.ErrCorrupt) || errors.Is(err, syscall.EIO) {
		// The next start sets the whole store aside, which keeps it too.
		n.runner.Fail(fmt.Errorf("%w, and a restart will now fetch it from another node (%v)", store.ErrCorrupt, err))
	}
	if err != nil {
		return fmt.Errorf("saving this node's old ledger before it is replaced: %w", err)
	}
	return nil
}

func (c Config) keptLedgers(prefix string) []string {
	paths, _ := filepath.Glob(c.path(prefix + "*" + keptSuffix))
	return paths
}

// A rationedWriter neither exhausts the disk nor keeps its node from stopping.
type rationedWriter struct {
	life context.Context
	to   io.Writer
	room uint64
}

func (w *rationedWriter) Write(data []byte) (int, error) {
	if err := w.life.Err(); err != nil {
		return 0, err
	}
	if uint64(len(data)) > w.room {
		return 0, errNoRoomToKeep
	}
	w.room -= uint64(len(data))
	return w.to.Write(data)
}
