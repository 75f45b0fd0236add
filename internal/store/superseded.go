package store

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// Dismantle deletes the hot state of a store that is not open. Its closed volumes, and any that it
// had set aside, pass to the store that takes its place. If it is cut short, it can be run again.
func Dismantle(disk vfs.FS, old, successor string) error {
	kept := disk.PathJoin(successor, orphansDir)
	if err := makeDir(disk, kept); err != nil {
		return err
	}
	for _, dir := range []string{orphansDir, volumesDir} {
		names, err := disk.List(disk.PathJoin(old, dir))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, name := range names {
			if dir == volumesDir && !volume.IsClosed(name) {
				continue
			}
			if err := disk.Rename(disk.PathJoin(old, dir, name), disk.PathJoin(kept, name)); err != nil {
				return err
			}
		}
	}
	if err := chunked.SyncDir(disk, kept); err != nil {
		return err
	}
	return disk.RemoveAll(old)
}
