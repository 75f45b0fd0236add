package drive

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/durable"
)

// fileBytes is where one file ends and the next begins. It bounds what a broken
// directory entry loses, and what a part-settled file keeps from being cleared.
const fileBytes = 8 << 20

// relayedMark is in the name of a file that another region than its source wrote.
const relayedMark = "-via-"

func (f file) isRelayed() bool {
	return strings.Contains(strings.ToLower(filepath.Base(f.path)), relayedMark)
}

var (
	// ErrFull means that the drive had no room for the rest. What it holds is sound.
	ErrFull = errors.New("the drive is full")
	// ErrUnwritable is any other failure of the drive, as opposed to the region.
	ErrUnwritable = errors.New("the drive cannot be written")
)

type writableFile interface {
	io.WriteCloser
	Truncate(size int64) error
	Sync() error
}

// createFile makes a new file in one of the root's directories. With O_EXCL, not even
// a link under its name is followed.
func createFile(path string) (writableFile, error) {
	if err := noLink(filepath.Dir(path)); err != nil {
		return nil, err
	}
	if err := durable.MakeDir(durable.Local, filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
}

// A writer puts parcels in files of one stream each. A parcel counts as
// written only once its file has been synced.
type writer struct {
	*Drive
	region  charter.RegionID // that is loading
	written *Loaded

	file    writableFile
	path    string
	pending []ParcelName
	bytes   int64
}

func (w *writer) add(piece cargo.Piece, parcel ParcelName) error {
	span := piece.Parcel.Span
	if w.file != nil && (span.Stream != w.pending[0].Span.Stream || w.bytes >= fileBytes) {
		if err := w.finish(); err != nil {
			return err
		}
	}
	if w.file == nil {
		w.path = filepath.Join(w.root, dirFor(span.Stream.Destination), w.newName(span.Stream))
		file, err := w.create(w.path)
		if err != nil {
			return explain(err)
		}
		w.file = file
	}
	if _, err := w.file.Write(piece.Frame); err != nil {
		// Half a frame would be reported as damage at every harbour.
		_ = w.file.Truncate(w.bytes)
		_ = w.finish()
		return explain(err)
	}
	w.pending, w.bytes = append(w.pending, parcel), w.bytes+int64(len(piece.Frame))
	return nil
}

func (w *writer) newName(stream certificate.Stream) string {
	separator := "-"
	if stream.Source != w.region {
		separator = relayedMark
	}
	return nameFor(stream.Source) + "-" + stream.Kind.String() + separator + rand.Text()[:8] + suffix
}

// finish makes the open file durable, if there is one.
func (w *writer) finish() error {
	if w.file == nil {
		return nil
	}
	err := errors.Join(w.file.Sync(), w.file.Close())
	if err == nil {
		err = durable.Sync(w.disk, w.path)
	}
	if err == nil {
		w.written.add(w.region, w.pending, uint64(w.bytes))
	}
	// After a failed sync the file still reads back whole, from the kernel's cache.
	if w.bytes == 0 || err != nil {
		_ = durable.Remove(w.disk, w.path)
	}
	w.file, w.pending, w.bytes = nil, nil, 0
	return explain(err)
}

// writeNotices replaces the notices that a region left on the drive before.
func (d *Drive) writeNotices(from charter.RegionID, frames []byte) error {
	path := filepath.Join(d.root, noticesDir, nameFor(from)+suffix)
	if err := noLink(filepath.Dir(path)); err != nil {
		return explain(err)
	}
	os.Remove(path + ".new") // A load that was interrupted may have left it.
	file, err := d.create(path + ".new")
	if err != nil {
		return explain(err)
	}
	_, err = file.Write(frames)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = durable.Rename(d.disk, path+".new", path)
	}
	if err != nil {
		os.Remove(path + ".new")
	}
	return explain(err)
}

// isOnDrive syncs a file that a load has found, since one that was killed may have only written it.
// What is read next comes from the drive, and not from a cache that a failed sync has left clean.
func (d *Drive) isOnDrive(f file) bool {
	if durable.Sync(d.disk, f.path) != nil {
		return false
	}
	dropCache(f.path)
	return true
}

func explain(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		return ErrFull
	} else if err != nil {
		return fmt.Errorf("%w: %w", ErrUnwritable, err)
	}
	return nil
}
