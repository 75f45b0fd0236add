// Package disktest makes a file system in memory fail as Linux does.
package disktest

import (
	"io"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Cache is the kernel's page cache over a disk.
//
// When Linux cannot write a page, it fails one sync and marks the page clean.
// The page can still be read, by later processes too, and later syncs succeed
// without writing it. Only writing it again makes it due for the disk. So keep
// the Cache to play a restart, and go back to the disk to play a reboot.
//
// It works byte by byte, which forgives less than whole pages would.
type Cache struct {
	vfs.FS // the disk

	mu     sync.Mutex
	files  map[string]*cached
	doomed func(path string) bool
}

// cached is what the cache has of one file, and the disk has not.
type cached struct {
	path      string
	unwritten map[int64]byte
	failing   bool // the next sync
}

// NewCache returns an empty cache over a disk.
func NewCache(disk vfs.FS) *Cache { return &Cache{FS: disk, files: map[string]*cached{}} }

// FailSync loses the next write to a file that doomed accepts, with all others
// to that file until it is synced. That sync returns EIO.
func (c *Cache) FailSync(doomed func(path string) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.doomed = doomed
}

func (c *Cache) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.Create(path, category)
	if err == nil {
		c.move(path, "")
	}
	return c.wrap(path, file, err)
}

func (c *Cache) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(path, options...)
	return c.wrap(path, file, err)
}

func (c *Cache) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.OpenReadWrite(path, category, options...)
	return c.wrap(path, file, err)
}

func (c *Cache) Rename(from, to string) error {
	err := c.FS.Rename(from, to)
	if err == nil {
		c.move(from, to)
	}
	return err
}

func (c *Cache) Remove(path string) error {
	err := c.FS.Remove(path)
	if err == nil {
		c.move(path, "")
	}
	return err
}

// move gives what is cached of a file another name, or none.
func (c *Cache) move(from, to string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	moved := c.files[from]
	delete(c.files, from)
	delete(c.files, to)
	if moved != nil && to != "" {
		moved.path = to
		c.files[to] = moved
	}
}

func (c *Cache) wrap(path string, onDisk vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.files[path] == nil {
		c.files[path] = &cached{path: path, unwritten: map[int64]byte{}}
	}
	return &file{File: onDisk, cached: c.files[path], cache: c}, nil
}

type file struct {
	vfs.File
	*cached
	cache  *Cache
	offset int64 // of Read and Write
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	if f.cache.doomed != nil && f.cache.doomed(f.path) {
		f.cache.doomed = nil
		f.failing = true
	}
	if !f.failing {
		for at := range f.unwritten {
			if offset <= at && at < offset+int64(len(data)) {
				delete(f.unwritten, at)
			}
		}
		return f.File.WriteAt(data, offset)
	}
	for i, b := range data {
		f.unwritten[offset+int64(i)] = b
	}
	// The disk keeps what it had, and has zeros where the file grew.
	before := make([]byte, len(data))
	_, _ = f.File.ReadAt(before, offset)
	return f.File.WriteAt(before, offset)
}

func (f *file) ReadAt(into []byte, offset int64) (int, error) {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	n, err := f.File.ReadAt(into, offset)
	for at, b := range f.unwritten {
		if offset <= at && at < offset+int64(n) {
			into[at-offset] = b
		}
	}
	return n, err
}

func (f *file) Write(data []byte) (int, error) {
	n, err := f.WriteAt(data, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *file) Read(into []byte) (int, error) {
	n, err := f.ReadAt(into, f.offset)
	f.offset += int64(n)
	if n > 0 && err == io.EOF {
		return n, nil
	}
	return n, err
}

func (f *file) SyncData() error { return f.Sync() }

func (f *file) Sync() error {
	f.cache.mu.Lock()
	defer f.cache.mu.Unlock()
	if f.failing {
		f.failing = false
		return syscall.EIO
	}
	return f.File.Sync()
}
