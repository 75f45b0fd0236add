// Package datadir knows the layout of a node's data directory, and the free space on its disk.
//
// The directory holds the Raft log and the store. Marker files beside them tell the next
// start what the last run found: that the store is corrupt, that a read failed, or that a
// founding or a restore was cut short.
//
// Data that a node can no longer use is never deleted. It is quarantined: moved or copied
// to a name of its own, where it stays until an operator has looked at it. The one
// exception is a stale hot state, all of which a majority is proved to hold.
//
// The package works on files alone. Callers decide when to quarantine, and must see to it
// that no running node has the files open.
package datadir

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
)

// What the directory holds. Other releases read these names too.
const (
	logDir           = "log"
	storeDir         = "store"
	corruptFile      = "corrupt"          // the store failed a checksum while running
	unreadFile       = "unread"           // the store stopped at a read that failed, and may be sound
	aboveFloorFile   = "above-floor"      // a release after 0.3 has run the node, so its log may be beyond that one
	quarantinePrefix = "set-aside-"       // a corrupt store, kept for an operator
	stagingDir       = "restoring"        // a store from a backup, until it is known to fit the log
	keptPrefix       = "kept-ledger-"     // a snapshot of a ledger that was too old to compare with the region's
	keptLogPrefix    = "kept-log-"        // a log whose committed entries the node could not apply
	foreignPrefix    = "foreign-"         // a log and store that an operator said are not this node's
	supersededDir    = "superseded"       // a stale store that has been given up, until the next start
	disputedPrefix   = "disputed-ledger-" // a snapshot of a ledger that was replaced because it differed
)

// A Dir is one node's data directory. It holds nothing open, and need not exist yet.
type Dir struct {
	Path string
	// FS is the file system through which the log and the store are read.
	FS vfs.FS
}

func (d Dir) file(name string) string { return filepath.Join(d.Path, name) }

// Log returns the directory of the Raft log.
func (d Dir) Log() string { return d.file(logDir) }

// Store returns the directory of the store.
func (d Dir) Store() string { return d.file(storeDir) }

// Staging returns where a store from a backup waits until it is known to fit the log.
func (d Dir) Staging() string { return d.file(stagingDir) }

// CheckEmpty returns an error if the directory holds a log or a store.
func (d Dir) CheckEmpty() error {
	for _, name := range []string{logDir, storeDir} {
		if entries, _ := os.ReadDir(d.file(name)); len(entries) > 0 {
			return fmt.Errorf("%s already holds a ledger", d.Path)
		}
	}
	return nil
}

// HoldsLedger reports whether the directory holds anything that a restore would not write over.
func (d Dir) HoldsLedger() bool {
	_, err := os.Stat(d.file(fillingFile))
	log, _ := raftlog.Peek(d.FS, d.Log())
	return d.CheckEmpty() != nil && (err != nil || log.Owner != "")
}
