package certificate

import (
	"crypto/sha256"

	"kestrelsound.coop/islandline/internal/wire"
)

// Vouched is the word of a region's keys in force for some records that older keys may have
// certified. A slice under those proves only the roots within it, so each record needs its own.
type Vouched struct {
	First uint64      // the index of the first record, or zero if there is none
	Roots []ShortRoot // of the stream just after each record
}

// A ShortRoot stands for a root and the outages below it. It is long enough that no thief finds records
// which match any one of [MostVouched].
type ShortRoot [12]byte

// Shorten takes the outages that a checkpoint of that root would list. Corrections
// go by those, so a true record must not be taken under a false list.
func Shorten(root Hash, outages Outages) ShortRoot {
	sum := sha256.Sum256(append(root[:], outages...))
	return ShortRoot(sum[:])
}

// MostVouched bounds the roots that a region puts in one statement, at 96 KiB.
const MostVouched = 1 << 13

func (v Vouched) append(b []byte) []byte {
	b = appendNumbers(b, uint64(len(v.Roots)))
	if len(v.Roots) > 0 {
		b = appendNumbers(b, v.First)
	}
	for _, root := range v.Roots {
		b = append(b, root[:]...)
	}
	return b
}

func readVouched(r *wire.Reader, size uint64) (v Vouched) {
	count := r.Count(MostVouched)
	if count == 0 {
		return v
	}
	v.First = readIndex(r)
	if v.First+uint64(count) > size {
		r.Fail("roots of a stream beyond its %d records", size)
	}
	for range count {
		var root ShortRoot
		r.Fill(root[:])
		v.Roots = append(v.Roots, root)
	}
	return v
}

// Root returns what stands for the root at a size, if that is vouched for.
func (v Vouched) Root(size uint64) (ShortRoot, bool) {
	if size <= v.First || size > v.First+uint64(len(v.Roots)) {
		return ShortRoot{}, false
	}
	return v.Roots[size-1-v.First], true
}
