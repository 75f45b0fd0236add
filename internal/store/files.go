package store

import (
	"bufio"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/store/chunked"
)

// files is the file system as Pebble and the id index get it.
//
// Once the disk has failed it leaves the files as they are: a manifest write
// that reported failure may have happened, so the tables that it names must not
// be cleaned away. Tables are then refused, and other files go nowhere, because
// Pebble would try for ever to make the manifest that it needs to finish opening.
type files struct {
	vfs.FS
	disk *disk
}

// flushCategory is what Pebble calls the tables that it writes from memory.
const flushCategory = "pebble-memtable-flush"

func (f files) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.disk.failure(); err != nil {
		if isTable(name) || isMerge(name) {
			return nil, err
		}
		return vfs.NewMem().Create("nowhere", category)
	}
	// The rows that are being flushed may speak of any page so far, so those go first.
	if category == flushCategory {
		if err := f.disk.shelf.Save(); err != nil {
			f.disk.fail(err)
			return nil, err
		}
	}
	file, err := f.FS.Create(name, category)
	switch {
	case err != nil:
		return nil, err
	case isTable(name) || isMerge(name):
		return buffered(tricklingFile{file, f.disk}), nil
	case strings.HasPrefix(f.PathBase(name), "MANIFEST"):
		return vitalFile{file, f.disk}, nil
	}
	return file, nil
}

func (f files) OpenDir(name string) (vfs.File, error) {
	dir, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return vitalFile{dir, f.disk}, nil
}

func (f files) Remove(name string) error {
	if f.disk.failure() != nil {
		return nil
	}
	return f.FS.Remove(name)
}

// GetDiskUsage names the directory, which the system's own error does not.
func (f files) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(dir)
	if err != nil {
		return usage, fmt.Errorf("measuring the disk of %s: %w", dir, err)
	}
	return usage, nil
}

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }
func isMerge(name string) bool { return strings.HasSuffix(name, chunked.Unfinished) }

// A vitalFile is a manifest or a directory. It tells its errors to the disk and not
// to Pebble, which cannot survive them. Nothing is written after one, and nothing
// more counts as durable.
type vitalFile struct {
	vfs.File
	disk *disk
}

func (f vitalFile) Write(data []byte) (int, error) {
	return len(data), f.try(func() error { _, err := f.File.Write(data); return err })
}

func (f vitalFile) Sync() error { return f.try(f.File.Sync) }

func (f vitalFile) try(write func() error) error {
	if f.disk.failure() == nil {
		if err := write(); err != nil {
			f.disk.fail(err)
		}
	}
	return nil
}

// A tricklingFile waits for its turn before each write.
type tricklingFile struct {
	vfs.File
	disk *disk
}

func (f tricklingFile) Write(data []byte) (int, error) {
	f.disk.trickle.wait(len(data), f.disk.stopped)
	return f.File.Write(data)
}

// A bufferedFile gathers Pebble's writes, which are a system call for each 4 KiB.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func buffered(file vfs.File) vfs.File { return bufferedFile{file, bufio.NewWriterSize(file, 128<<10)} }

func (f bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }
func (f bufferedFile) Close() error                   { return errors.Join(f.buffer.Flush(), f.File.Close()) }
func (f bufferedFile) Sync() error                    { return f.flushThen(f.File.Sync) }
func (f bufferedFile) SyncData() error                { return f.flushThen(f.File.SyncData) }

func (f bufferedFile) SyncTo(length int64) (full bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f bufferedFile) flushThen(sync func() error) error {
	if err := f.buffer.Flush(); err != nil {
		return err
	}
	return sync()
}

// makeDir makes a directory whose name, and so whose files, survive a power cut.
func makeDir(fs vfs.FS, dir string) error {
	parent := fs.PathDir(dir)
	if _, err := fs.Stat(parent); err != nil && parent != dir {
		if err := makeDir(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return chunked.SyncDir(fs, parent)
}
