package certificate

import (
	"cmp"
	"fmt"
)

// Storage is what a source keeps of one stream.
type Storage interface {
	// Leaves visits the leaves from first up to end in order, until visit
	// returns false. Visit does not retain a leaf.
	Leaves(first, end uint64, visit func(leaf []byte) bool) error
	// Kept returns a hash that [Frontier.Append] asked to be kept.
	Kept(Subtree) (Hash, error)
	// Secret returns the secret of a generation that has any records.
	Secret(generation uint32) (Secret, error)
}

// RootAt returns the root that a stream had at the given size.
func RootAt(storage Storage, size uint64) (Hash, error) { return new(Roots).At(storage, size) }

// Roots finds past roots of one stream. It remembers the hashes of the leaves under one subtree of
// [KeptLevel], so that roots at sizes within it read each leaf once at most. The zero value is ready.
type Roots struct {
	block  uint64
	hashes []Hash // of that block's first leaves
	latest Head   // A refund asks again for the root that its outcome was checked against.
}

// At returns the root that the stream had at the given size.
func (r *Roots) At(storage Storage, size uint64) (Hash, error) {
	if size > 0 && size == r.latest.Size {
		return r.latest.Root, nil
	}
	r.turnTo(size >> KeptLevel)
	tree := storedTree{storage: storage, size: size, blocks: map[uint64][]Hash{r.block: r.hashes}}
	root := hashRange(Interval{0, size}, tree.full)
	if r.hashes, r.latest = tree.blocks[r.block], (Head{size, root}); tree.err != nil {
		*r = Roots{}
	}
	return root, tree.err
}

// Note spares reading a leaf that is being appended, if those before it in its subtree are remembered.
func (r *Roots) Note(salter *Salter, index uint64, leaf []byte) {
	if r.turnTo(index >> KeptLevel); index%(1<<KeptLevel) == uint64(len(r.hashes)) {
		r.hashes = append(r.hashes, hashLeaf(salter.Salt(index), leaf))
	}
}

// Forget makes it ready for another stream, and keeps its memory.
func (r *Roots) Forget() { *r = Roots{hashes: r.hashes[:0]} }

func (r *Roots) turnTo(block uint64) {
	if r.hashes == nil {
		r.hashes = make([]Hash, 0, 1<<KeptLevel)
	}
	if r.block != block {
		r.block, r.hashes = block, r.hashes[:0]
	}
}

// CutSlice encodes the records from want.First on as a slice under a
// checkpoint. It stops at want.End or when the slice is full, and returns the
// index of the first record left out. Only a slice of one record is without the
// stream's [Secret].
func CutSlice(storage Storage, under SignedCheckpoint, want Interval) (raw []byte, end uint64, err error) {
	if want.Empty() || want.End > under.Size {
		return nil, 0, fmt.Errorf("certificate: cannot cut %v from a stream of %d", want, under.Size)
	}
	want.End = min(want.End, want.First+MaxRecords)
	writer := newSliceWriter(under, want)
	err = storage.Leaves(want.First, want.End, writer.add)
	if err := cmp.Or(err, writer.err()); err != nil {
		return nil, 0, err
	}
	secret, err := storage.Secret(GenerationOf(want.First))
	if err != nil {
		return nil, 0, err
	}
	tree := storedTree{storage: storage, size: under.Size}
	raw = writer.finish(secret.fieldFor(writer.records), func(t Subtree) Hash { return hashRange(t.leaves(under.Size), tree.full) })
	if tree.err != nil {
		return nil, 0, tree.err
	}
	return raw, writer.records.End, nil
}

// A storedTree finds the hash of any full subtree in storage. After a failure
// its hashes mean nothing, and err says why.
type storedTree struct {
	storage Storage
	size    uint64
	blocks  map[uint64][]Hash // the leaves' hashes under a subtree of KeptLevel
	err     error
}

func (s *storedTree) full(t Subtree) Hash {
	if t.Level >= KeptLevel {
		hash, err := s.storage.Kept(t)
		s.err = cmp.Or(s.err, err)
		return hash
	}
	first := t.Index << t.Level
	return hashFull(s.block(first >> KeptLevel)[first%(1<<KeptLevel):][:1<<t.Level])
}

func (s *storedTree) block(index uint64) []Hash {
	leaves, hashes := Subtree{KeptLevel, index}.leaves(s.size), s.blocks[index]
	if hashes == nil {
		hashes = make([]Hash, 0, 1<<KeptLevel)
	} else if uint64(len(hashes)) >= leaves.Len() || s.err != nil {
		return hashes[:1<<KeptLevel]
	}
	secret, err := s.storage.Secret(GenerationOf(leaves.First))
	salter := NewSalter(secret)
	s.err = cmp.Or(s.err, err, s.storage.Leaves(leaves.First+uint64(len(hashes)), leaves.End, func(leaf []byte) bool {
		salt := salter.Salt(leaves.First + uint64(len(hashes)))
		hashes = append(hashes, hashLeaf(salt, leaf))
		return true
	}))
	if s.err == nil && uint64(len(hashes)) != leaves.Len() {
		s.err = fmt.Errorf("certificate: storage holds %d of the leaves %v", len(hashes), leaves)
	}
	if s.blocks == nil {
		s.blocks = map[uint64][]Hash{}
	}
	s.blocks[index] = hashes
	return hashes[:1<<KeptLevel]
}

// hashFull hashes a full subtree from its leaves' hashes.
func hashFull(leaves []Hash) Hash {
	if len(leaves) == 1 {
		return leaves[0]
	}
	left, right := hashFull(leaves[:len(leaves)/2]), hashFull(leaves[len(leaves)/2:])
	return hashPair(&left, &right)
}
