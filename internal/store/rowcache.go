package store

import (
	"bytes"

	"github.com/cespare/xxhash/v2"
)

// A rowCache has some of the rows that entries have lately read, as they are now.
//
// Pebble takes microseconds to find a row, and entries read the same few again and again: a
// dozen for each slice, the index entries of a few thousand popular payees, and a secret for each cancel.
// Each key has one place here, which it keeps until another key that has the same place is read.
type rowCache struct {
	hashes []uint32 // kept apart, so that most writes touch nothing else
	rows   []cachedRow
}

type cachedRow struct {
	both     []byte // the key and then the value, which is empty if there is no such row
	keyBytes int
}

// largestCachedRow leaves room for the longest row of index entries, and bounds the cache's memory.
const largestCachedRow = 1 << 10

func newRowCache(places int) rowCache {
	return rowCache{make([]uint32, places), make([]cachedRow, places)}
}

func (c *rowCache) placeOf(key []byte) (place int, hash uint32) {
	sum := xxhash.Sum64(key)
	return int(uint32(sum) % uint32(len(c.rows))), uint32(sum >> 32)
}

// get returns a value that lasts until the cache next changes.
func (c *rowCache) get(key []byte) (value []byte, known bool) {
	place, hash := c.placeOf(key)
	if row := &c.rows[place]; c.hashes[place] == hash && bytes.Equal(row.both[:row.keyBytes], key) {
		return row.both[row.keyBytes:], true
	}
	return nil, false
}

func (c *rowCache) keep(key, value []byte) {
	place, hash := c.placeOf(key)
	if len(key)+len(value) > largestCachedRow {
		key, value = nil, nil
	}
	c.hashes[place] = hash
	c.rows[place] = cachedRow{append(append(c.rows[place].both[:0], key...), value...), len(key)}
}

// wrote must follow every write of a row that get may be asked for.
func (c *rowCache) wrote(key, value []byte) {
	if _, known := c.get(key); known {
		c.keep(key, value)
	}
}

// row returns a row's value, in a buffer if that has room, or nil if there is no such row.
func (b *books) row(key, buffer []byte) []byte {
	value, known := b.cache.get(key)
	switch {
	case !known:
		value = b.rows.get(key, buffer[:0])
		if b.applying {
			b.cache.keep(key, value)
		}
		return value
	case len(value) == 0:
		return nil
	}
	return append(buffer[:0], value...)
}
