package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

const (
	// bufferBytes spares a slow drive many small writes.
	bufferBytes = 128 << 10
	// defaultPieceBytes is half of what a file on FAT may hold.
	defaultPieceBytes = 2 << 30
)

// A long file is kept in pieces: NAME, NAME.1, NAME.2 and so on.
func piecePath(path string, number int) string {
	if number == 0 {
		return path
	}
	return fmt.Sprint(path, ".", number)
}

// laterPieces counts those after the first.
func (d Dir) laterPieces(path string) (count int, err error) {
	for ; ; count++ {
		if _, err := d.FS.Stat(piecePath(path, count+1)); errors.Is(err, fs.ErrNotExist) {
			return count, nil
		} else if err != nil {
			return 0, err
		}
	}
}

// create makes a synced file of what write writes, under a name that does not count yet.
func (d Dir) create(partial string, write func(io.Writer) error) error {
	if err := d.remove(d.path(partial)); err != nil {
		return err
	}
	pieces := &pieceWriter{dir: d, path: d.path(partial)}
	buffer := bufio.NewWriterSize(pieces, bufferBytes)
	err := write(buffer)
	return errors.Join(buffer.Flush(), pieces.finish(), err) // If the drive is at fault, it says so first.
}

// name makes a created file count, durably. The first piece is named last, so the file is whole if that is there.
func (d Dir) name(partial, path string) error {
	later, err := d.laterPieces(d.path(partial))
	if err == nil {
		err = d.remove(path)
	}
	for number := 1; number <= later && err == nil; number++ {
		err = durable.Rename(d.FS, piecePath(d.path(partial), number), piecePath(path, number))
	}
	if err != nil {
		return err
	}
	return durable.Rename(d.FS, d.path(partial), path)
}

// put makes a file that is whole or absent.
func (d Dir) put(path string, write func(io.Writer) error) error {
	if err := d.create(partialFile, write); err != nil {
		return err
	}
	return d.name(partialFile, path)
}

// remove deletes whatever there is of a file: its first piece, and then the others from the end.
func (d Dir) remove(path string) error {
	later, err := d.laterPieces(path)
	if err != nil {
		return err
	}
	if err := durable.Remove(d.FS, path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for ; later > 0 && err == nil; later-- {
		err = durable.Remove(d.FS, piecePath(path, later))
	}
	return err
}

func (d Dir) read(path string) ([]byte, error) {
	file := &pieceReader{dir: d, path: path}
	defer file.Close()
	return io.ReadAll(file)
}

type pieceWriter struct {
	dir   Dir
	path  string
	begun int
	file  vfs.File
	room  int64
}

func (w *pieceWriter) Write(data []byte) (written int, err error) {
	for written < len(data) {
		if w.room == 0 {
			if err := w.next(); err != nil {
				return written, err
			}
		}
		n, err := w.file.Write(data[written:][:min(int64(len(data)-written), w.room)])
		written, w.room = written+n, w.room-int64(n)
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (w *pieceWriter) next() error {
	if err := w.finish(); err != nil {
		return err
	}
	file, err := w.dir.FS.Create(piecePath(w.path, w.begun), vfs.WriteCategoryUnspecified)
	if err == nil {
		w.file, w.begun, w.room = file, w.begun+1, cmp.Or(w.dir.PieceBytes, defaultPieceBytes)
	}
	return err
}

func (w *pieceWriter) finish() error {
	file := w.file
	if file == nil {
		return nil
	}
	w.file = nil
	return errors.Join(file.Sync(), file.Close())
}

type pieceReader struct {
	dir   Dir
	path  string
	begun int
	file  vfs.File
	// uncached reads the drive itself, since a sound copy in memory would hide rot there.
	uncached bool
}

func (r *pieceReader) Read(into []byte) (int, error) {
	for {
		if r.file == nil {
			file, err := r.dir.FS.Open(piecePath(r.path, r.begun))
			if r.begun > 0 && errors.Is(err, fs.ErrNotExist) {
				return 0, io.EOF
			} else if err != nil {
				return 0, err
			}
			if r.file, r.begun = file, r.begun+1; r.uncached {
				store.Evict(file, 0, 0) // A length of zero is all of it.
			}
		}
		n, err := r.file.Read(into)
		if err != io.EOF {
			return n, err
		}
		if err := r.Close(); n > 0 || err != nil {
			return n, err
		}
	}
}

func (r *pieceReader) Close() error {
	file := r.file
	if file == nil {
		return nil
	}
	r.file = nil
	return file.Close()
}

// A decrypter holds its file open only from the first read to the last, since a snapshot
// is made of thousands. Its errors name the file.
type decrypter struct {
	file    pieceReader
	plain   io.Reader
	failure error
}

func (d Dir) decrypt(path string) *decrypter {
	return &decrypter{file: pieceReader{dir: d, path: path}}
}

func (r *decrypter) Read(into []byte) (n int, err error) {
	if r.plain == nil && r.failure == nil {
		r.failure = r.open()
	}
	if r.failure != nil {
		return 0, r.failure
	}
	n, err = r.plain.Read(into)
	switch {
	case err == io.EOF:
		r.Close()
		r.plain = bytes.NewReader(nil)
	case err != nil:
		r.failure = r.damaged(err)
		err = r.failure
	}
	return n, err
}

func (r *decrypter) open() (err error) {
	if _, err := r.file.dir.FS.Stat(r.file.path); err != nil {
		return err
	}
	r.plain, err = r.file.dir.Key.Decrypt(&r.file)
	if errors.Is(err, ErrOtherKey) {
		return fmt.Errorf("%s: %w, or is damaged", r.file.path, err)
	} else if err != nil {
		return r.damaged(err)
	}
	return nil
}

func (r *decrypter) damaged(how error) error {
	return fmt.Errorf("%s is damaged: %v", r.file.path, how)
}

func (r *decrypter) Close() error { return r.file.Close() }
