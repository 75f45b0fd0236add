// Package certificatetest plays the source of a stream without a ledger behind
// it, for tests. It panics on misuse.
package certificatetest

import (
	"crypto/sha256"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
)

// A Source is a stream in memory, and the keys to certify it.
type Source struct {
	certificate.Memory
	Network *chartertest.Network
	Stream  certificate.Stream
}

// NewSource returns an empty stream, whose secret is made from its name.
func NewSource(network *chartertest.Network, from, to charter.RegionID, kind certificate.Kind) *Source {
	stream := certificate.Stream{Source: from, Destination: to, Kind: kind}
	name := sha256.Sum256([]byte(stream.String()))
	return &Source{Memory: certificate.NewMemory(certificate.Secret(name[:])), Network: network, Stream: stream}
}

// Export appends exports.
func (s *Source) Export(exports ...certificate.Export) {
	for i := range exports {
		s.Append(exports[i].AppendLeaf(nil))
	}
}

// Control appends control records.
func (s *Source) Control(records ...certificate.Control) {
	for _, record := range records {
		s.Append(record.AppendLeaf(nil))
	}
}

// HeadAt returns the head that the stream had at a size.
func (s *Source) HeadAt(size uint64) certificate.Head {
	return certificate.Head{Size: size, Root: must(certificate.RootAt(s, size))}
}

// Checkpoint signs the first size records with the present epoch's keys.
func (s *Source) Checkpoint(size uint64) certificate.SignedCheckpoint {
	c := s.Network.Charter
	checkpoint := certificate.Checkpoint{Network: c.Network, Stream: s.Stream, Epoch: c.Region(s.Stream.Source).Epoch, Head: s.HeadAt(size)}
	return certificate.SignedCheckpoint{Checkpoint: checkpoint, Quorum: Sign(s.Network, s.Stream.Source, checkpoint)}
}

// Slice cuts the records from first up to end under a checkpoint of all there are.
func (s *Source) Slice(first, end uint64) []byte {
	return s.SliceUnder(s.Checkpoint(s.Size()), first, end)
}

// SliceUnder cuts the records from first up to end, which must fit one slice.
func (s *Source) SliceUnder(checkpoint certificate.SignedCheckpoint, first, end uint64) []byte {
	raw, reached, err := certificate.CutSlice(s, checkpoint, certificate.Interval{First: first, End: end})
	if must(reached, err) != end {
		panic("certificatetest: the records do not fit one slice")
	}
	return raw
}

// Sign signs a note as three of a region's present nodes.
func Sign(network *chartertest.Network, region charter.RegionID, note certificate.Note) certificate.Quorum {
	var signatures []certificate.Signature
	for _, node := range network.Charter.Region(region).Nodes[:charter.Majority] {
		signatures = append(signatures, must(certificate.Sign(network.Charter, note, node.ID, network.Regions[region].Nodes[node.ID])))
	}
	return must(certificate.Combine(network.Charter, note, signatures...))
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}
