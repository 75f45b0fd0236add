package store

import (
	"crypto/sha256"
	hashing "hash"
	"math"

	"kestrelsound.coop/islandline/internal/store/volume"
)

// Labels vouch for history only as far as the last closed volume, which may be months old. But the history log
// only grows, and alike on every replica. So later books continue earlier ones only if the volume that
// was open then still begins with the same bytes, whether or not it has been closed since.

// An Ending says exactly what a snapshot's open volume holds: the content of its full pages, and then the open one.
type Ending struct {
	Bytes int64
	Hash  volume.Hash
}

// An endingHasher takes no more than so many bytes.
type endingHasher struct {
	hash        hashing.Hash
	bytes, most int64
}

func hashUpTo(most int64) *endingHasher { return &endingHasher{hash: sha256.New(), most: most} }

func hashAll() *endingHasher { return hashUpTo(math.MaxInt64) }

// add takes a page, less its checksum.
func (h *endingHasher) add(page []byte) {
	taken := min(int64(len(page)), volume.ContentBytes, h.most-h.bytes)
	h.hash.Write(page[:taken])
	h.bytes += taken
}

func (h *endingHasher) ending() Ending { return Ending{h.bytes, volume.Hash(h.hash.Sum(nil))} }

// A Matcher is written a closed volume's file, and tells whether that begins with an Ending.
type Matcher struct {
	want  Ending
	start *endingHasher
	page  []byte
}

// Match returns a Matcher for the ending.
func (e Ending) Match() *Matcher {
	return &Matcher{want: e, start: hashUpTo(e.Bytes), page: make([]byte, 0, len(volume.Page{}))}
}

func (m *Matcher) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		taken := min(len(rest), cap(m.page)-len(m.page))
		m.page, rest = append(m.page, rest[:taken]...), rest[taken:]
		if len(m.page) == cap(m.page) {
			m.start.add(m.page)
			m.page = m.page[:0]
		}
	}
	return len(data), nil
}

// Matched reports whether what was written begins with the ending.
func (m *Matcher) Matched() bool { return m.start.ending() == m.want }
