package raftlog

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Peek returns the state that Open would find in dir, and changes nothing there.
// The state is zero if no record can be read.
func Peek(files vfs.FS, dir string) (State, error) {
	l := &Log{options: Options{FS: files, Dir: dir}}
	numbers, err := l.list()
	if errors.Is(err, fs.ErrNotExist) {
		return State{}, nil
	}
	if err != nil {
		return State{}, err
	}
	for _, number := range slices.Backward(numbers) {
		s := &segment{number: number}
		if err := l.replay(s, new(foundRecord)); err != nil {
			return State{}, err
		}
		if s.written {
			break
		}
	}
	return l.state, nil
}
