package store

import (
	"crypto/sha256"
	hashing "hash"
	"io"
	"math"

	"kestrelsound.coop/islandline/internal/store/volume"
)

// Labels vouch for history only as far as the last closed volume, which may be months old. But the tape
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

// Begins reports whether a closed volume's file begins with the ending.
func (e Ending) Begins(label volume.Label, file io.Reader) (bool, error) {
	start := hashUpTo(e.Bytes)
	var page volume.Page
	for number := label.First; number < label.End && start.bytes < e.Bytes; number++ {
		if _, err := io.ReadFull(file, page[:]); err != nil {
			return false, err
		}
		start.add(page[:])
	}
	return start.ending() == e, nil
}
