package store

import (
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// rereads in a row do not all fail by chance on a disk that passes a [Probe].
	rereads = 8
	// maxFailedReads bounds the memory of a node that goes on running on a failing disk.
	maxFailedReads = 1024
)

// FailedReads is a file system that remembers where reads in one directory have failed.
// A bad sector fails in the same place every time, and a fault that passes does not.
type FailedReads struct {
	vfs.FS
	dir string

	mu     sync.Mutex
	places map[extent]bool
}

// An extent is what one read asked for.
type extent struct {
	path   string
	offset int64
	length int
}

// WatchReads returns fs, with a memory of the reads under dir that fail.
func WatchReads(fs vfs.FS, dir string) *FailedReads {
	return &FailedReads{FS: fs, dir: dir, places: map[extent]bool{}}
}

// Passed reports whether some reads have failed, and yet no sector is to blame for any.
func (f *FailedReads) Passed() bool {
	f.mu.Lock()
	places := slices.Collect(maps.Keys(f.places))
	f.mu.Unlock()
	return len(places) > 0 && !slices.ContainsFunc(places, f.staysUnreadable)
}

func (f *FailedReads) staysUnreadable(p extent) bool {
	file, err := f.FS.Open(p.path)
	if err != nil {
		return false // If the store needs that file, its next start will say so.
	}
	defer file.Close()
	into := make([]byte, p.length)
	for range rereads {
		Evict(file, p.offset, p.length)
		if _, err := file.ReadAt(into, p.offset); err == nil || err == io.EOF {
			return false
		}
	}
	return true
}

func (f *FailedReads) note(p extent, err error) {
	if !errors.Is(err, syscall.EIO) {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.places) < maxFailedReads {
		f.places[p] = true
	}
}

// Open is that of the file system beneath.
func (f *FailedReads) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	return f.watch(file, path), err
}

// OpenReadWrite is that of the file system beneath.
func (f *FailedReads) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return f.watch(file, path), err
}

func (f *FailedReads) watch(file vfs.File, path string) vfs.File {
	if file == nil || !strings.HasPrefix(path, f.dir) {
		return file
	}
	return &readFile{File: file, path: path, failed: f}
}

// A readFile tells of its reads that fail.
type readFile struct {
	vfs.File
	path   string
	next   int64 // where Read goes on
	failed *FailedReads
}

func (f *readFile) ReadAt(into []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(into, offset)
	f.failed.note(extent{f.path, offset, len(into)}, err)
	return n, err
}

func (f *readFile) Read(into []byte) (int, error) {
	n, err := f.File.Read(into)
	f.failed.note(extent{f.path, f.next, len(into)}, err)
	f.next += int64(n)
	return n, err
}
