package consensus

import (
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
)

// CheckResumable returns an error unless the log has all that its node promised, and leaves
// no gap after a Machine, nor contradicts it. Opening a log writes to it, so give this a copy.
func (c DiskConfig) CheckResumable(machineState []byte) (err error) {
	at, err := decodeAppliedState(machineState)
	if err != nil {
		return err
	}
	log, err := c.openLog(0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	first, _ := log.FirstIndex()
	switch {
	case !isWhole(log):
		return errors.New("that log is damaged or empty, or its node was still catching up")
	case at.Index+1 < first:
		return fmt.Errorf("the backup ends at entry %d, and that log begins at %d: it needs a later backup", at.Index, first)
	}
	return checkOneHistory(log, at)
}

// KeepLog is for a node that is locked, and is about to be given another Machine. The next start may
// discard its log, and CheckResumable cannot always tell whether that Machine has all that the log has committed.
func (c DiskConfig) KeepLog() error {
	state, err := raftlog.Peek(c.files(), c.Dir)
	if err != nil {
		return err
	}
	return raftlog.Keep(c.files(), c.Dir, c.keptPath(state))
}

// isWhole reports whether a log, as far as it can tell, reaches all that its node acknowledged.
func isWhole(log *raftlog.Log) bool {
	newest, _ := log.Stamps()
	return !log.Damaged() && newest.Sequence > 0 && !log.State().Lost && log.FormerEnd() == raftlog.Point{}
}
