package courier

import (
	"hash/crc32"
	"slices"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
)

// A full parcel can take longer to send than a bad line stays up. So the called
// end keeps the beginning of the frame that a cut fell in, and names it in its
// next answer, and the caller sends only the rest. Both keep this in memory: a
// change of leader costs one frame.

// A beginning names the first bytes of a frame. It is only a hint, since the
// frame is checked like any other once it is whole.
type beginning struct {
	length   uint64
	checksum uint32
}

func beginningOf(start []byte) beginning {
	return beginning{uint64(len(start)), crc32.ChecksumIEEE(start)}
}

func (b beginning) begins(frame []byte) bool {
	return b.length > 0 && b.length < uint64(len(frame)) && beginningOf(frame[:b.length]) == b
}

// A sealed parcel is kept until its receipt, since sealing the same records
// again would give other bytes.
type sealed struct {
	cargo.Span
	frame []byte
}

// resumeFrom keeps, of the parcels that the last call left without a receipt,
// the one that the peer has begun.
func (s *session) resumeFrom(begun beginning) {
	s.begun = begun
	s.peer.unreceipted = slices.DeleteFunc(s.peer.unreceipted, func(parcel sealed) bool { return !begun.begins(parcel.frame) })
}

// resumable returns the parcel that the peer has begun, if it holds this record.
func (s *session) resumable(stream certificate.Stream, index uint64) (sealed, bool) {
	for _, parcel := range s.peer.unreceipted {
		if parcel.Stream == stream && parcel.Records.Contains(index) && s.begun.begins(parcel.frame) {
			return parcel, true
		}
	}
	return sealed{}, false
}

func (p *peer) forget(span cargo.Span) {
	p.unreceipted = slices.DeleteFunc(p.unreceipted, func(parcel sealed) bool { return parcel.Span == span })
}

// nextMessage reads a message from the peer. It gives the rest of a frame its
// beginning, and keeps what has come of a frame that is cut off.
func (p *peer) nextMessage(from *line) (kind byte, body []byte, err error) {
	kind, body, err = readMessage(from, fromCaller)
	if kind == kindRest {
		kind, body, p.begun = kindFrame, append(p.begun, body...), nil
	}
	if err != nil && kind == kindFrame && len(body) > 0 && len(body) < cargo.MaxFrameBytes {
		p.begun = body
	}
	return kind, body, err
}
