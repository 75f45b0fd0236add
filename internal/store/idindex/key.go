package idindex

import (
	"crypto/sha256"
	"encoding/binary"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A Key stands for an id, and two ids with one key count as the same id. Among
// the five billion of a large region's first ten years, the chance that this
// happens even once is one in six billion. Nobody can search for such a pair, or
// for ids that crowd one block, without the salt.
type Key [12]byte

// A Salt is a region's secret, and never changes.
type Salt [32]byte

// Key returns the key of an account's nth order under an id, counting from 0.
func (s *Salt) Key(account charter.AccountID, id order.ID, n int) Key {
	input := make([]byte, 0, 55) // The most that SHA-256 takes in one round.
	input = append(input, s[:]...)
	input = binary.BigEndian.AppendUint32(input, uint32(account))
	input = append(input, id[:]...)
	input = binary.AppendUvarint(input, uint64(n))
	sum := sha256.Sum256(input)
	return Key(sum[:])
}

// head is enough to sort nearly all keys by.
func (k Key) head() uint64 { return binary.BigEndian.Uint64(k[:]) }
func (k Key) tail() uint32 { return binary.BigEndian.Uint32(k[8:]) }

// A Page is a page of history. They count from 1, so zero is none.
type Page uint32

// An entry is a key and its page. It is stored as both, big-endian.
type entry struct {
	head uint64
	tail uint32
	page Page
}

const entryBytes = 16

func newEntry(key Key, page Page) entry { return entry{key.head(), key.tail(), page} }

func readEntry(from []byte) entry {
	return entry{binary.BigEndian.Uint64(from), binary.BigEndian.Uint32(from[8:]), Page(binary.BigEndian.Uint32(from[12:]))}
}

func (e entry) append(to []byte) []byte {
	to = binary.BigEndian.AppendUint64(to, e.head)
	to = binary.BigEndian.AppendUint32(to, e.tail)
	return binary.BigEndian.AppendUint32(to, uint32(e.page))
}

// before orders entries by key.
func (e entry) before(other entry) bool {
	return e.head < other.head || e.head == other.head && e.tail < other.tail
}
