package adversary

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

// A forgedStream is a history that the thief makes up. This file is all that the
// adversary knows of how slices are cut.
//
// It can leap to any index. What it leaps over stands in the tree as empty leaves and
// zero hashes, which nobody can tell from true ones until the gap is filled.
type forgedStream struct {
	frontier certificate.Frontier
	secret   certificate.Secret
	leaves   map[uint64][]byte
	kept     map[certificate.Subtree]certificate.Hash
}

// forkOf returns a stream that is the true one up to a size.
func forkOf(source *ledgertest.Region, stream certificate.Stream, size uint64) *forgedStream {
	s := &forgedStream{leaves: map[uint64][]byte{}, kept: map[certificate.Subtree]certificate.Hash{}}
	s.secret, _ = source.View.Secret(stream, certificate.GenerationOf(size))
	s.leap(floorOf(size))
	for _, record := range trueRecords(source, stream, certificate.Interval{First: s.size(), End: size}) {
		s.append(leafOf(record))
	}
	return s
}

// Leaves implements [certificate.Storage].
func (s *forgedStream) Leaves(first, end uint64, visit func([]byte) bool) error {
	for index := first; index < end; index++ {
		if !visit(s.leaves[index]) {
			break
		}
	}
	return nil
}

// Kept implements [certificate.Storage].
func (s *forgedStream) Kept(subtree certificate.Subtree) (certificate.Hash, error) {
	return s.kept[subtree], nil
}

// Secret implements [certificate.Storage].
func (s *forgedStream) Secret(uint32) (certificate.Secret, error) { return s.secret, nil }

func (s *forgedStream) size() uint64 { return s.frontier.Size() }

func (s *forgedStream) head() certificate.Head { return s.frontier.Head() }

func (s *forgedStream) rootAt(size uint64) certificate.Hash { return must(certificate.RootAt(s, size)) }

func (s *forgedStream) leap(size uint64) { s.frontier = must(certificate.NewFrontier(s, size)) }

func (s *forgedStream) append(leaf []byte) {
	keep := func(subtree certificate.Subtree, hash certificate.Hash) { s.kept[subtree] = hash }
	index := s.frontier.Append(certificate.NewSalter(s.secret), leaf, keep)
	s.leaves[index] = leaf
}

// cut returns slices of records that were appended since the last leap.
func (s *forgedStream) cut(under certificate.SignedCheckpoint, want certificate.Interval) (cargo [][]byte) {
	for !want.Empty() {
		raw, end, err := certificate.CutSlice(s, under, want)
		if err != nil {
			break // The checkpoint was changed, and no longer reaches the records.
		}
		cargo = append(cargo, raw)
		want.First = end
	}
	return cargo
}

// trueRecords returns some of what a region has written in the present generation.
func trueRecords(source *ledgertest.Region, stream certificate.Stream, in certificate.Interval) (found []any) {
	if in.Empty() {
		return nil
	}
	for _, raw := range source.Cut(source.Checkpoint(stream, source.Size(stream)), in) {
		slice := must(certificate.Verify(source.Charter(), raw))
		for _, export := range slice.Exports() {
			found = append(found, export)
		}
		for _, control := range slice.Controls() {
			found = append(found, control)
		}
	}
	return found
}

func kindOf(record any) certificate.Kind {
	if _, ok := record.(certificate.Export); ok {
		return certificate.Exports
	}
	return certificate.Controls
}

func leafOf(record any) []byte {
	if export, ok := record.(certificate.Export); ok {
		return export.AppendLeaf(nil)
	}
	return record.(certificate.Control).AppendLeaf(nil)
}

// wellFormed reports whether a region would read the record.
func wellFormed(record any) bool {
	if kindOf(record) == certificate.Exports {
		_, err := certificate.ParseExport(leafOf(record))
		return err == nil
	}
	_, err := certificate.ParseControl(leafOf(record))
	return err == nil
}

// floorOf returns the first index of the generation that an index is in.
func floorOf(index uint64) uint64 { return certificate.Floor(certificate.GenerationOf(index)) }
