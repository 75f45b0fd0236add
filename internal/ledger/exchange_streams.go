package ledger

import (
	"fmt"
	"iter"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// An outbound is one of this region's streams, as its tables hold it. A record's
// row begins with its leaf; an export's goes on to say what became of it.
type outbound struct {
	View
	destination charter.RegionID
	kind        certificate.Kind
	// readBlock, if set, may pass over a shelved block, or end the reading there.
	readBlock func(first uint64, read func()) (done, more bool)
}

func (v View) stream(destination charter.RegionID, kind certificate.Kind) outbound {
	return outbound{View: v, destination: destination, kind: kind}
}

// Leaves implements [certificate.Storage].
func (o outbound) Leaves(first, end uint64, visit func(leaf []byte) bool) error {
	return visitLeaves(o.rows(certificate.Interval{First: first, End: end}), visit)
}

func visitLeaves(rows iter.Seq[recordRow], visit func(leaf []byte) bool) error {
	for row := range rows {
		if !visit(wire.NewReader(row.value).Bytes(len(row.value))) {
			break
		}
	}
	return nil
}

// Kept implements [certificate.Storage].
func (o outbound) Kept(subtree certificate.Subtree) (certificate.Hash, error) {
	if subtree.Level >= certificate.GenerationLevel {
		return certificate.Hash{}, nil // A closed generation stands in the tree as zeros.
	}
	hash := o.Get(subtreeTable, o.subtreeKey(subtree))
	if len(hash) != len(certificate.Hash{}) {
		return certificate.Hash{}, fmt.Errorf("the stream to region %d has no subtree %v", o.destination, subtree)
	}
	return certificate.Hash(hash), nil
}

func (o outbound) subtreeKey(subtree certificate.Subtree) []byte {
	return streamKey(o.destination, o.kind, uint64(subtree.Level), subtree.Index)
}

func (o outbound) frontier(size uint64) certificate.Frontier {
	frontier, err := certificate.NewFrontier(o, size)
	if err != nil {
		broken("%v", err)
	}
	return frontier
}

// root returns the root at a size that the stream has had.
func (o outbound) root(size uint64) certificate.Hash { return rootAt(new(certificate.Roots), o, size) }

func rootAt(roots *certificate.Roots, stream certificate.Storage, size uint64) certificate.Hash {
	root, err := roots.At(stream, size)
	if err != nil {
		broken("%v", err)
	}
	return root
}

// extend adds a leaf to a stream's tree. The caller writes its row.
func (l *Ledger) extend(to *peer, kind certificate.Kind, leaf []byte) (index uint64) {
	if to.sizes[kind]+1 >= certificate.Floor(to.Generation+1) {
		broken("the stream to region %d has outgrown its generation", to.Region)
	}
	l.markOutage(to, kind)
	salter := l.salter(to, kind)
	index = to.frontiers[kind].Append(salter, leaf, func(subtree certificate.Subtree, hash certificate.Hash) {
		l.books.Replace(subtreeTable, l.view.stream(to.Region, kind).subtreeKey(subtree), nil, hash[:])
	})
	if kind == certificate.Exports {
		l.rootsAt(to.Region, index).Note(salter, index, leaf)
	}
	to.sizes[kind]++
	l.wrote(rowBytes + recordCopies*len(leaf))
	l.exchange.sent++
	l.changed(to)
	return index
}

// tell appends a control record for a peer.
func (l *Ledger) tell(to *peer, record certificate.Control) (index uint64) {
	leaf := record.AppendLeaf(nil)
	index = l.extend(to, certificate.Controls, leaf)
	l.books.Replace(recordTable, streamKey(to.Region, certificate.Controls, index), nil, wire.AppendBytes(nil, leaf))
	return index
}

// Size returns the size of one of this region's streams.
func (l *Ledger) Size(stream certificate.Stream) uint64 {
	if to := l.peer(stream.Destination); to != nil {
		return to.sizes[stream.Kind]
	}
	return 0
}

// Size returns the size of one of this region's streams.
func (v View) Size(stream certificate.Stream) uint64 {
	to, _ := v.Peer(stream.Destination)
	return to.sizes[stream.Kind]
}

// Root returns the root that one of this region's streams had at a size, unless
// it has not been that size in its present generation.
func (v View) Root(stream certificate.Stream, size uint64) (certificate.Hash, bool) {
	if stream.Source != v.Region() || int(stream.Kind) >= len(kinds) {
		return certificate.Hash{}, false
	}
	to, found := v.Peer(stream.Destination)
	if !found || size < to.floor() || size > to.sizes[stream.Kind] {
		return certificate.Hash{}, false
	}
	return v.stream(stream.Destination, stream.Kind).root(size), true
}

// Slice encodes records of one of this region's streams under a checkpoint. It
// stops when the slice is full, and returns the index of the first left out.
func (v View) Slice(under certificate.SignedCheckpoint, want certificate.Interval) (raw []byte, end uint64, err error) {
	to, _ := v.Peer(under.Stream.Destination)
	if want.First < to.floor() || under.Size > to.sizes[under.Stream.Kind] {
		return nil, 0, fmt.Errorf("the stream %s does not hold %v of %d records", under.Stream, want, under.Size)
	}
	return certificate.CutSlice(v.stream(to.Region, under.Stream.Kind), under, want)
}

// AsksToCancel reports whether some control records for a region hold a request
// to cancel any of some exports.
func (v View) AsksToCancel(destination charter.RegionID, controls, exports certificate.Interval) bool {
	for index := range v.Cancels(destination, controls) {
		if exports.Contains(index) {
			return true
		}
	}
	return false
}

// AreOutcomes reports whether some control records for a region are nothing else.
func (v View) AreOutcomes(destination charter.RegionID, controls certificate.Interval) bool {
	are := true
	err := v.stream(destination, certificate.Controls).Leaves(controls.First, controls.End, func(leaf []byte) bool {
		record, _ := certificate.ParseControl(leaf)
		_, are = record.(certificate.Outcome)
		return are
	})
	return are && err == nil
}

// Cancels yields the index of each export that some control records for a region ask to cancel.
func (v View) Cancels(destination charter.RegionID, controls certificate.Interval) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		_ = v.stream(destination, certificate.Controls).Leaves(controls.First, controls.End, func(leaf []byte) bool {
			record, _ := certificate.ParseControl(leaf)
			request, isRequest := record.(certificate.CancelRequest)
			return !isRequest || yield(request.Index)
		})
	}
}

// Told yields the control records that this region wrote for another in one generation.
func (v View) Told(destination charter.RegionID, generation uint32) iter.Seq[certificate.Control] {
	return func(yield func(certificate.Control) bool) {
		_ = v.stream(destination, certificate.Controls).Leaves(certificate.Floor(generation), certificate.Floor(generation+1), func(leaf []byte) bool {
			record, _ := certificate.ParseControl(leaf)
			return yield(record)
		})
	}
}

// Unsettled returns the records of one of this region's streams that the
// destination has not certified receiving: what a courier should carry.
func (v View) Unsettled(stream certificate.Stream) []certificate.Interval {
	acked := v.indexes(ackedTable, stream.Destination, stream.Kind)
	return slices.Collect(acked.Missing(certificate.Interval{End: v.Size(stream)}))
}
