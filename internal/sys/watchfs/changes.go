package watchfs

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// change lets do make, move or remove some names, if they and their directories
// are as this process left them.
func (f *FS) change(do func() error, paths ...string) error {
	for i, path := range paths {
		paths[i] = filepath.Clean(path)
		dir := filepath.Dir(paths[i])
		if f.lookUp(dir).identity == nil {
			f.watch(dir)
		}
		if err := f.check(dir, paths[i]); err != nil {
			return err
		}
	}
	for _, path := range paths {
		f.update(path, func(w *watched) { w.busy = true })
		defer f.watch(path)
	}
	return f.blame(do())
}

func (f *FS) Create(path string, category vfs.DiskWriteCategory) (created vfs.File, err error) {
	err = f.change(func() error {
		created, err = f.FS.Create(path, category)
		return err
	}, path)
	return created, err
}

func (f *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (opened vfs.File, err error) {
	err = f.change(func() error {
		opened, err = f.FS.OpenReadWrite(path, category, options...)
		return err
	}, path)
	if err != nil {
		return nil, err
	}
	return f.guard(opened, filepath.Clean(path)), nil
}

func (f *FS) Link(from, to string) error {
	return f.change(func() error { return f.FS.Link(from, to) }, to)
}

func (f *FS) Rename(from, to string) error {
	moved := f.lookUp(filepath.Clean(from)).handle
	err := f.change(func() error { return f.FS.Rename(from, to) }, from, to)
	if err == nil && moved != nil {
		moved.path = filepath.Clean(to)
	}
	return err
}

func (f *FS) Remove(path string) error {
	return f.change(func() error { return f.FS.Remove(path) }, path)
}

func (f *FS) RemoveAll(dir string) error {
	f.mu.Lock()
	paths := slices.Collect(maps.Keys(f.watched))
	f.mu.Unlock()
	prefix := filepath.Clean(dir) + string(filepath.Separator)
	inside := slices.DeleteFunc(paths, func(path string) bool { return !strings.HasPrefix(path, prefix) })
	return f.change(func() error { return f.FS.RemoveAll(dir) }, append(inside, dir)...)
}

// A file is checked before each write in place, which is how the log and the
// marks are written. So nothing is acknowledged into one that was already lost.
// It must not be renamed during a write.
type file struct {
	vfs.File
	fs   *FS
	path string
}

func (f *FS) guard(opened vfs.File, path string) *file {
	guarded := &file{opened, f, path}
	f.update(path, func(w *watched) { w.handle = guarded })
	return guarded
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if want := f.fs.lookUp(f.path); want.identity == nil {
		f.fs.lose(f.path, want, "deleted as soon as it was made")
	}
	if err := f.fs.check(f.path); err != nil {
		return 0, err
	}
	n, err := f.File.WriteAt(data, offset)
	if err == nil {
		f.fs.update(f.path, func(w *watched) { w.size = max(w.size, offset+int64(n)) })
	}
	return n, err
}
