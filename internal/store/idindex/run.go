package idindex

import (
	"encoding/binary"
	"io"
	"slices"
	"sort"
	"sync/atomic"

	"kestrelsound.coop/islandline/internal/store/chunked"
	"kestrelsound.coop/islandline/internal/wire"
)

// A run's blocks are its entries in order, and then its filter, if it has one. A
// block of entries begins with their count, in two bytes.
//
// Keys are uniform, so a key's home block follows from its value. Blocks are meant
// to be 96% full. One that overflows passes its last entries on to the next, which
// gives about one look-up in eight a second block to read, mostly in the same sector.

const countBytes = 2

func (s *sizes) blockKeys() int { return (s.payloadBytes() - countBytes) / entryBytes }

func (s *sizes) homeBlocks(keys int) int { return keys*100/(s.blockKeys()*96) + 1 }

// A listing is what the rows say of a run.
type listing struct {
	file  chunked.File
	level int
	keys  int
}

func (l listing) append(to []byte) []byte {
	to = append(l.file.Append(to), byte(l.level))
	return binary.AppendUvarint(to, uint64(l.keys))
}

func readListing(r *wire.Reader) listing {
	return listing{file: chunked.ReadFile(r), level: int(r.Byte()), keys: int(r.Uvarint())}
}

// A run is an open file of sorted entries. It is safe for concurrent use.
type run struct {
	listing
	blocks  blockFile
	filter  filter                  // nil for a base
	summary atomic.Pointer[summary] // nil but for a base
	users   atomic.Int32            // the versions that hold it
}

func (r *run) release() {
	if r.users.Add(-1) == 0 {
		r.blocks.file.Close()
	}
}

func (s *sizes) blockWords() int { return s.payloadBytes() / 8 }

// entryBlocks returns how many blocks come before the filter.
func (r *run) entryBlocks() int {
	s := r.blocks.sizes
	withParity := int(r.file.BodyBytes()) / s.blockBytes
	stripes := (withParity + s.stripeBlocks - 1) / s.stripeBlocks
	return withParity - stripes*s.parityBlocks - (len(r.filter)+s.blockWords()-1)/s.blockWords()
}

func (r *run) loadFilter() error {
	if r.level == r.blocks.baseLevel {
		return nil
	}
	r.filter = make(filter, filterWords(r.keys))
	reader := blockReader{from: &r.blocks, number: r.entryBlocks()}
	for words := range slices.Chunk(r.filter, r.blocks.blockWords()) {
		payload, err := reader.next()
		if err != nil {
			return err
		}
		for i := range words {
			words[i] = binary.BigEndian.Uint64(payload[8*i:])
		}
	}
	return nil
}

func (r *run) mayHold(e entry) bool {
	if r.filter != nil {
		return r.filter.mayHold(r.blocks.sizes, e)
	}
	s := r.summary.Load()
	return s == nil || s.mayHold(r.blocks.sizes, e)
}

func (r *run) home(e entry) int { return r.blocks.spread(e.head, r.blocks.homeBlocks(r.keys)) }

// A reading is blockFile.read or blockFile.readCached.
type reading func(f *blockFile, number int, block []byte) ([]byte, error)

// find reads into block. It gallops on from the key's home, so that even a thief who has
// the salt, and crowds one block with a million ids, costs others only forty reads.
func (r *run) find(wanted entry, read reading, block []byte) (Page, error) {
	home := r.home(wanted)
	for low, high := home, r.entryBlocks()-1; low <= high; {
		number := min(low+(low-home)/2, (low+high)/2)
		payload, err := read(&r.blocks, number, block)
		if err != nil {
			return 0, err
		}
		entries := entriesOf(payload)
		count := len(entries) / entryBytes
		i := sort.Search(count, func(i int) bool { return !readEntry(entries[i*entryBytes:]).before(wanted) })
		switch {
		case i == r.blocks.blockKeys(): // The block is full of lesser keys.
			low = number + 1
		case i < count && !wanted.before(readEntry(entries[i*entryBytes:])):
			return readEntry(entries[i*entryBytes:]).page, nil
		default:
			high = number - 1
		}
	}
	return 0, nil
}

func entriesOf(payload []byte) []byte {
	return payload[countBytes:][:int(binary.BigEndian.Uint16(payload))*entryBytes]
}

// A runWriter takes a known number of entries, in order.
type runWriter struct {
	blocks blockWriter
	homes  int
	open   []byte // the payload of the block being filled
	filter filter
}

func newRunWriter(to io.Writer, at layout, level, keys int) *runWriter {
	w := &runWriter{blocks: blockWriter{layout: at, to: to}, homes: at.homeBlocks(keys)}
	w.open = make([]byte, countBytes, at.payloadBytes())
	if level != at.baseLevel {
		w.filter = make(filter, filterWords(keys))
	}
	return w
}

func (w *runWriter) add(e entry) error {
	for home := w.blocks.spread(e.head, w.homes); w.blocks.blocks < home; {
		if err := w.endBlock(); err != nil {
			return err
		}
	}
	if w.filter != nil {
		w.filter.add(w.blocks.sizes, e)
	}
	w.open = e.append(w.open)
	if len(w.open)+entryBytes > cap(w.open) {
		return w.endBlock()
	}
	return nil
}

func (w *runWriter) endBlock() error {
	binary.BigEndian.PutUint16(w.open, uint16((len(w.open)-countBytes)/entryBytes))
	err := w.blocks.add(w.open)
	w.open = w.open[:countBytes]
	return err
}

func (w *runWriter) finish() error {
	for range max(1, w.homes-w.blocks.blocks) {
		if err := w.endBlock(); err != nil {
			return err
		}
	}
	for words := range slices.Chunk(w.filter, w.blocks.blockWords()) {
		payload := w.open[:0]
		for _, word := range words {
			payload = binary.BigEndian.AppendUint64(payload, word)
		}
		if err := w.blocks.add(payload); err != nil {
			return err
		}
	}
	return w.blocks.endStripe()
}
