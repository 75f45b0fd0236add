package certificate

import (
	"math"
	"math/bits"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// A line is a divisible statement cut down to what it says of one peer, with the
// proof that the rest would give the root which was signed. It is read as a
// [Statement] with one pair. It can acknowledge, and show a fork, but audits nothing.

// Omitted stands for the other pairs of a line's statement.
type Omitted struct {
	Peers, Place int
	Proof        []Hash // from the leaf up
}

// IsLine reports whether raw claims to be a line of a statement.
func IsLine(raw []byte) bool { return len(raw) > 0 && raw[0] == lineTag }

// IsDivisible reports whether raw claims to be a statement from which lines can be cut.
func IsDivisible(raw []byte) bool { return IsNotice(raw) && len(raw) > 1 && raw[1] == divisibleVersion }

// IsLine reports whether the statement has only one of its pairs.
func (s *Statement) IsLine() bool { return s.Omitted != nil }

// CutLine returns a peer's line of a signed statement, or nil if that is not divisible or has none.
func CutLine(signed []byte, peer charter.RegionID) []byte {
	s, quorum, err := readNotice(signed)
	if err != nil || !s.Divisible || s.Pair(peer) == nil {
		return nil
	}
	place := slices.IndexFunc(s.Pairs, func(pair Pair) bool { return pair.Peer == peer })
	b := appendNumbers(s.appendHead([]byte{lineTag, divisibleVersion}), uint64(place))
	b = s.Pairs[place].append(b)
	for _, hash := range proofOf(s.leaves(), place) {
		b = append(b, hash[:]...)
	}
	return quorum.append(b)
}

// OpenLine verifies a line as [OpenNotice] does a whole statement.
func OpenLine(c *charter.Charter, raw []byte) (*Statement, error) {
	line, quorum, err := readLine(raw)
	if err == nil {
		err = line.verify(c, quorum)
	}
	if err != nil {
		return nil, err
	}
	return line, nil
}

// ReopenLine is for a line that the caller once verified and has kept since.
func ReopenLine(raw []byte) (*Statement, error) {
	line, _, err := readLine(raw)
	return line, err
}

func readLine(raw []byte) (*Statement, Quorum, error) {
	r, err := readTagged(raw, lineTag, MaxNoticeBytes)
	if err != nil {
		return nil, Quorum{}, err
	}
	s := readStatementHead(r)
	s.Divisible = true
	rest := &Omitted{Peers: int(readAtMost(r, math.MaxUint16, "a number of peers"))}
	if rest.Place = int(readAtMost(r, math.MaxUint16, "a place")); rest.Place >= rest.Peers {
		r.Fail("place %d among %d peers", rest.Place, rest.Peers)
		return nil, Quorum{}, r.Err()
	}
	s.Pairs, s.Omitted = []Pair{readPair(r, MostListed(rest.Peers))}, rest
	if s.Pairs[0].Peer == s.Region {
		r.Fail("the peer is not another region")
	}
	rest.readProof(r)
	quorum := readQuorum(r)
	if err := r.Close(); err != nil {
		return nil, Quorum{}, err
	}
	return s, quorum, nil
}

func (o *Omitted) readProof(r *wire.Reader) {
	for peers, place := o.Peers, o.Place; peers > 1; {
		o.Proof = append(o.Proof, readHash(r))
		if left := leftOf(peers); place < left {
			peers = left
		} else {
			peers, place = peers-left, place-left
		}
	}
}

// peers is how many pairs the whole statement has.
func (s *Statement) peers() int {
	if s.IsLine() {
		return s.Omitted.Peers
	}
	return len(s.Pairs)
}

func (s *Statement) leaves() (leaves []Hash) {
	var pair []byte
	for i := range s.Pairs {
		pair = s.Pairs[i].append(pair[:0])
		leaves = append(leaves, hashLeaf(Salt{}, pair))
	}
	return leaves
}

// pairsRoot is the root of RFC 6962's tree over all the statement's pairs.
func (s *Statement) pairsRoot() Hash {
	if s.IsLine() {
		return climb(rootOf(s.leaves()), s.Omitted.Place, s.Omitted.Peers, s.Omitted.Proof)
	}
	return rootOf(s.leaves())
}

// leftOf returns how many of a tree's leaves, which are at least two, are in its left half.
func leftOf(leaves int) int { return 1 << (bits.Len(uint(leaves-1)) - 1) }

func rootOf(leaves []Hash) Hash {
	switch len(leaves) {
	case 0:
		return emptyRoot
	case 1:
		return leaves[0]
	}
	left := leftOf(len(leaves))
	return hashPair(new(rootOf(leaves[:left])), new(rootOf(leaves[left:])))
}

func proofOf(leaves []Hash, place int) []Hash {
	if len(leaves) == 1 {
		return nil
	}
	left := leftOf(len(leaves))
	if place < left {
		return append(proofOf(leaves[:left], place), rootOf(leaves[left:]))
	}
	return append(proofOf(leaves[left:], place-left), rootOf(leaves[:left]))
}

func climb(leaf Hash, place, leaves int, proof []Hash) Hash {
	if leaves <= 1 || len(proof) == 0 {
		return leaf
	}
	left, below, beside := leftOf(leaves), proof[:len(proof)-1], &proof[len(proof)-1]
	if place < left {
		return hashPair(new(climb(leaf, place, left, below)), beside)
	}
	return hashPair(beside, new(climb(leaf, place-left, leaves-left, below)))
}
