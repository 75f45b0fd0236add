package certificate

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// A Note is something that a region says with the signatures of three nodes: a
// [Checkpoint], a *[Statement], a *[Confirmation] or a [VolumeSeal].
type Note interface {
	// Text returns the bytes that are signed: the text of a C2SP signed note.
	Text() []byte
	author() author
}

// An author is one epoch of one region's keys. A note's text names it, so
// signatures cannot be combined across epochs.
type author struct {
	network charter.NetworkID
	region  charter.RegionID
	epoch   uint32
}

func (a author) append(b []byte) []byte {
	return appendNumbers(append(b, a.network[:]...), uint64(a.region), uint64(a.epoch))
}

func readAuthor(r *wire.Reader) (a author) {
	r.Fill(a.network[:])
	a.region, a.epoch = readRegion(r), readEpoch(r)
	return a
}

// key returns the checkpoint key that one of the author's nodes had.
func (a author) key(c *charter.Charter, id charter.NodeID) (charter.Key, error) {
	region := c.Region(a.region)
	switch {
	case a.network != c.Network:
		return charter.Key{}, ErrWrongNetwork
	case region == nil || region.NodesAt(a.epoch) == nil:
		return charter.Key{}, fmt.Errorf("%w (region %d, epoch %d)", ErrUnknownSigner, a.region, a.epoch)
	}
	for _, node := range region.NodesAt(a.epoch) {
		if node.ID == id {
			return node.CheckpointKey, nil
		}
	}
	return charter.Key{}, fmt.Errorf("%w: %s had no node %d in epoch %d", ErrNoQuorum, region.Name, id, a.epoch)
}

// void reports whether the author's keys were retired before its region's present
// generation. The charter must have the region.
func (a author) void(c *charter.Charter) bool { return a.epoch < c.Region(a.region).FirstEpoch }

// A Signature is one node's word for a note.
type Signature struct {
	Node  charter.NodeID
	Bytes charter.Signature
}

// Sign signs a note as the given node, with the key of the note's epoch. A
// node must sign only what it has itself applied from the committed log.
func Sign(c *charter.Charter, n Note, node charter.NodeID, keys *charter.NodeKeys) (Signature, error) {
	key, err := n.author().key(c, node)
	if err != nil {
		return Signature{}, err
	}
	secret := keys.CheckpointSecret(key)
	if secret == nil {
		return Signature{}, fmt.Errorf("certificate: node %d lacks the secret of its checkpoint key %s", node, key)
	}
	return Signature{node, secret.Sign(n.Text())}, nil
}

// A Quorum is the signatures of a majority of a region, ascending by node.
type Quorum [charter.Majority]Signature

// Combine makes a quorum of the first three good signatures by distinct nodes.
// With fewer it returns ErrNoQuorum.
func Combine(c *charter.Charter, n Note, signatures ...Signature) (Quorum, error) {
	var good []Signature
	text := n.Text()
	for _, signature := range signatures {
		if slices.ContainsFunc(good, func(held Signature) bool { return held.Node == signature.Node }) {
			continue
		}
		if key, err := n.author().key(c, signature.Node); err == nil && key.Verify(text, signature.Bytes[:]) {
			good = append(good, signature)
		}
		if len(good) == charter.Majority {
			slices.SortFunc(good, func(a, b Signature) int { return cmp.Compare(a.Node, b.Node) })
			return Quorum(good), nil
		}
	}
	return Quorum{}, fmt.Errorf("%w: %d good signatures", ErrNoQuorum, len(good))
}

// keys returns the keys that the quorum's signatures must match.
func (q *Quorum) keys(c *charter.Charter, by author) (keys [charter.Majority]charter.Key, err error) {
	for i, signature := range q {
		if keys[i], err = by.key(c, signature.Node); err != nil {
			return keys, err
		}
		if i > 0 && signature.Node <= q[i-1].Node {
			return keys, fmt.Errorf("%w: node %d is repeated or out of order", ErrNoQuorum, signature.Node)
		}
	}
	return keys, nil
}

func (q *Quorum) append(b []byte) []byte {
	for _, signature := range q {
		b = append(appendNumbers(b, uint64(signature.Node)), signature.Bytes[:]...)
	}
	return b
}

func readQuorum(r *wire.Reader) (q Quorum) {
	for i := range q {
		q[i].Node = charter.NodeID(readAtMost(r, math.MaxUint32, "a node"))
		r.Fill(q[i].Bytes[:])
	}
	return q
}
