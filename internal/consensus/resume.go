package consensus

import (
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
)

// A node's promises are all in its log. One that gave its log up with a corrupt Machine is
// Lost, and no quorum rests on its memory until it has caught up. So until then it can take that log
// back, beside a copy of any node's Machine. Its mark has been overwritten meanwhile, so it
// starts as a Suspect, and rule 2 covers an operator who picks an older log.

// CheckStillLost returns an error if a stopped node has caught up since its log was begun.
func (c DiskConfig) CheckStillLost() error {
	state, err := raftlog.Peek(c.files(), c.Dir)
	if err != nil {
		return err
	}
	if state.Welcomed != 0 || state.Owner != "" && !state.Lost {
		return errors.New("this node has caught up since it set that log aside, and must keep the log that it has")
	}
	return nil
}

// CheckResumable returns an error unless the log has all that its node promised, and leaves
// no gap after a Machine. Opening a log writes to it, so give this a copy.
func (c DiskConfig) CheckResumable(machineBookmark []byte) (err error) {
	at, err := decodeBookmark(machineBookmark)
	if err != nil {
		return err
	}
	log, err := c.openLog(0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	first, _ := log.FirstIndex()
	newest, _ := log.Stamps()
	switch {
	case log.Damaged() || newest.Sequence == 0 || log.State().Lost:
		return errors.New("that log is damaged or empty, or its node was still catching up")
	case at.Index+1 < first:
		return fmt.Errorf("the backup ends at entry %d, and that log begins at %d: it needs a later backup", at.Index, first)
	}
	return nil
}
