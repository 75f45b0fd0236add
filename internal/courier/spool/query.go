package spool

import (
	"cmp"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// Next is NextWanted for the parcels that are not covered by except.
func (s *Spool) Next(stream certificate.Stream, except cargo.Spans) (span cargo.Span, frame []byte) {
	found, frame := s.NextWanted(stream, func(held HeldSpan) bool { return !except.Covers(held.Span) })
	return found.Span, frame
}

// NextWanted returns the oldest parcel of a stream that is wanted, or no frame. It is the only way out
// of the spool. Nobody here can read a cancel, so any wanted control of the pair comes before its exports.
func (s *Spool) NextWanted(stream certificate.Stream, wanted func(HeldSpan) bool) (span HeldSpan, frame []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		parcel, found := s.firstWanted(ofKind(stream, certificate.Controls), wanted)
		if !found {
			parcel, found = s.firstWanted(stream, wanted)
		}
		if !found {
			return HeldSpan{}, nil
		}
		frame = s.read(parcel)
		if piece, err := cargo.Parse(frame); err == nil && piece.Parcel != nil && piece.Parcel.Span == parcel.Span {
			return parcel.HeldSpan, frame
		}
		s.lose(parcel.Stream, func(held heldParcel) bool { return held == parcel })
	}
}

func (s *Spool) firstWanted(stream certificate.Stream, wanted func(HeldSpan) bool) (heldParcel, bool) {
	for _, parcel := range s.parcels[stream] {
		if wanted(parcel.HeldSpan) {
			return parcel, true
		}
	}
	return heldParcel{}, false
}

// ofKind returns one of the two streams of a stream's pair.
func ofKind(stream certificate.Stream, kind certificate.Kind) certificate.Stream {
	stream.Kind = kind
	return stream
}

// Covers reports whether each record of a span has arrived, or is held under its key, which may be AnyKey.
func (s *Spool) Covers(span HeldSpan) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.coversUnder(span.Span, func(by Sealer) bool { return span.Sealer == AnyKey || by == span.Sealer })
}

func (s *Spool) coversUnder(span cargo.Span, counts func(Sealer) bool) bool {
	have := cargo.Spans{}
	have.Add(SpansOf(s.arrived, span.Stream)...)
	for by, held := range s.held {
		if counts(by) {
			have.Add(SpansOf(held, span.Stream)...)
		}
	}
	return have.Covers(span)
}

// Has reports whether a parcel of a stream is wanted.
func (s *Spool) Has(stream certificate.Stream, wanted func(HeldSpan) bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.parcels[stream], func(p heldParcel) bool { return wanted(p.HeldSpan) })
}

// Streams returns the streams of which something is held, control first.
func (s *Spool) Streams() []certificate.Stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.SortedFunc(maps.Keys(s.parcels), func(a, b certificate.Stream) int {
		return cmp.Or(compareKinds(a, b), cargo.CompareStreams(a, b))
	})
}

// compareKinds puts control before exports.
func compareKinds(a, b certificate.Stream) int {
	return slices.Index(ControlFirst[:], a.Kind) - slices.Index(ControlFirst[:], b.Kind)
}

// SourcesFor returns the regions whose cargo for a destination is held, in no order. It is
// asked before every parcel on every link, and a relay holds thousands of streams.
func (s *Spool) SourcesFor(destination charter.RegionID) (sources []charter.RegionID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for source, queues := range s.charged {
		for q := range queues {
			if q.destination == destination {
				sources = append(sources, source)
				break
			}
		}
	}
	return sources
}

// HasFrom reports whether any parcel of a source is held.
func (s *Spool) HasFrom(source charter.RegionID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.charged[source]) > 0
}

// Oldest returns the first index of a stream that is held under each key.
func (s *Spool) Oldest(stream certificate.Stream) map[Sealer]uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	firsts := map[Sealer]uint64{}
	for by, spans := range s.held {
		if spans[stream] == nil {
			continue
		}
		for records := range spans[stream].All() {
			firsts[by] = records.First
			break
		}
	}
	return firsts
}

// Spans returns all that is held, control first.
func (s *Spool) Spans() []cargo.Span {
	s.mu.Lock()
	defer s.mu.Unlock()
	all := cargo.Spans{}
	for _, spans := range s.held {
		all.Add(spans.List()...)
	}
	spans := all.List()
	slices.SortStableFunc(spans, func(a, b cargo.Span) int { return compareKinds(a.Stream, b.Stream) })
	return spans
}

// HeldFor returns what is held for these destinations. An answer may have no room for it all, and
// what it leaves out is sent again. So every lot's first span comes before any lot's second, and
// among equals the caller's own cargo comes first.
func (s *Spool) HeldFor(caller charter.RegionID, destinations []charter.RegionID) (held []HeldSpan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var own, others []HeldSpan
	rank := map[HeldSpan]int{}
	listed := map[Lot]int{}
	for _, by := range slices.SortedFunc(maps.Keys(s.held), Sealer.compare) {
		for _, span := range s.held[by].List() {
			if !slices.Contains(destinations, span.Stream.Destination) {
				continue
			}
			rank[HeldSpan{span, by}] = listed[Lot{span.Stream, by}]
			listed[Lot{span.Stream, by}]++
			if span.Stream.Source == caller {
				own = append(own, HeldSpan{span, by})
			} else {
				others = append(others, HeldSpan{span, by})
			}
		}
	}
	held = slices.Concat(own, others)
	slices.SortStableFunc(held, func(a, b HeldSpan) int { return cmp.Compare(rank[a], rank[b]) })
	return held
}

// ArrivedFrom returns what these destinations are known to have of a source's.
func (s *Spool) ArrivedFrom(source charter.RegionID, destinations []charter.RegionID) (spans []cargo.Span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, destination := range destinations {
		for _, kind := range ControlFirst {
			stream := certificate.Stream{Source: source, Destination: destination, Kind: kind}
			spans = append(spans, SpansOf(s.arrived, stream)...)
		}
	}
	return spans
}

// SpansOf lists one stream's spans.
func SpansOf(all cargo.Spans, stream certificate.Stream) []cargo.Span {
	if all[stream] == nil {
		return nil
	}
	return cargo.Spans{stream: all[stream]}.List()
}

// Bytes returns the disk that held parcels take.
func (s *Spool) Bytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.total
}
