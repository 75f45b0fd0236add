package idindex

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/sys/pagecache"
)

// The body of a run's file is blocks, each ending in a CRC-32C that also covers its
// number and the file's name. They are grouped in stripes, each of which ends with
// parity: cut into sectors, a stripe XORs to zero. So any one sector's worth can be lost.
//
// New ids fall all over the base, so within minutes one will need any block that has
// been corrupted, long before a scrub gets there. Apply can neither guess nor wait for
// another node. The parity lets it work the block out and go on.

const checksumBytes = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A layout says where the blocks of one file lie. Their numbers leave out the parity.
type layout struct {
	*sizes
	seed uint32
}

func newLayout(s *sizes, name string) layout {
	return layout{s, crc32.Checksum([]byte(name), castagnoli)}
}

func (s *sizes) payloadBytes() int { return s.blockBytes - checksumBytes }
func (s *sizes) stripeBytes() int  { return s.blockBytes * s.stripeBlocks }
func (s *sizes) parityBytes() int  { return s.blockBytes * s.parityBlocks }

func (l layout) offset(number int) int64 {
	return int64(number+number/(l.stripeBlocks-l.parityBlocks)*l.parityBlocks) * int64(l.blockBytes)
}

func (l layout) checksum(number int, payload []byte) uint32 {
	return crc32.Update(l.seed+uint32(number), castagnoli, payload)
}

func (l layout) sound(number int, block []byte) bool {
	end := l.payloadBytes()
	return binary.BigEndian.Uint32(block[end:]) == l.checksum(number, block[:end])
}

// A blockWriter writes a stripe at a time.
type blockWriter struct {
	layout
	to     io.Writer
	stripe []byte
	blocks int
}

// add pads a payload with zeros, and writes it as the next block.
func (w *blockWriter) add(payload []byte) error {
	start := len(w.stripe)
	w.stripe = append(w.stripe, payload...)
	w.stripe = append(w.stripe, make([]byte, w.payloadBytes()-len(payload))...)
	w.stripe = binary.BigEndian.AppendUint32(w.stripe, w.checksum(w.blocks, w.stripe[start:]))
	w.blocks++
	if len(w.stripe)+w.parityBytes() < w.stripeBytes() {
		return nil
	}
	return w.endStripe()
}

func (w *blockWriter) endStripe() error {
	if len(w.stripe) == 0 {
		return nil
	}
	parity := make([]byte, w.parityBytes())
	for sector := range slices.Chunk(w.stripe, len(parity)) {
		subtle.XORBytes(parity, parity, sector)
	}
	turn := len(w.stripe) % len(parity) // The last stripe may end in the middle of a sector.
	w.stripe = append(append(w.stripe, parity[turn:]...), parity[:turn]...)
	_, err := w.to.Write(w.stripe)
	w.stripe = w.stripe[:0]
	return err
}

// A blockFile is safe for concurrent use.
type blockFile struct {
	layout
	chunked.File
	file    vfs.File
	damaged func(Damage)
}

// read fills block, and returns its payload.
func (f *blockFile) read(number int, block []byte) ([]byte, error) {
	_, err := f.file.ReadAt(block, f.offset(number))
	switch {
	case err == nil && f.sound(number, block):
		return block[:f.payloadBytes()], nil
	case err != nil && !isLoss(err):
		return nil, err
	}
	return f.rebuild(number, block)
}

// errUncached says that a block is not in memory yet, and that the disk has been asked for it.
var errUncached = errors.New("the block is not in the page cache")

// readCached is read, if that needs no waiting.
func (f *blockFile) readCached(number int, block []byte) ([]byte, error) {
	if pagecache.Read(f.file, block, f.offset(number)) && f.sound(number, block) {
		return block[:f.payloadBytes()], nil
	}
	_ = f.file.Prefetch(f.offset(number), int64(len(block))) // It is only a hint.
	return nil, errUncached
}

// isLoss tells bytes that are gone from a disk that refuses for now.
func isLoss(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) }

// rebuild works a block out from the rest of its stripe.
func (f *blockFile) rebuild(number int, block []byte) ([]byte, error) {
	lost := f.offset(number)
	start := lost - lost%int64(f.stripeBytes())
	end := min(start+int64(f.stripeBytes()), f.BodyBytes())
	sector := int64(f.parityBytes())
	damage := Damage{File: f.File, Offset: lost}
	clear(block)
	other := make([]byte, f.blockBytes)
	for at := start + lost%sector; at < end; at += sector {
		if at == lost {
			continue
		}
		if _, err := f.file.ReadAt(other, at); err != nil {
			return nil, fmt.Errorf("%w, and rebuilding it: %w", damage, err)
		}
		subtle.XORBytes(block, block, other)
	}
	if !f.sound(number, block) {
		return nil, fmt.Errorf("%w, and so is another near it", damage)
	}
	f.damaged(damage)
	return block[:f.payloadBytes()], nil
}

// Damage is a block that is not as it was written.
type Damage struct {
	File   chunked.File
	Offset int64
}

func (d Damage) Error() string {
	return fmt.Sprintf("the block at byte %d of the id file %s is damaged", d.Offset, d.File.Name)
}

func (Damage) Unwrap() error { return chunked.ErrDamaged }

// A blockReader reads blocks in order, a stripe at a time.
type blockReader struct {
	from   *blockFile
	number int    // of the next block
	buffer []byte // holds ahead
	ahead  []byte
}

// next returns a payload, which lasts until the next call.
func (r *blockReader) next() ([]byte, error) {
	f := r.from
	if len(r.ahead) == 0 {
		r.readAhead()
	}
	number, block := r.number, r.ahead[:f.blockBytes]
	r.number++
	r.ahead = r.ahead[f.blockBytes:]
	if f.sound(number, block) {
		return block[:f.payloadBytes()], nil
	}
	return f.read(number, block)
}

// readAhead reads up to the stripe's parity. It needs no error: a block that
// did not arrive fails its checksum, and is then read alone.
func (r *blockReader) readAhead() {
	f := r.from
	start := f.offset(r.number)
	end := min(start-start%int64(f.stripeBytes())+int64(f.stripeBytes()), f.BodyBytes())
	length := max(int(end-start)-f.parityBytes(), f.blockBytes)
	r.buffer = slices.Grow(r.buffer[:0], length)[:length]
	r.ahead = r.buffer
	_, _ = f.file.ReadAt(r.ahead, start)
}
