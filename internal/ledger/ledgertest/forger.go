package ledgertest

import "kestrelsound.coop/islandline/certificate"

// Forge returns a slice of one record that a thief has signed, with its source's keys of some epoch.
func (n *Network) Forge(of certificate.Stream, epoch uint32, index uint64, leaf []byte) []byte {
	stream := CopiesOf(leaf)
	root, _ := certificate.RootAt(stream, index+1)
	checkpoint := certificate.Checkpoint{Network: n.Charter.Network, Stream: of, Epoch: epoch, Head: certificate.Head{Size: index + 1, Root: root}}
	signed := certificate.SignedCheckpoint{Checkpoint: checkpoint, Quorum: n.Quorum(of.Source, checkpoint)}
	raw, _, _ := certificate.CutSlice(stream, signed, certificate.Interval{First: index, End: index + 1})
	return raw
}

// BeyondAGap returns an index of a peer's stream at which a forgery meets no true record.
func (r *Region) BeyondAGap(of certificate.Stream) uint64 {
	held := r.View.Received(of)
	return held.Last().End + certificate.MaxRecords
}

// CopiesOf is a stream that has one leaf at every index of its last few. The kept
// hashes before them are made up.
type CopiesOf []byte

// Leaves implements [certificate.Storage].
func (c CopiesOf) Leaves(first, end uint64, visit func([]byte) bool) error {
	for index := first; index < end && visit(c); index++ {
	}
	return nil
}

// Kept implements [certificate.Storage].
func (c CopiesOf) Kept(subtree certificate.Subtree) (certificate.Hash, error) {
	return certificate.Hash{subtree.Level}, nil
}

// Secret implements [certificate.Storage].
func (c CopiesOf) Secret(uint32) (certificate.Secret, error) { return certificate.Secret{}, nil }
