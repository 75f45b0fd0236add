package archive

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errUnprepared = errors.New("it is not mounted, or `islandline archive init` has not been run on it")

// A directory is one of an archive's.
type directory struct {
	fs    vfs.FS
	root  string
	sight atomic.Pointer[sight]
	// A drive that takes no writes may still be read, and Tend can wait longer than a member.
	reading, checking, writing *lane
}

// A sight is what a directory held when it was last looked at.
type sight struct {
	names map[string]bool
	disks []string
	// drive differs once another drive is mounted there.
	drive string
	// unfit says why a copy there counts for nothing, and err why the directory is out of reach.
	unfit, err error
}

func newDirectory(disk vfs.FS, root string) *directory {
	return &directory{fs: disk, root: root, reading: newLane(patience), checking: newLane(tendingPatience), writing: newLane(tendingPatience)}
}

func (d *directory) seen() *sight { return d.sight.Load() }

// hasMounted reports whether a drive was seen at this directory, now or earlier.
func (d *directory) hasMounted(drive string) bool {
	return strings.HasPrefix(drive, fmt.Sprintf("%q ", d.root))
}

func (d *directory) path(name string) string { return d.fs.PathJoin(d.root, subdir, name) }

func (d *directory) look(config *Config) {
	seen, err := ask(d.reading, func() (seen sight, err error) {
		names, err := d.fs.List(d.path(""))
		if err != nil {
			return seen, err
		}
		identity, err := config.IdentityOf(d.path(""))
		if err != nil {
			return seen, err
		}
		seen.names, seen.drive = setOf(names), fmt.Sprintf("%q %q", d.root, identity)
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
	return ask(d.reading, func() ([]byte, error) {
		file, err := d.fs.Open(d.path(c.name))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		return readSpan(c.decrypting(file), offset, length)
	})
}

// open is for Tend.
func (d *directory) open(name string) (*laneFile, error) {
	return d.checking.open(func() (vfs.File, error) { return d.fs.Open(d.path(name)) })
}

// remove is for a file of this node's that is not a copy yet. What it leaves goes the next time.
func (d *directory) remove(name string) {
	_ = d.writing.do(func() error { return d.fs.Remove(d.path(name)) })
}

func readSpan(file io.ReaderAt, offset, length int64) ([]byte, error) {
	data := make([]byte, length)
	_, err := io.ReadFull(io.NewSectionReader(file, offset, length), data)
	return data, err
}
