// Package osfile gives files one behaviour on Linux, macOS and Windows.
//
// Locks are advisory, and end when their file is closed or its process dies. A file that
// was opened here can be renamed or removed while it is open, which Windows otherwise forbids.
package osfile

import (
	"errors"
	"os"
)

// ErrLocked means that another holds a lock.
var ErrLocked = errors.New("the file is locked")

// A LockKind says who else may hold a lock.
type LockKind int

const (
	Exclusive LockKind = iota
	Shared
)

// Open opens a file for reading.
func Open(path string) (*os.File, error) { return OpenFile(path, os.O_RDONLY, 0) }

func openBoth(inName, outName string) (in, out *os.File, err error) {
	if in, err = os.OpenFile(inName, os.O_RDWR, 0); err != nil {
		return nil, nil, err
	}
	if out, err = os.OpenFile(outName, os.O_RDWR, 0); err != nil {
		in.Close()
		return nil, nil, err
	}
	return in, out, nil
}
