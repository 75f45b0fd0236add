package certificate

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
)

// KeptLevel is the lowest level whose hashes a source stores. Smaller subtrees
// are hashed again from their leaves, so the tree costs 2 bytes a record on
// disk rather than 64.
const KeptLevel = 5

// A Frontier is the right edge of a stream's tree: all that is needed to
// append to it and to know its root. The zero value is an empty stream.
type Frontier struct {
	size uint64
	edge []Hash // one full subtree for each bit set in size, largest first
}

// NewFrontier finds the frontier that a stored stream had at the given size.
func NewFrontier(storage Storage, size uint64) (Frontier, error) {
	tree, f := storedTree{storage: storage, size: size}, Frontier{size: size}
	for level := bits.Len64(size) - 1; level >= 0; level-- {
		if size>>level%2 == 1 {
			f.edge = append(f.edge, tree.full(Subtree{uint8(level), size>>level - 1}))
		}
	}
	return f, tree.err
}

// Append adds a leaf and returns its index. It calls keep with each completed
// subtree that the stream's [Storage] must be able to return.
func (f *Frontier) Append(salter *Salter, leaf []byte, keep func(Subtree, Hash)) uint64 {
	index := f.size
	hash := hashLeaf(salter.Salt(index), leaf)
	f.size++
	for level := uint8(1); f.size%(1<<level) == 0; level++ {
		last := len(f.edge) - 1
		hash, f.edge = hashPair(&f.edge[last], &hash), f.edge[:last]
		if level >= KeptLevel {
			keep(Subtree{level, index >> level}, hash)
		}
	}
	f.edge = append(f.edge, hash)
	return index
}

// Size is the number of records in the stream.
func (f *Frontier) Size() uint64 { return f.size }

// Head returns the stream's size and root.
func (f *Frontier) Head() Head {
	root := hashRange(Interval{0, f.size}, func(t Subtree) Hash {
		return f.edge[bits.OnesCount64(f.size>>t.Level)-1]
	})
	return Head{f.size, root}
}

// Clone returns a frontier that can be appended to separately.
func (f *Frontier) Clone() Frontier { return Frontier{f.size, slices.Clone(f.edge)} }

// AppendBinary appends the frontier's stored form. It never fails.
func (f *Frontier) AppendBinary(b []byte) ([]byte, error) {
	b = binary.BigEndian.AppendUint64(b, f.size)
	for _, hash := range f.edge {
		b = append(b, hash[:]...)
	}
	return b, nil
}

// UnmarshalBinary reads what AppendBinary wrote.
func (f *Frontier) UnmarshalBinary(b []byte) error {
	if len(b) < 8 || len(b)-8 != bits.OnesCount64(binary.BigEndian.Uint64(b))*len(Hash{}) {
		return fmt.Errorf("%w: a frontier of %d bytes", ErrMalformed, len(b))
	}
	*f = Frontier{size: binary.BigEndian.Uint64(b)}
	for hash := range slices.Chunk(b[8:], len(Hash{})) {
		f.edge = append(f.edge, Hash(hash))
	}
	return nil
}
