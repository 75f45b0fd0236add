package archive

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// patience is the longest that anyone waits for a directory. A dead file server never answers at all.
	patience = 3 * time.Second
	// callsAtOnce keep one disk busy, and bound the threads that a dead one holds.
	callsAtOnce = 8
)

var (
	errSilent     = errors.New("it does not answer")
	errUnprepared = errors.New("it is not mounted, or `islandline archive init` has not been run on it")
)

// A directory is one of an archive's.
type directory struct {
	fs      vfs.FS
	root    string
	sight   atomic.Pointer[sight]
	calls   chan struct{}
	overdue atomic.Int32 // calls that were given up, and have yet to return
}

// A sight is what a directory held when it was last looked at.
type sight struct {
	names map[string]bool
	disks []string
	// unfit says why a copy there counts for nothing, and err why the directory is out of reach.
	unfit, err error
}

func newDirectory(disk vfs.FS, root string) *directory {
	return &directory{fs: disk, root: root, calls: make(chan struct{}, callsAtOnce)}
}

func (d *directory) seen() *sight { return d.sight.Load() }

func (d *directory) path(name string) string { return d.fs.PathJoin(d.root, subdir, name) }

// ask gives up on a call that takes too long, and then fails at once until that has returned.
func ask[Answer any](d *directory, call func() (Answer, error)) (none Answer, _ error) {
	if d.overdue.Load() > 0 {
		return none, errSilent
	}
	deadline := time.After(patience)
	select {
	case d.calls <- struct{}{}:
	case <-deadline:
		return none, errSilent
	}
	var answer Answer
	var err error
	done := make(chan struct{})
	go func() {
		answer, err = call()
		<-d.calls
		close(done)
	}()
	select {
	case <-done:
		return answer, err
	case <-deadline:
	}
	d.overdue.Add(1)
	go func() {
		<-done
		d.overdue.Add(-1)
	}()
	return none, errSilent
}

func (d *directory) look(config *Config) {
	seen, err := ask(d, func() (seen sight, err error) {
		names, err := d.fs.List(d.path(""))
		if err != nil {
			return seen, err
		}
		seen.names = setOf(names)
		seen.disks, seen.unfit = config.DisksOf(d.path(""))
		if own, _ := config.DisksOf(config.DataDir); overlap(own, seen.disks) {
			seen.unfit = errors.New("it is on the same device as the node's data")
		}
		return seen, nil
	})
	if seen.err = err; errors.Is(err, fs.ErrNotExist) {
		seen.err = errUnprepared
	}
	d.sight.Store(&seen)
}

func overlap(some, others []string) bool {
	return slices.ContainsFunc(some, func(disk string) bool { return slices.Contains(others, disk) })
}

func (d *directory) read(c volumeCipher, offset, length int64) ([]byte, error) {
	return ask(d, func() ([]byte, error) {
		file, err := d.fs.Open(d.path(c.name))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		return readSpan(c.decrypting(file), offset, length)
	})
}

func readSpan(file io.ReaderAt, offset, length int64) ([]byte, error) {
	data := make([]byte, length)
	_, err := io.ReadFull(io.NewSectionReader(file, offset, length), data)
	return data, err
}
