package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	probeFile  = "probe"
	probeBytes = 4 << 10
	// probeReads are enough to meet a fault that fails one read in ten.
	probeReads = 64
)

// Probe returns an error unless the disk that holds dir can give back a sector that it has just taken.
// While it cannot, a read that fails says nothing of the store: the whole device may have come loose.
func Probe(fs vfs.FS, dir string) error {
	if err := probe(fs, dir); err != nil {
		return fmt.Errorf("the disk of %s is not working, so the store is left as it is: %w", dir, err)
	}
	return nil
}

func probe(fs vfs.FS, dir string) error {
	if err := fs.MkdirAll(dir, 0o700); err != nil { // A condemned store may have been deleted.
		return err
	}
	path := fs.PathJoin(dir, probeFile)
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(readBack(file), file.Close(), fs.Remove(path))
}

func readBack(file vfs.File) error {
	sector := make([]byte, probeBytes)
	if _, err := file.WriteAt(sector, 0); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	for range probeReads {
		Evict(file, 0, len(sector))
		if _, err := file.ReadAt(sector, 0); err != nil {
			return err
		}
	}
	return nil
}
