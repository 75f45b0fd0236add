package courier

import (
	"hash/crc32"
	"slices"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// A full parcel can take longer to send than a bad line stays up. So the called
// end keeps the beginning of the frame that a cut fell in, and names it in its
// next answer, and the caller sends only the rest. A relay cannot make a parcel smaller, so
// that must outlast a restart of either end: the beginning is kept on disk, and the relay finds the
// parcel in its spool. A source seals its own afresh, and smaller.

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

// findBegun looks once among the held parcels that are next to go, for the one that the peer has begun.
func (s *session) findBegun(now time.Time, held map[charter.RegionID][]charter.RegionID) (_ certificate.Stream, found bool) {
	if !s.seeksBegun {
		return certificate.Stream{}, false
	}
	s.seeksBegun = false
	for source, destinations := range held {
		for _, destination := range destinations {
			if span, frame := s.nextHeld(now, source, destination); s.begun.begins(frame) {
				return span.Stream, true
			}
		}
	}
	return certificate.Stream{}, false
}

// followsAnOutage reports whether this node's first call to a peer finds exports that have long been waiting.
func (c *Courier) followsAnOutage(p *peer) (follows bool) {
	if p.linkedAt.Load() != 0 {
		return false
	}
	aMinuteAgo := c.node.Now() - charter.Time(time.Minute.Milliseconds())
	_ = c.node.ViewStale(func(view ledger.View) error { // A node that cannot read has stopped, and says why.
		standing, _ := view.Peer(p.region)
		follows = standing.OldestPending != 0 && standing.OldestPending < aMinuteAgo
		return nil
	})
	return follows
}
