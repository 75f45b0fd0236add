package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// fillingFile is in the directory from before a founding or a restore writes anything there
// until that is done, or the node starts. So what lies beside it has never been used.
const fillingFile = "filling"

// Fill calls write to put a first ledger in an empty directory. If it is killed at any step, it can be run again.
func (d Dir) Fill(write func() error) error {
	marker := d.file(fillingFile)
	if _, err := os.Stat(marker); err != nil {
		if err := d.CheckEmpty(); err != nil {
			return err
		}
	}
	if err := durable.MakeDir(durable.Local, d.Path, 0o700); err != nil {
		return err
	}
	lock, err := d.FS.Lock(marker)
	if err != nil {
		return fmt.Errorf("another command may be filling %s: %w", d.Path, err)
	}
	defer lock.Close()
	if err := errors.Join(durable.Sync(durable.Local, d.Path), d.clearUnfinished()); err != nil {
		return err
	}
	err = write()
	if err == nil || d.CheckEmpty() == nil {
		return errors.Join(err, d.EndFilling())
	}
	return err
}

// clearUnfinished empties the directory, unless the last step was taken, which is to write the log.
func (d Dir) clearUnfinished() error {
	if log, err := raftlog.Peek(d.FS, d.Log()); err != nil || log.Owner != "" {
		return errors.Join(err, d.CheckEmpty(), d.EndFilling())
	}
	return errors.Join(os.RemoveAll(d.Store()), os.RemoveAll(d.Log()))
}

// EndFilling removes the marker that Fill wrote, if it is still there.
func (d Dir) EndFilling() error {
	if _, err := os.Stat(d.file(fillingFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return durable.Remove(durable.Local, d.file(fillingFile))
}
