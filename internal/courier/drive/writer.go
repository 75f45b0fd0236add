package drive

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// fileBytes is where one file ends and the next begins. It bounds what a broken
// directory entry loses, and what a part-settled file keeps from being cleared.
const fileBytes = 8 << 20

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
func (d *Drive) createFile(path string) (writableFile, error) {
	if err := d.makeDir(filepath.Dir(path)); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return nil, err
	}
	_ = file.Chmod(d.fileMode()) // See makeDir.
	return file, nil
}

// makeDir makes one of the root's directories. The next office's user may have another
// number, so whoever may use the drive itself may use what is made on it.
func (d *Drive) makeDir(dir string) error {
	if err := noLink(dir); err != nil {
		return err
	}
	if err := durable.MakeDir(d.disk, dir, 0o755); err != nil {
		return err
	}
	for _, made := range []string{filepath.Dir(d.root), d.root, dir} {
		_ = os.Chmod(made, d.mode) // FAT has no permissions, and another user may have made it.
	}
	return nil
}

func (d *Drive) fileMode() fs.FileMode { return d.mode & 0o666 }

// A writer puts parcels in files of one stream each. A parcel counts as
// written only once its file has been synced.
type writer struct {
	*Drive
	region  charter.RegionID // that is loading
	written *Loaded

	file    writableFile
	path    string
	infix   string
	pending []ParcelName
	bytes   int64
}

func (w *writer) add(piece cargo.Piece, parcel ParcelName) error {
	span := piece.Parcel.Span
	infix := w.infixFor(span)
	if w.file != nil && (span.Stream != w.pending[0].Span.Stream || infix != w.infix || w.bytes >= fileBytes) {
		if err := w.finish(); err != nil {
			return err
		}
	}
	if w.file == nil {
		name := nameFor(span.Stream.Source) + "-" + span.Stream.Kind.String() + infix + rand.Text()[:8] + suffix
		w.path, w.infix = filepath.Join(w.root, dirFor(span.Stream.Destination), name), infix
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

// infixFor returns what stands between the kind and the random part in the name of a parcel's file.
func (w *writer) infixFor(parcel cargo.Span) string {
	if parcel.Stream.Source == w.region {
		return "-"
	}
	// A run of the manifest shares a file. A parcel that has come since has its own.
	bounds := parcel.Records
	if runs := w.written.Unsettled[parcel.Stream]; runs != nil {
		for run := range runs.All() {
			if run.First <= bounds.First && bounds.End <= run.End {
				bounds = run
			}
		}
	}
	return relayedMark + fmt.Sprintf(boundsFormat, bounds.First, bounds.End)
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
