package certificate

import (
	"crypto/sha256"
	"encoding/hex"
	"math/bits"

	"kestrelsound.coop/islandline/charter"
)

// A Hash is the SHA-256 hash of a leaf or a subtree.
type Hash [sha256.Size]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText gives the hash in hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (h *Hash) UnmarshalText(text []byte) error { return charter.DecodeHex(h[:], text, "a hash") }

// RFC 6962's prefixes keep a leaf from passing for a pair of hashes.
const (
	leafPrefix = 0
	pairPrefix = 1
)

var emptyRoot = Hash(sha256.Sum256(nil))

// leafHeadBytes is what is hashed before a leaf: the prefix and the salt.
const leafHeadBytes = 1 + len(Salt{})

func appendLeafHead(b []byte, salt *Salt) []byte { return append(append(b, leafPrefix), salt[:]...) }

func hashLeaf(salt Salt, leaf []byte) Hash {
	var stack [128]byte
	return sha256.Sum256(append(appendLeafHead(stack[:0], &salt), leaf...))
}

// A pair is two hashes behind their prefix.
type pair [1 + 2*sha256.Size]byte

func (p *pair) of(left, right *Hash) []byte {
	p[0] = pairPrefix
	*(*Hash)(p[1:]) = *left
	*(*Hash)(p[1+sha256.Size:]) = *right
	return p[:]
}

func hashPair(left, right *Hash) Hash { return sha256.Sum256(new(pair).of(left, right)) }

// A Subtree covers the 1<<Level leaves that start at Index<<Level.
type Subtree struct {
	Level uint8
	Index uint64
}

// leaves says which leaves the subtree has in a stream of the given size. On
// the tree's right edge it may not be full.
func (t Subtree) leaves(size uint64) Interval {
	return Interval{t.Index << t.Level, min((t.Index+1)<<t.Level, size)}
}

// hashRange hashes the leaves of a subtree, full or not, from the hashes of
// the full subtrees that make it up: one for each bit set in its length.
func hashRange(leaves Interval, full func(Subtree) Hash) Hash {
	root := emptyRoot
	for end := leaves.End; end > leaves.First; {
		level := uint8(bits.TrailingZeros64(end - leaves.First))
		left := full(Subtree{level, end>>level - 1})
		if end == leaves.End {
			root = left
		} else {
			root = hashPair(&left, &root)
		}
		end -= 1 << level
	}
	return root
}
