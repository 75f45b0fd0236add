package raftlog

import (
	"encoding/binary"
	"hash/crc32"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/wire"
)

const recordHeaderBytes = 8 + 4 + 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// A Point names an entry.
type Point struct{ Index, Term uint64 }

// State is what a node must remember besides its entries.
type State struct {
	Term, Vote, Commit uint64
	// Lost is set while the node is known to have forgotten promises.
	Lost bool
	// RejoinIndex is the index of the entry that last admitted the node to its region.
	RejoinIndex uint64
	// Incarnation names the boots on this disk since then, and is zero if there has been none.
	Incarnation uint64
	// WitnessPlace says where the node keeps its witness, in the caller's own terms.
	WitnessPlace uint64
	// Owner and ClusterID say whose log this is, and of which history.
	Owner     string
	ClusterID uint64
}

// A Stamp names one write to one log. No copy of the log that lacks the write
// has the same stamp, even if it has been written to since.
type Stamp struct{ Salt, Sequence uint64 }

// A record is one write. It repeats all of the log's small state, so that the
// newest record and the entries are all that opening needs.
type record struct {
	sequence   uint64
	state      State
	base, last Point
	formerEnd  Point
	reset      bool // entries in earlier records are void
	first      uint64
	places     []place
}

// A place says where an entry's data is.
type place struct {
	term     uint64
	segment  uint32
	offset   uint32
	size     uint32
	checksum uint32
	kind     pb.EntryType
}

// encode overwrites buffer with the record, and notes the entries' places
// given that it will be written at the end of the segment.
func (r *record) encode(buffer []byte, entries []*pb.Entry, into *segment) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer[:0], into.salt)
	buffer = binary.BigEndian.AppendUint64(buffer, 0)
	for _, number := range r.numbers() {
		buffer = binary.AppendUvarint(buffer, *number)
	}
	buffer = wire.AppendBool(wire.AppendBool(buffer, r.state.Lost), r.reset)
	buffer = wire.AppendBytes(buffer, []byte(r.state.Owner))
	for _, entry := range entries {
		buffer = append(binary.AppendUvarint(buffer, entry.GetTerm()), byte(entry.GetType()))
		buffer = wire.AppendBytes(buffer, entry.Data)
		r.note(entry.GetTerm(), entry.GetType(), entry.Data, into, into.end+int64(len(buffer)))
	}
	body := buffer[recordHeaderBytes:]
	binary.BigEndian.PutUint32(buffer[8:], uint32(len(body)))
	binary.BigEndian.PutUint32(buffer[12:], checksum(body))
	return buffer
}

// decodeRecord reads the record at offset in a segment's contents, and returns
// the offset after it.
func decodeRecord(contents []byte, offset int, from *segment) (r record, end int, ok bool) {
	header := wire.NewReader(contents[offset:])
	salt, size, sum := header.Uint64(), header.Uint32(), header.Uint32()
	body := header.Take(int(size))
	if header.Err() != nil || salt != from.salt || sum != checksum(body) {
		return record{}, 0, false
	}
	end = offset + recordHeaderBytes + len(body)
	reader := wire.NewReader(body)
	for _, number := range r.numbers() {
		*number = reader.Uvarint()
	}
	r.state.Lost, r.reset = reader.Bool(), reader.Bool()
	r.state.Owner = string(reader.Bytes(len(body)))
	for reader.Len() > 0 {
		term, kind, data := reader.Uvarint(), pb.EntryType(reader.Byte()), reader.Bytes(len(body))
		r.note(term, kind, data, from, int64(end-reader.Len()))
	}
	return r, end, reader.Close() == nil
}

func (r *record) numbers() [15]*uint64 {
	return [...]*uint64{
		&r.sequence, &r.state.Term, &r.state.Vote, &r.state.Commit, &r.state.RejoinIndex, &r.state.Incarnation, &r.state.WitnessPlace, &r.state.ClusterID,
		&r.base.Index, &r.base.Term, &r.last.Index, &r.last.Term, &r.formerEnd.Index, &r.formerEnd.Term, &r.first,
	}
}

func (r *record) note(term uint64, kind pb.EntryType, data []byte, in *segment, end int64) {
	r.places = append(r.places, place{
		term: term, kind: kind, segment: in.number,
		offset: uint32(end) - uint32(len(data)), size: uint32(len(data)), checksum: checksum(data),
	})
}
