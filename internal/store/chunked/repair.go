package chunked

import (
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A file's pieces are its trailer and its chunks. Piece 0 is the trailer, which must be
// known before any other can be checked, and piece n is the nth chunk.

// Pieces returns how many the file has.
func (f File) Pieces() int { return f.Chunks() + 1 }

// Span returns where a piece lies in the file.
func (f File) Span(piece int) (offset, length int64) {
	if piece == 0 {
		return f.BodyBytes(), f.Size - f.BodyBytes()
	}
	offset = int64(piece-1) * ChunkBytes
	return offset, min(ChunkBytes, f.BodyBytes()-offset)
}

// isPiece reports whether some bytes are a piece. All but the first need the trailer.
func (f File) isPiece(piece int, data, trailer []byte) bool {
	if _, length := f.Span(piece); int64(len(data)) != length {
		return false
	}
	if piece == 0 {
		list, last := data[:len(data)-hashBytes], data[len(data)-hashBytes:]
		return sha256.Sum256(list) == f.Hash && [hashBytes]byte(last) == f.Hash
	}
	return sha256.Sum256(data) == [hashBytes]byte(trailer[(piece-1)*hashBytes:])
}

// AppendPiece appends a piece that it has checked. Otherwise it appends nothing, and if the
// piece is wrong the error is Damaged.
func (f File) AppendPiece(to []byte, from io.ReaderAt, piece int) (_ []byte, err error) {
	var trailer []byte
	if piece > 0 {
		if trailer, err = f.appendPiece(nil, from, 0, nil); err != nil {
			return to, err
		}
	}
	return f.appendPiece(to, from, piece, trailer)
}

func (f File) appendPiece(to []byte, from io.ReaderAt, piece int, trailer []byte) ([]byte, error) {
	offset, length := f.Span(piece)
	to = slices.Grow(to, int(length))
	data := to[len(to):][:length]
	read, err := from.ReadAt(data, offset)
	if err != nil && err != io.EOF && !errors.Is(err, syscall.EIO) {
		return to, err
	}
	if !f.isPiece(piece, data[:read], trailer) {
		return to, f.damaged("has a bad chunk")
	}
	return to[:len(to)+read], nil
}

// A Repair makes a file on the disk exactly what a File says. It checks each piece, and
// fetches those that are wrong. So one procedure fetches a new file, resumes one that a
// crash interrupted, and repairs one that has been corrupted while others are reading it.
type Repair struct {
	File
	disk    vfs.File
	fresh   bool // there was no file, so there is nothing to check
	next    int  // the piece
	trailer []byte
}

// BeginRepair makes the file if there is none. The Repair must be closed.
func BeginRepair(fs vfs.FS, path string, f File) (*Repair, error) {
	_, absent := fs.Stat(path)
	disk, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &Repair{File: f, disk: disk, fresh: absent != nil}, nil
}

// A Source fetches a piece from elsewhere. It may try several places, until the bytes pass.
type Source func(piece int, pass func([]byte) bool) ([]byte, error)

// Fetch returns one piece, which it has checked.
func (f File) Fetch(source Source, piece int) ([]byte, error) {
	trailer, err := f.fetchAfter(source, 0, nil)
	if err != nil || piece == 0 {
		return trailer, err
	}
	return f.fetchAfter(source, piece, trailer)
}

func (f File) fetchAfter(source Source, piece int, trailer []byte) ([]byte, error) {
	return source(piece, func(data []byte) bool { return f.isPiece(piece, data, trailer) })
}

// Copy writes the whole file, and no byte that it has not checked.
func (f File) Copy(to io.Writer, source Source) error {
	trailer, err := f.fetchAfter(source, 0, nil)
	for piece := 1; piece < f.Pieces() && err == nil; piece++ {
		var chunk []byte
		if chunk, err = f.fetchAfter(source, piece, trailer); err == nil {
			_, err = to.Write(chunk)
		}
	}
	if err == nil {
		_, err = to.Write(trailer)
	}
	return err
}

// Step sees to the next piece, and returns its length. After an error it may be tried again.
func (r *Repair) Step(source Source) (bytes int, err error) {
	offset, length := r.Span(r.next)
	var data []byte
	if !r.fresh {
		data, err = r.appendPiece(nil, r.disk, r.next, r.trailer)
	}
	if r.fresh || errors.Is(err, ErrDamaged) {
		data, err = r.fetch(source, offset)
	}
	if err == nil && r.next == r.Pieces()-1 {
		err = r.disk.Sync()
	}
	if err != nil {
		return 0, err
	}
	if r.next == 0 {
		r.trailer = data
	}
	r.next++
	return int(length), nil
}

func (r *Repair) fetch(source Source, offset int64) ([]byte, error) {
	data, err := r.fetchAfter(source, r.next, r.trailer)
	if err != nil {
		return nil, err
	}
	if _, err := r.disk.WriteAt(data, offset); err != nil {
		return nil, err
	}
	// The disk begins on it now, so that the raft log's syncs never queue behind much.
	_, err = r.disk.SyncTo(offset + int64(len(data)))
	return data, err
}

// Done reports whether the file is right, and durable but for its name.
func (r *Repair) Done() bool { return r.next == r.Pieces() }

// Close leaves the file as far as it has got.
func (r *Repair) Close() error { return r.disk.Close() }
