package replica

import (
	"encoding/binary"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/wire"
	"kestrelsound.coop/islandline/order"
)

// A proposal is one byte that names its kind, and then the payload. These bytes
// are kept in the raft log, so a kind's number and meaning never change.
const (
	kindOrders       = 1  // signed orders, one after another, their signatures checked
	kindSlices       = 2  // slices, each behind its length
	kindNotice       = 3  // one amendment or statement
	kindStatement    = 4  // make a statement, if anything has changed
	kindRelease      = 5  // import what was waiting for room under a cap
	kindPause        = 6  // how many changes came before, whether to pause, and the peers
	kindFence        = 7  // the lineage, to number a restored region's fence
	kindEntropy      = 8  // 32 random bytes, and then a proposal of another kind
	kindExhibits     = 9  // exhibits behind their length, and then a proposal of orders, slices or a release
	kindCloseVolume  = 10 // the volume's number
	kindSeal         = 11 // a volume's seal
	kindReopen       = 12 // the elapsed time at which the hold that is to end began
	kindNoteCancels  = 16 // a slice of control records, some of which cannot be answered yet
	kindFollower     = 20 // the note of the backup follower as it was, and as it is to be
	kindNameFollower = 21 // the backup follower as it was, and as it is to be, in JSON; from level 4
	kindSwap         = 26 // a dead node, a spare and the lineage; from level 4
)

// Every replica must make the same of every proposal, whatever its version. So a version
// that gives meaning to bytes which this one cannot read, be they a new kind of proposal or
// of order, must put them behind this prefix. Here such a proposal stops the node until it
// is upgraded. Whatever else cannot be read is meaningless, in all versions and for ever.
const newerPrefix = "\x00newer format"

// ProposeOrders returns a proposal whose result is one Answer for each order.
// The caller vouches for the signatures: no other replica checks them.
func ProposeOrders(orders ...*order.Signed) []byte {
	size := 1
	for _, signed := range orders {
		size += signed.Size()
	}
	proposal := append(make([]byte, 0, size), kindOrders)
	for _, signed := range orders {
		proposal = signed.Append(proposal)
	}
	return proposal
}

// ProposeSlices returns a proposal whose result is one Imported for each slice.
func ProposeSlices(slices ...[]byte) []byte {
	room := 1
	for _, raw := range slices {
		room += binary.MaxVarintLen32 + len(raw)
	}
	proposal := append(make([]byte, 0, room), kindSlices)
	for _, raw := range slices {
		proposal = wire.AppendBytes(proposal, raw)
	}
	return proposal
}

// ProposeNotice returns a proposal whose result is a Noticed.
func ProposeNotice(raw []byte) []byte { return append([]byte{kindNotice}, raw...) }

// ProposeNoteCancels returns a proposal to record a slice's cancel requests, which cannot
// be answered yet. Its result is a Noticed.
func ProposeNoteCancels(slice []byte) []byte { return append([]byte{kindNoteCancels}, slice...) }

// ProposeStatement returns a proposal that leaves a statement to be signed.
func ProposeStatement() []byte { return []byte{kindStatement} }

// ProposeFullStatement is ProposeStatement, even if there have been only local orders since the last.
func ProposeFullStatement() []byte { return []byte{kindStatement, 1} }

// ProposeRelease returns a proposal whose result is like that of one slice.
func ProposeRelease() []byte { return []byte{kindRelease} }

// ProposeFence returns a proposal that numbers the fence of a region just restored.
func ProposeFence(lineage consensus.ClusterID) []byte {
	return binary.BigEndian.AppendUint64([]byte{kindFence}, uint64(lineage))
}
