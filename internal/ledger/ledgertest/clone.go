package ledgertest

import (
	"hash/maphash"
	"maps"
	"slices"
)

// Clone returns a network that can go its own way. Several may be made at once.
func (n *Network) Clone() *Network {
	clone, founders := *n, *n.Network
	clone.Network, clone.Ledgers = &founders, nil
	founders.Regions = maps.Clone(n.Regions)
	for id, shared := range n.Regions {
		secrets := *shared
		secrets.Registrars, secrets.Nodes = slices.Clone(shared.Registrars), maps.Clone(shared.Nodes)
		for node, keys := range shared.Nodes {
			own := *keys
			own.Checkpoint = slices.Clone(keys.Checkpoint)
			secrets.Nodes[node] = &own
		}
		founders.Regions[id] = &secrets
	}
	for _, r := range n.Ledgers {
		clone.Ledgers = append(clone.Ledgers, clone.Open(r.ID, r.Books.Clone()))
	}
	return &clone
}

var revisionSeed = maphash.MakeSeed()

// Revision changes whenever the books do. It is far cheaper than Digest, and good only within one process and one history.
func (b *Books) Revision() uint64 {
	sum := uint64(len(b.Events) + len(b.Kept))
	for _, r := range b.rows {
		sum += maphash.Comparable(revisionSeed, r)
	}
	return sum
}
