package consensus

import (
	"errors"
	"fmt"
)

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
