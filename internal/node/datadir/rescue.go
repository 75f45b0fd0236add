package datadir

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// sectorBytes is the least that a failing device loses.
	sectorBytes = 4 << 10
	rescueBytes = 256 * sectorBytes
)

// Rescue copies a file or a directory from a disk that may be failing. A sector that cannot
// be read becomes zeros, which a log or a store takes for corruption.
func Rescue(disk vfs.FS, from, to string) (badSectors int, err error) {
	r := rescue{disk: disk}
	err = r.copy(from, to)
	return r.badSectors, err
}

type rescue struct {
	disk       vfs.FS
	badSectors int
}

// copy takes a file, or a directory and all that it holds.
func (r *rescue) copy(from, to string) error {
	found, err := r.disk.Stat(from)
	if err != nil {
		return err
	}
	if !found.IsDir() {
		return r.copyFile(from, to)
	}
	names, err := r.disk.List(from)
	if err := errors.Join(err, os.MkdirAll(to, 0o700)); err != nil {
		return err
	}
	for _, name := range names {
		if err := r.copy(filepath.Join(from, name), filepath.Join(to, name)); err != nil {
			return err
		}
	}
	return nil
}

func (r *rescue) copyFile(from, to string) (err error) {
	source, err := r.disk.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	found, err := source.Stat()
	if err != nil {
		return err
	}
	target, err := os.OpenFile(to, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	buffer := make([]byte, min(rescueBytes, found.Size()))
	for offset := int64(0); offset < found.Size(); offset += rescueBytes {
		piece := buffer[:min(rescueBytes, found.Size()-offset)]
		if err := r.read(source, piece, offset); err != nil {
			return err
		}
		if _, err := target.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

func (r *rescue) read(source io.ReaderAt, into []byte, offset int64) error {
	_, err := source.ReadAt(into, offset)
	if !errors.Is(err, syscall.EIO) {
		return err
	}
	for sector := range slices.Chunk(into, sectorBytes) {
		_, err := source.ReadAt(sector, offset)
		if errors.Is(err, syscall.EIO) {
			clear(sector)
			r.badSectors++
		} else if err != nil {
			return err
		}
		offset += sectorBytes
	}
	return nil
}
