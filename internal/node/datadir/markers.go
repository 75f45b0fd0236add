package datadir

import (
	"errors"
	"os"
	"syscall"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// MarkCorrupt tells the next start that the store is corrupt, though it may open. If the cause is
// only a read that failed, it leaves that start to find out: see MarkedUnread.
func (d Dir) MarkCorrupt(cause error) error {
	name := corruptFile
	if errors.Is(cause, syscall.EIO) {
		name = unreadFile
	}
	return os.WriteFile(d.file(name), nil, 0o600)
}

// MarkedUnread reports whether the last run stopped at a read that failed.
func (d Dir) MarkedUnread() bool {
	_, err := os.Stat(d.file(unreadFile))
	return err == nil
}

// UnmarkUnread records that the whole store has since been read without fault.
func (d Dir) UnmarkUnread() error { return os.Remove(d.file(unreadFile)) }

// disputedText is no mark of corruption. Earlier releases wrote it to keep the program of level 1 from a disputed store.
const disputedText = "disputed\n"

// MarkedCorrupt reports whether the last run found the store corrupt.
func (d Dir) MarkedCorrupt() bool {
	words, _ := os.ReadFile(d.file(corruptFile))
	_, err := os.Stat(d.file(corruptFile))
	return err == nil && string(words) != disputedText
}

// MarkAboveFloor records that a release after 0.3 runs the node.
func (d Dir) MarkAboveFloor() error {
	if durable.Exists(d.file(aboveFloorFile)) {
		return nil
	}
	return durable.WriteFile(d.file(aboveFloorFile), []byte("a release after 0.3 has run this node\n"), 0o600)
}

// AwaitsFirstFlush reports, of a directory whose store is empty, whether 0.3 or an earlier release has left committed entries in the log.
func (d Dir) AwaitsFirstFlush() bool {
	log, _ := raftlog.Peek(d.FS, d.Log())
	return log.Commit > 0 && !durable.Exists(d.file(aboveFloorFile))
}
