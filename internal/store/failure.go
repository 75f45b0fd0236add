package store

import (
	"errors"
	"fmt"
	"io/fs"
	"runtime/debug"
	"strings"
	"syscall"

	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/internal/wire"
)

var (
	// ErrCorrupt means that the files are damaged. Set the directory aside,
	// and heal from the other nodes.
	ErrCorrupt = errors.New("the store is corrupt")
	// ErrNewerFormat means that a later version wrote the store or snapshot.
	// Nothing is wrong with it: run that version.
	ErrNewerFormat = errors.New("a newer version of Islandline wrote this")
	// ErrOlderFormat means that a version from before the first release wrote it.
	ErrOlderFormat = errors.New("an older version of Islandline wrote this")
	// ErrForeign means that a store or snapshot is another region's.
	ErrForeign = errors.New("this belongs to another network or region")
	// ErrBadSnapshot means that a snapshot is damaged or incomplete.
	ErrBadSnapshot = errors.New("the snapshot is damaged")
	// ErrAbandoned ends a view whose wait for the disk has failed: see [View.WaitBy].
	ErrAbandoned = errors.New("the read was given up")
	// ErrClosed is the error of every call after Close.
	ErrClosed = errors.New("the store is closed")
)

// A corruption is ErrCorrupt, and keeps what is known of where it lies.
type corruption struct{ where error }

func (c corruption) Error() string   { return fmt.Sprintf("%v: %v", ErrCorrupt, c.where) }
func (c corruption) Unwrap() []error { return []error{ErrCorrupt, c.where} }

// A failure is the panic with which the books unwind through the ledger, whose
// rules have no place for a disk's errors. None leaves this package.
type failure struct{ error }

// LacksVolume implements [ledger.Lacking]. No rule may go without a volume that is only in an archive.
func (f failure) LacksVolume() bool {
	absent, is := errors.AsType[volume.OutOfReach](f.error)
	return is && !absent.Archived
}

// MetDamagedPage implements [ledger.Rotten].
func (f failure) MetDamagedPage() bool { return errors.As(f.error, new(volume.Damaged)) }

// must unwinds on an error from Pebble.
func must(err error) {
	if err != nil {
		panic(failure{diagnose(err)})
	}
}

// sound unwinds if r was reading damaged bytes.
func sound(r *wire.Reader, what string) {
	if err := r.Err(); err != nil {
		corrupt("%s: %v", what, err)
	}
}

func corrupt(format string, args ...any) {
	panic(failure{fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, args...))})
}

// diagnose tells a disk that refuses (full, forbidden, failing), whose files
// may be sound, from files that are missing or make no sense. Pebble marks
// only some of the latter as corruption.
func diagnose(err error) error {
	var refusal syscall.Errno
	switch {
	case errors.Is(err, volume.ErrOutOfReach), errors.Is(err, ErrAbandoned):
		return err
	case isBadSector(err):
		return corruption{err}
	case errors.As(err, &refusal) && !errors.Is(err, fs.ErrNotExist):
		return err
	case strings.Contains(err.Error(), "unknown format major version"):
		return fmt.Errorf("%w: %v", ErrNewerFormat, err)
	}
	return corruption{err}
}

// isBadSector reports whether a file that opened could not be read. That is how most corruption shows.
func isBadSector(err error) bool {
	failed, ok := errors.AsType[*fs.PathError](err)
	return ok && failed.Op == "read" && errors.Is(failed.Err, syscall.EIO)
}

// explain turns a recovered panic into an error. A broken invariant is never
// ErrCorrupt: every replica would meet it, and all would discard their stores.
func explain(cause any) error {
	if known, ok := cause.(failure); ok {
		return known.error
	}
	return fmt.Errorf("an invariant is broken: %v\n%s", cause, debug.Stack())
}
