package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
	"kestrelsound.coop/islandline/internal/durable"
)

// fillingFile is in DataDir from before a founding or a restore writes anything there
// until that is done, or the node starts. So what lies beside it has never been used.
const fillingFile = "filling"

// fill has write fill an empty DataDir. If it is killed at any step, it can be run again.
func (c Config) fill(write func() error) error {
	marker := c.path(fillingFile)
	if _, err := os.Stat(marker); err != nil {
		if err := c.checkEmpty(); err != nil {
			return err
		}
	}
	if err := durable.MakeDir(durable.Local, c.DataDir, 0o700); err != nil {
		return err
	}
	lock, err := c.fs().Lock(marker)
	if err != nil {
		return fmt.Errorf("another command may be filling %s: %w", c.DataDir, err)
	}
	defer lock.Close()
	if err := errors.Join(durable.Sync(durable.Local, c.DataDir), c.clearUnfinished()); err != nil {
		return err
	}
	err = write()
	if err == nil || c.checkEmpty() == nil {
		return errors.Join(err, c.endFilling())
	}
	return err
}

// HoldsLedger reports whether DataDir holds anything that a restore would not write over.
func (c Config) HoldsLedger() bool {
	_, err := os.Stat(c.path(fillingFile))
	log, _ := raftlog.Peek(c.fs(), c.path(logDir))
	return c.checkEmpty() != nil && (err != nil || log.Owner != "")
}

// SetAside empties a stopped node's DataDir without deleting anything, and returns where its ledger now is.
func (c Config) SetAside() (aside string, err error) {
	unlock, err := c.lockStopped()
	if err != nil {
		return "", err
	}
	defer unlock()
	names := []string{logDir, storeDir, condemnedFile, unreadFile}
	entries, err := os.ReadDir(c.DataDir)
	if err != nil {
		return "", err
	}
	for _, entry := range entries { // They are of the same history, and would raise alarms in the next.
		if name := entry.Name(); isKeptCopy(name) {
			names = append(names, name)
		}
	}
	return c.moveAside(foreignPrefix, names...)
}

func isKeptCopy(name string) bool {
	return strings.HasPrefix(name, asidePrefix) || strings.HasPrefix(name, keptPrefix) || strings.HasPrefix(name, keptLogPrefix)
}

// clearUnfinished empties DataDir, unless the last step was taken, which is to write the log.
func (c Config) clearUnfinished() error {
	if log, err := raftlog.Peek(c.fs(), c.path(logDir)); err != nil || log.Owner != "" {
		return errors.Join(err, c.checkEmpty(), c.endFilling())
	}
	return errors.Join(os.RemoveAll(c.path(storeDir)), os.RemoveAll(c.path(logDir)))
}

func (c Config) endFilling() error {
	if _, err := os.Stat(c.path(fillingFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return durable.Remove(durable.Local, c.path(fillingFile))
}
