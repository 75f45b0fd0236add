package certificate

import (
	"iter"
	"math/bits"
	"slices"

	"kestrelsound.coop/islandline/internal/sys/shabatch"
)

// A proof for a run of records lists the siblings needed on the way from those
// records to the root: level by level from the leaves, the left before the
// right. Its length follows from the run and the signed size, so it carries no
// count and no directions that a forger could choose.

// height is the level of the root in a stream of the given size.
func height(size uint64) uint8 { return uint8(bits.Len64(size - 1)) }

// above returns the indexes of the subtrees at a level that hold any record.
func above(records Interval, level uint8) Interval {
	return Interval{records.First >> level, (records.End-1)>>level + 1}
}

// siblings says whether the subtrees above the records need a neighbour on
// either side to pair up. The last subtree of a level may have none.
func siblings(records Interval, level uint8, size uint64) (left, right bool) {
	row := above(records, level)
	return row.First%2 == 1, row.End%2 == 1 && row.End<<level < size
}

// proofSubtrees yields the subtrees whose hashes make up a proof, in order.
func proofSubtrees(records Interval, size uint64) iter.Seq[Subtree] {
	return func(yield func(Subtree) bool) {
		for level := range height(size) {
			row := above(records, level)
			left, right := siblings(records, level, size)
			if left && !yield(Subtree{level, row.First - 1}) {
				return
			}
			if right && !yield(Subtree{level, row.End}) {
				return
			}
		}
	}
}

func proofBytes(records Interval, size uint64) int {
	total := 0
	for range proofSubtrees(records, size) {
		total += len(Hash{})
	}
	return total
}

// A pyramid holds every hash met between a run of leaves and the root,
// siblings included. That is enough to prove any part of the run, and to give
// the stream's root at any size within it.
type pyramid struct {
	hashes []Hash
	origin [64]int64      // hashes[origin[level]+index] is the subtree's hash
	due    shabatch.Batch // It points into hashes, which must not move meanwhile.
}

// reset empties the pyramid, and makes room for so many leaves. They are then
// added in order.
func (p *pyramid) reset(leaves int) {
	const perLevel = 4 // two siblings, the room left for one, and one that moves up
	p.due.Flush()
	p.hashes = slices.Grow(p.hashes[:0], 2*leaves+perLevel*len(p.origin))
	p.hashes = append(p.hashes, Hash{}) // Room for the first left sibling.
}

// add appends the hash of a leaf, given with its prefix.
func (p *pyramid) add(prefixed []byte) { p.due.Add(p.nextLeaf(), prefixed) }

// nextLeaf returns where the hash of one more leaf belongs.
func (p *pyramid) nextLeaf() *[len(Hash{})]byte {
	p.hashes = p.hashes[:len(p.hashes)+1]
	return (*[len(Hash{})]byte)(&p.hashes[len(p.hashes)-1])
}

// climb hashes from the leaves to the root, which it returns. The proof must
// have the length that proofBytes gives.
func (p *pyramid) climb(records Interval, size uint64, proof []byte) Hash {
	start := 1
	for level := uint8(0); ; level++ {
		p.due.Flush()
		p.origin[level] = int64(start) - int64(records.First>>level)
		if level == height(size) {
			return p.hashes[start]
		}
		left, right := siblings(records, level, size)
		if left {
			start--
			p.hashes[start], proof = Hash(proof), proof[len(Hash{}):]
		}
		if right {
			p.hashes, proof = append(p.hashes, Hash(proof)), proof[len(Hash{}):]
		}
		start = p.pairUp(start)
	}
}

// pairUp appends the row above the one that runs from start to the end, and
// returns where the new row starts.
func (p *pyramid) pairUp(start int) int {
	row := p.hashes[start:]
	p.hashes = append(p.hashes, Hash{}) // Room for a left sibling.
	start = len(p.hashes)
	pairs := len(row) / 2
	p.hashes = p.hashes[:start+pairs]
	shabatch.Pairs(&p.due, p.hashes[start:], pairPrefix, row)
	p.hashes = append(p.hashes, row[2*pairs:]...) // One without a partner moves up as it is.
	return start
}

func (p *pyramid) hash(t Subtree) Hash {
	return p.hashes[p.origin[t.Level]+int64(t.Index)]
}
