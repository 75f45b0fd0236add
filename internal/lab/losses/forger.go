package losses

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

// A forgedStream is one generation of a stream, made up from its first record on.
type forgedStream struct {
	floor  uint64
	leaves [][]byte
	kept   map[certificate.Subtree]certificate.Hash
}

func (s *forgedStream) Leaves(first, end uint64, visit func([]byte) bool) error {
	slices.Values(s.leaves[first-s.floor : end-s.floor])(visit)
	return nil
}

// Kept gives zeros for a closed generation, as a ledger does.
func (s *forgedStream) Kept(t certificate.Subtree) (certificate.Hash, error) { return s.kept[t], nil }

func (s *forgedStream) Secret(uint32) (certificate.Secret, error) { return certificate.Secret{}, nil }

// forgersGap is more records than a story writes, so that a forgery contradicts none that its victim holds.
const forgersGap = 70

// forge signs records with a region's stolen keys, and reports whether their destination takes them all.
func (w *world) forge(from, to *ledgertest.Region, kind certificate.Kind, leaves ...[]byte) bool {
	w.fate(from.ID).robbedSince = cmp.Or(w.fate(from.ID).robbedSince, w.Now)
	w.thief.forgeries++

	pair, _ := to.View.Peer(from.ID)
	stream := &forgedStream{
		floor:  certificate.Floor(pair.Generation),
		leaves: append(slices.Repeat(leaves[:1], forgersGap*w.thief.forgeries), leaves...),
		kept:   map[certificate.Subtree]certificate.Hash{},
	}
	tree, salter := must(certificate.NewFrontier(stream, stream.floor)), certificate.NewSalter(certificate.Secret{})
	for _, leaf := range stream.leaves {
		tree.Append(salter, leaf, func(t certificate.Subtree, hash certificate.Hash) { stream.kept[t] = hash })
	}
	checkpoint := certificate.Checkpoint{
		Network: w.Charter.Network, Stream: from.Stream(to.ID, kind), Epoch: w.Charter.Region(from.ID).Epoch, Head: tree.Head(),
	}
	signed := certificate.SignedCheckpoint{Checkpoint: checkpoint, Quorum: w.Quorum(from.ID, checkpoint)}
	for left := (certificate.Interval{First: signed.Size - uint64(len(leaves)), End: signed.Size}); !left.Empty(); {
		raw, end, err := certificate.CutSlice(stream, signed, left)
		if _, err := to.Take(must(raw, err)); err != nil {
			return false
		}
		left.First = end
	}
	to.Unload(nil)
	return true
}
