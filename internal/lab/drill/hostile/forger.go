package hostile

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/localnet"
)

// A forger holds the captured region's keys. It keeps to one history, since a fork
// would halt its streams, and so end its attacks.
type forger struct {
	charter *charter.Charter
	region  *localnet.Region
	victim  charter.RegionID

	statements atomic.Uint64
	mu         sync.Mutex
	streams    [2]certificate.Memory // by kind
}

type leaf interface{ AppendLeaf([]byte) []byte }

func newForger(c *charter.Charter, captured *localnet.Region, victim charter.RegionID) *forger {
	f := &forger{charter: c, region: captured, victim: victim}
	for kind := range f.streams {
		f.streams[kind] = certificate.NewMemory(certificate.Secret{1, byte(kind)})
	}
	return f
}

func (f *forger) sign(note certificate.Note) (quorum certificate.Quorum) {
	for i, node := range f.region.Nodes[:charter.Majority] {
		quorum[i] = must(certificate.Sign(f.charter, note, node.ID, node.Keys))
	}
	return quorum
}

// write appends records to a stream, and returns them as slices, with its new size.
func (f *forger) write(kind certificate.Kind, records []leaf) (cut [][]byte, size uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	stream := &f.streams[kind]
	first := stream.Size()
	for _, record := range records {
		stream.Append(record.AppendLeaf(nil))
	}
	var under certificate.SignedCheckpoint
	under.Network = f.charter.Network
	under.Stream = certificate.Stream{Source: f.region.ID, Destination: f.victim, Kind: kind}
	under.Head = stream.Head()
	under.Quorum = f.sign(under.Checkpoint)
	for first < stream.Size() {
		raw, end, err := certificate.CutSlice(stream, under, certificate.Interval{First: first, End: stream.Size()})
		cut = append(cut, must(raw, err))
		first = end
	}
	return cut, stream.Size()
}

// state signs the region's next statement.
func (f *forger) state(pairs []certificate.Pair) []byte {
	statement := &certificate.Statement{Network: f.charter.Network, Region: f.region.ID, Number: f.statements.Add(1), Pairs: pairs}
	return statement.Seal(f.sign(statement))
}

// handIn writes records, and hands them in until all are taken. It returns the size
// of their stream. The records are sound, so to fail is a wrong answer.
func (r *raid) handIn(ctx context.Context, kind certificate.Kind, records ...leaf) (size uint64, taken bool) {
	cut, size := r.forger.write(kind, records)
	for _, raw := range cut {
		counting := r.client.Observing(func(attempt client.Attempt) { r.note(len(raw), attempt.Err, accepted) })
		if _, err := counting.HandIn(ctx, raw); err != nil {
			r.fail("a sound slice was never taken: %v", errors.Join(err, ctx.Err()))
			return size, false
		}
	}
	r.add("records", len(records))
	return size, true
}
