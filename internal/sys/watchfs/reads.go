package watchfs

import (
	"cmp"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// blame returns the loss that explains a missing name, if there is one, and otherwise err.
// A caller that cannot find a file of its own would conclude that its data is corrupt,
// though the data may be sound and merely unmounted.
func (f *FS) blame(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(f.Check(), err)
	}
	return err
}

func (f *FS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := f.FS.Open(path, options...)
	return opened, f.blame(err)
}

func (f *FS) OpenDir(path string) (vfs.File, error) {
	opened, err := f.FS.OpenDir(path)
	return opened, f.blame(err)
}

func (f *FS) List(dir string) ([]string, error) {
	names, err := f.FS.List(dir)
	return names, f.blame(err)
}

func (f *FS) Stat(path string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(path)
	return info, f.blame(err)
}

func (f *FS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	return usage, f.blame(err)
}
