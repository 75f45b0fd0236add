package volume

import (
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/store/chunked"
)

// An orphan is a volume that lies beyond the end of the history that Load is given. Mostly a crash has lost
// the rows that spoke of it, and the log writes it again. But rows that damage has taken back look just the same,
// and the volume may then be the last copy. So an orphan is kept until the shelf has closed or been given that volume.

// parseName returns zero for a name that is no volume's.
func parseName(name string) (number uint64, closed bool) {
	digits, _, _ := strings.Cut(name, ".")
	number, _ = strconv.ParseUint(digits, 10, 64)
	if closed = name == closedName(number); !closed && name != openName(number) {
		return 0, false
	}
	return number, closed
}

func (s *Shelf) orphanPath(name string) string { return s.fs.PathJoin(s.orphanDir, name) }

// keepOrphan gives a file of the shelf a second name. Of two that have one name, the longer begins with the shorter, and is kept.
func (s *Shelf) keepOrphan(name string) error {
	found, err := s.fs.Stat(s.path(name))
	if err != nil {
		return err
	}
	if kept, err := s.fs.Stat(s.orphanPath(name)); err == nil && kept.Size() >= found.Size() {
		return nil
	}
	if err := s.fs.MkdirAll(s.orphanDir, 0o700); err != nil {
		return err
	}
	if err := chunked.SyncDir(s.fs, s.fs.PathDir(s.orphanDir)); err != nil {
		return err
	}
	_ = s.fs.Remove(s.orphanPath(name)) // There is seldom one.
	if err := vfs.LinkOrCopy(s.fs, s.path(name), s.orphanPath(name)); err != nil {
		return err
	}
	return chunked.SyncDir(s.fs, s.orphanDir)
}

func (s *Shelf) setAside(name string) error {
	if err := s.keepOrphan(name); err != nil {
		return err
	}
	return s.fs.Remove(s.path(name))
}

// reopen goes on in a volume that was finished, though the commit that closed it is lost.
func (s *Shelf) reopen(number uint64) error {
	if err := s.keepOrphan(closedName(number)); err != nil {
		return err
	}
	return s.fs.Rename(s.path(closedName(number)), s.path(openName(number)))
}

// syncClosed makes a closed volume's name durable, and then lets its orphans go.
func (s *Shelf) syncClosed(number uint64) error {
	if err := chunked.SyncDir(s.fs, s.dir); err != nil {
		return err
	}
	s.dropOrphans(func(orphan uint64) bool { return orphan == number })
	return nil
}

// dropOrphans does its best, since one that stays only takes room.
func (s *Shelf) dropOrphans(isOnShelf func(number uint64) bool) {
	names, _ := s.fs.List(s.orphanDir) // Most stores have no such directory.
	for _, name := range names {
		if number, _ := parseName(name); isOnShelf(number) {
			_ = s.fs.Remove(s.orphanPath(name))
		}
	}
}
