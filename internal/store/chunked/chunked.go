// Package chunked is the envelope of the store's immutable files.
//
// A file is its body, then the SHA-256 of each [ChunkBytes] of the body, then the
// SHA-256 of that list. The last is the file's hash. Whoever knows it can check
// any one chunk, from any source, without reading the others.
package chunked

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"kestrelsound.coop/islandline/internal/wire"
)

// ChunkBytes is the length of every chunk but the last.
const ChunkBytes = 1 << 20

const hashBytes = sha256.Size

// ErrDamaged means that some bytes are not what their hash says.
var ErrDamaged = errors.New("a file does not match its hash")

// A File names a file and says exactly what is in it.
type File struct {
	Name string
	Size int64 // with the hashes at its end
	Hash [hashBytes]byte
}

// Chunks returns how many the body has.
func (f File) Chunks() int {
	return int((f.Size - hashBytes + ChunkBytes + hashBytes - 1) / (ChunkBytes + hashBytes))
}

// BodyBytes returns the length of the body, which is also where the hashes begin.
func (f File) BodyBytes() int64 { return f.Size - int64(f.Chunks()+1)*hashBytes }

// Append appends what ReadFile reads.
func (f File) Append(to []byte) []byte {
	to = wire.AppendBytes(to, f.Name)
	to = binary.AppendUvarint(to, uint64(f.Size))
	return append(to, f.Hash[:]...)
}

// ReadFile reads a File. It refuses a name that could lead out of a directory.
func ReadFile(r *wire.Reader) (f File) {
	name := r.Bytes(255)
	f.Name = string(name)
	f.Size = int64(r.Uvarint())
	r.Fill(f.Hash[:])
	if len(name) == 0 || name[0] == '.' || bytes.ContainsAny(name, `/\`) || f.Size < hashBytes {
		r.Fail("a file named %q, of %d bytes", f.Name, f.Size)
	}
	return f
}

// Describe learns the hash of a file from its end, without reading the body.
func Describe(name string, size int64, from io.ReaderAt) (File, error) {
	f := File{Name: name, Size: size}
	if size < hashBytes || f.BodyBytes() < 0 {
		return f, f.damaged("is too short")
	}
	if _, err := from.ReadAt(f.Hash[:], size-hashBytes); err != nil {
		return f, err
	}
	_, err := f.Hashes(from)
	return f, err
}

// Hashes returns those of the file's chunks, once it has checked them.
func (f File) Hashes(from io.ReaderAt) ([][hashBytes]byte, error) {
	list := make([]byte, f.Chunks()*hashBytes)
	if _, err := io.ReadFull(io.NewSectionReader(from, f.BodyBytes(), f.Size), list); err != nil {
		return nil, f.cutShort(err)
	}
	if sha256.Sum256(list) != f.Hash {
		return nil, f.damaged("has a wrong list of hashes")
	}
	hashes := make([][hashBytes]byte, f.Chunks())
	for i := range hashes {
		copy(hashes[i][:], list[i*hashBytes:])
	}
	return hashes, nil
}

// Check reads exactly Size bytes, and returns an error unless they are the file.
func (f File) Check(from io.Reader) error {
	body := NewHasher()
	if _, err := io.CopyN(body, from, f.BodyBytes()); err != nil {
		return f.cutShort(err)
	}
	want, hash := body.Trailer()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(from, got); err != nil {
		return f.cutShort(err)
	}
	if hash != f.Hash || !bytes.Equal(got, want) {
		return f.damaged("has changed")
	}
	return nil
}

// Damaged is ErrDamaged, and says of which file.
type Damaged struct {
	File File
	How  string
}

func (d Damaged) Error() string { return fmt.Sprintf("%v: %s %s", ErrDamaged, d.File.Name, d.How) }
func (Damaged) Unwrap() error   { return ErrDamaged }

func (f File) damaged(how string) error { return Damaged{f, how} }

// cutShort leaves alone an error that is not the end of the file.
func (f File) cutShort(err error) error {
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		return f.damaged("ends early")
	}
	return err
}
