package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A kept log shares its segments with the living one by hard links, so keeping takes no time and no
// room, and works on files with bad sectors. The living log may delete a shared segment, but must never
// reuse it. An empty file in its directory, named for the last such segment, tells later openings so.
const sharedSuffix = ".shared"

// Keep makes a new directory that holds the log as it was opened, unless that directory exists.
// It is due before any write. The directory is made through files, which may differ from the log's own.
func (l *Log) Keep(files vfs.FS, dir string) error {
	var opened []uint32
	for _, s := range l.segments[:len(l.segments)-1] {
		opened = append(opened, s.number)
	}
	return l.keep(opened, files, dir)
}

// Keep is as in Log, for one that is locked and not open.
func Keep(files vfs.FS, from, to string) error {
	l := &Log{options: Options{FS: files, Dir: from}}
	numbers, err := l.list()
	if err != nil {
		return err
	}
	return l.keep(numbers, files, to)
}

func (l *Log) keep(segments []uint32, files vfs.FS, dir string) error {
	if len(segments) == 0 {
		return nil
	}
	parent := files.PathDir(dir)
	_, err := files.Stat(dir)
	if errors.Is(err, fs.ErrNotExist) {
		err = l.link(segments, files, files.PathJoin(parent, ".keeping"), dir)
	}
	if err != nil {
		return fmt.Errorf("keeping the raft log in %s: %w", dir, err)
	}
	return SyncDir(files, parent)
}

func (l *Log) link(segments []uint32, files vfs.FS, temporary, dir string) error {
	if err := l.noteShared(slices.Max(segments)); err != nil {
		return err
	}
	if err := files.RemoveAll(temporary); err != nil {
		return err
	}
	if err := MakeDir(files, temporary); err != nil {
		return err
	}
	for _, number := range segments {
		path := l.path(number)
		if err := vfs.LinkOrCopy(files, path, files.PathJoin(temporary, files.PathBase(path))); err != nil {
			return err
		}
	}
	if err := SyncDir(files, temporary); err != nil {
		return err
	}
	return files.Rename(temporary, dir)
}

func (l *Log) noteShared(through uint32) error {
	files := l.options.FS
	note, err := files.Create(files.PathJoin(l.options.Dir, fmt.Sprint(through, sharedSuffix)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.shared = through
	return errors.Join(note.Sync(), note.Close(), SyncDir(files, l.options.Dir))
}

// lastShared finds the last shared segment from the names in a log's directory.
func lastShared(names []string) (last uint32) {
	for _, name := range names {
		digits, isNote := strings.CutSuffix(name, sharedSuffix)
		if number, err := strconv.ParseUint(digits, 10, 32); isNote && err == nil {
			last = max(last, uint32(number))
		}
	}
	return last
}
