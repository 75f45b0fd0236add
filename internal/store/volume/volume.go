// Package volume keeps a region's history in files.
//
// History is a row of pages, numbered from 1, and a volume is a run of them. Pages are
// added to the last volume, which is open. Once closed, a volume never changes and is
// the same file on every replica, so it can be fetched from any of them, copied into a
// backup once, or moved off the node.
//
// A closed volume is a [chunked] file whose body is its pages. A page is
//
//	content    4,092 bytes, which mean nothing to this package
//	checksum   4 bytes, big-endian: CRC-32C of the content, begun from the page's number
//
// so one page can be checked alone, and the whole file against the root in its [Label].
package volume

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/wire"
)

const (
	// PageBytes is a page's length in a file, which is also what a disk reads at once.
	PageBytes = 4096
	// ContentBytes is what a page holds.
	ContentBytes = PageBytes - 4
)

// A Page is content and its checksum.
type Page [PageBytes]byte

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(page []byte, number uint64) uint32 {
	return crc32.Update(uint32(number), castagnoli, page[:ContentBytes])
}

// Fill makes the page with a number, padding its content with zeros.
func (p *Page) Fill(number uint64, content []byte) {
	clear(p[copy(p[:ContentBytes], content):])
	binary.BigEndian.PutUint32(p[ContentBytes:], checksum(p[:], number))
}

func isSound(page []byte, number uint64) bool {
	return binary.BigEndian.Uint32(page[ContentBytes:]) == checksum(page, number)
}

// A Hash is a SHA-256.
type Hash = [sha256.Size]byte

// A Label says exactly what is in a closed volume. Each holds the hash of the one
// before, so whoever vouches for a label vouches for all history up to its end.
type Label struct {
	Number     uint64 // from 1
	First, End uint64 // its first page, and the next volume's
	Root       Hash   // of its file
	Previous   Hash   // zero for the first
}

// Beginning stands before the first volume.
var Beginning = Label{End: 1}

// Next returns the label of the volume that follows.
func (l Label) Next(end uint64, root Hash) Label {
	return Label{Number: l.Number + 1, First: l.End, End: end, Root: root, Previous: l.Hash()}
}

// Hash returns the SHA-256 of what Append appends, or zero for the Beginning.
func (l Label) Hash() Hash {
	if l == Beginning {
		return Hash{}
	}
	return sha256.Sum256(l.Append(nil))
}

// Append appends the three numbers as varints, and then the two hashes.
func (l Label) Append(to []byte) []byte {
	for _, number := range []uint64{l.Number, l.First, l.End} {
		to = binary.AppendUvarint(to, number)
	}
	return append(append(to, l.Root[:]...), l.Previous[:]...)
}

// AppendLabel reads what Append wrote, and adds it to some labels if it follows them.
func AppendLabel(labels []Label, raw []byte) ([]Label, error) {
	r := wire.NewReader(raw)
	l := Label{Number: r.Uvarint(), First: r.Uvarint(), End: r.Uvarint()}
	r.Fill(l.Root[:])
	r.Fill(l.Previous[:])
	const mostPages = 1 << 40
	if r.Close() != nil || l.End <= l.First || l.End > mostPages || l != Last(labels).Next(l.End, l.Root) {
		return nil, fmt.Errorf("the label of volume %d does not follow from those before", len(labels)+1)
	}
	return append(labels, l), nil
}

// File describes the volume's file.
func (l Label) File() chunked.File {
	body := int64(l.End-l.First) * PageBytes
	chunks := (body + chunked.ChunkBytes - 1) / chunked.ChunkBytes
	return chunked.File{Name: closedName(l.Number), Size: body + (chunks+1)*sha256.Size, Hash: l.Root}
}

func closedName(number uint64) string { return fmt.Sprintf("%08d.vol", number) }
func openName(number uint64) string   { return fmt.Sprintf("%08d.open", number) }

// OpenName is that of the file of the volume that follows some closed ones.
func OpenName(labels []Label) string { return openName(uint64(len(labels)) + 1) }

// IsClosed reports whether a file has the name of a closed volume.
func IsClosed(name string) bool {
	_, closed := parseName(name)
	return closed
}

// ErrOutOfReach is what every OutOfReach is.
var ErrOutOfReach = errors.New("that part of history is not on this node")

// OutOfReach is the error of a read that needs a closed volume which is not here.
type OutOfReach struct {
	Volume   uint64
	Archived bool
}

func (e OutOfReach) Error() string {
	if e.Archived {
		return fmt.Sprintf("volume %d of the region's history is in the archive, which is out of reach", e.Volume)
	}
	return fmt.Sprintf("volume %d of the region's history is not on this node", e.Volume)
}

func (OutOfReach) Unwrap() error { return ErrOutOfReach }

// Damaged is the error of a read that meets a page which is wrong, or is not in its file.
type Damaged struct{ Volume, Page uint64 }

func (e Damaged) Error() string {
	return fmt.Sprintf("page %d, in volume %d, is damaged", e.Page, e.Volume)
}
