package spool

import (
	"maps"
	"slices"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// NoteArrived lets go of all that the spans cover, and takes none of it again.
// Only the destination's own word may be passed here.
func (s *Spool) NoteArrived(spans ...cargo.Span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.arrived.Add(spans...)
	for i, span := range spans {
		if i == 0 || span.Stream != spans[i-1].Stream {
			s.evict(span.Stream, func(held heldParcel) bool { return s.arrived.Covers(held.Span) })
			if known := s.arrived[span.Stream]; known != nil && known.Len() > MaxScattered {
				delete(s.arrived, span.Stream)
			}
		}
	}
}

// NoteReceipt is NoteArrived for a parcel that its destination has just taken.
func (s *Spool) NoteReceipt(span cargo.Span) {
	s.mu.Lock()
	s.receipted.Add(span)
	if s.receipted[span.Stream].Len() > MaxScattered {
		delete(s.receipted, span.Stream)
	}
	s.mu.Unlock()
	s.NoteArrived(span)
}

// NoteStatement believes a destination's newest statement in place of all that it said
// before, which bounds what is remembered. Receipts outlive one statement, since it
// may have been made before them.
func (s *Spool) NoteStatement(statement *certificate.Statement) {
	s.mu.Lock()
	maps.DeleteFunc(s.arrived, func(stream certificate.Stream, _ *certificate.Intervals) bool {
		return stream.Destination == statement.Region
	})
	for _, with := range statement.Pairs {
		control := certificate.Stream{Source: statement.Region, Destination: with.Peer, Kind: certificate.Controls}
		s.counted[control] = certificate.Interval{First: certificate.Floor(with.Generation), End: with.ControlsMade}
	}
	known := cargo.Acknowledged(statement)
	for stream, records := range s.receipted {
		if stream.Destination == statement.Region {
			known = append(known, cargo.Spans{stream: records}.List()...)
			delete(s.receipted, stream)
		}
	}
	s.mu.Unlock()
	s.NoteArrived(known...)
}

// NoteCharter lets go of the parcels that amendments have spoiled: those of closed
// generations, and those that their destination may no longer open. Otherwise their source
// would be told that they are held, and never seal them afresh. It may be called at any time, and
// does nothing unless the charter is newer than any that the spool has been shown.
func (s *Spool) NoteCharter(network *charter.Charter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noteCharter(network)
}

func (s *Spool) noteCharter(network *charter.Charter) {
	if s.network != nil && network.Number <= s.network.Number {
		return
	}
	s.network = network
	for _, stream := range slices.Collect(maps.Keys(s.parcels)) {
		s.evict(stream, func(held heldParcel) bool { return held.Records.First < floorOf(network, stream) })
		s.lose(stream, func(held heldParcel) bool {
			return cargo.Label{Span: held.Span, Charter: held.charter}.Outdated(network)
		})
	}
}

// Drop lets go of one parcel, and would take its records again.
func (s *Spool) Drop(span HeldSpan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.evict(span.Stream, func(held heldParcel) bool { return held.HeldSpan == span })
}

// lose evicts parcels that can no longer be delivered. Control takes its pair's exports with it,
// since it may have held their cancels. Their source sends both again.
func (s *Spool) lose(stream certificate.Stream, lost func(heldParcel) bool) {
	if stream.Kind == certificate.Controls && slices.ContainsFunc(s.parcels[stream], lost) {
		s.evict(ofKind(stream, certificate.Exports), func(heldParcel) bool { return true })
	}
	s.evict(stream, lost)
}

func (s *Spool) evict(stream certificate.Stream, unwanted func(heldParcel) bool) {
	parcels := s.parcels[stream]
	delete(s.parcels, stream)
	for _, spans := range s.held {
		delete(spans, stream)
	}
	for _, parcel := range parcels {
		s.charge(parcel.HeldSpan, -parcel.bytes)
		if unwanted(parcel) {
			s.files.Remove(s.path(parcel))
		} else {
			s.enter(parcel)
		}
	}
}
