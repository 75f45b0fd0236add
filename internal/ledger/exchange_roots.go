package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// Each cancel, and each outcome, needs a root that a stream had in the past, which
// is made of a dozen kept hashes. Those never change, and the higher ones are part
// of many roots, so the ledger remembers the ones that it has lately read.
const rememberedSubtrees = 1 << 14

// The rest of such a root comes from up to 31 leaves, which cost more to read than all else in a cancel. So it
// remembers their hashes too, for the exports last made or asked about: 262,144 of them, in 9 MiB at most.
const rememberedBlocks = 1 << 13

// scatter keeps streams from sharing places.
const scatter = 2654435761

type rememberedBlock struct {
	destination charter.RegionID
	roots       certificate.Roots
}

// rootsAt returns what is remembered of the exports around an index.
func (l *Ledger) rootsAt(destination charter.RegionID, index uint64) *certificate.Roots {
	if l.exchange.blocks == nil {
		l.exchange.blocks = make([]rememberedBlock, rememberedBlocks)
	}
	held := &l.exchange.blocks[(index>>certificate.KeptLevel+uint64(destination)*scatter)%rememberedBlocks]
	if held.destination != destination {
		held.destination = destination
		held.roots.Forget()
	}
	return &held.roots
}

type rememberedSubtree struct {
	destination charter.RegionID
	subtree     certificate.Subtree
	hash        certificate.Hash
}

// A rememberedStream is a stream of exports, read through that memory. It has nothing that is shelved.
type rememberedStream struct {
	outbound
	memory *[]rememberedSubtree
}

// Leaves implements [certificate.Storage].
func (r rememberedStream) Leaves(first, end uint64, visit func(leaf []byte) bool) error {
	return visitLeaves(r.tableRows(certificate.Interval{First: first, End: end}), visit)
}

// Kept implements [certificate.Storage].
func (r rememberedStream) Kept(subtree certificate.Subtree) (certificate.Hash, error) {
	if *r.memory == nil {
		*r.memory = make([]rememberedSubtree, rememberedSubtrees)
	}
	place := subtree.Index + (uint64(r.destination)<<8+uint64(subtree.Level))*scatter
	held := &(*r.memory)[place%rememberedSubtrees]
	if held.destination != r.destination || held.subtree != subtree {
		hash, err := r.outbound.Kept(subtree)
		if err != nil {
			return hash, err
		}
		*held = rememberedSubtree{r.destination, subtree, hash}
	}
	return held.hash, nil
}

// exportsRoot returns the root at a size that the exports to a peer have had.
func (l *Ledger) exportsRoot(to *peer, size uint64) certificate.Hash {
	return rootAt(l.rootsAt(to.Region, size), rememberedStream{l.view.stream(to.Region, certificate.Exports), &l.exchange.subtrees}, size)
}
