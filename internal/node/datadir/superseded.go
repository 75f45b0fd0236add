package datadir

import (
	"errors"
	"io/fs"
	"os"

	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// Supersede gives up a store whose hot state is known to hold nothing that a majority lacks.
func (d Dir) Supersede() error {
	return durable.Rename(durable.Local, d.Store(), d.file(supersededDir))
}

// ClearSuperseded frees the room of such a store, but for its closed volumes, and reports whether there was one.
func (d Dir) ClearSuperseded() (found bool, err error) {
	if _, err := os.Stat(d.file(supersededDir)); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, store.Dismantle(durable.Local, d.file(supersededDir), d.Store())
}
