package spool

import (
	"cmp"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// Quota returns the bytes that one source may leave.
func (s *Spool) Quota() int64 { return s.quota }

// makeRoom keeps a source within its quota, of which exports leave some for control, and the
// spool within its own. Where that is short, the source that holds most gives way.
func (s *Spool) makeRoom(quota int64, parcel heldParcel) bool {
	whole := mostQuotas * quota
	if parcel.Stream.Kind == certificate.Exports {
		quota = forExports(quota)
	}
	queues := s.charged[parcel.Stream.Source]
	for !s.fits(quota, parcel) || s.total+parcel.bytes > whole {
		if s.fits(quota, parcel) && s.shortenSourceOver(sum(queues)+parcel.bytes) {
			continue
		}
		loser, found := queueToShorten(queues, parcel)
		if !found {
			return false
		}
		victim := s.newestIn(parcel.Stream.Source, loser)
		// It may hold the cancels of exports that other keys have sealed, so those go first.
		if s.lacksCounted(victim.Span, victim.Sealer) {
			exports := certificate.Stream{Source: parcel.Stream.Source, Destination: loser.destination, Kind: certificate.Exports}
			if parcel.Stream == exports {
				return false
			}
			if held := s.parcels[exports]; len(held) > 0 {
				victim = held[len(held)-1]
			}
		}
		s.evict(victim.Stream, func(held heldParcel) bool { return held == victim })
	}
	return true
}

// fits reports whether a parcel leaves its source within a quota, or adds nothing to its charge. A source's keys
// seal the same records, and nobody here can tell which copy is true. So a stream is charged as its largest lot,
// and a copy neither displaces a record nor is kept out by one.
func (s *Spool) fits(quota int64, parcel heldParcel) bool {
	lots := s.lots[parcel.Stream.Source]
	largest := map[certificate.Stream]int64{}
	for lot, bytes := range lots {
		largest[lot.Stream] = max(largest[lot.Stream], bytes)
	}
	added := lots[parcel.Lot()] + parcel.bytes - largest[parcel.Stream]
	return added <= 0 || sum(largest)+added <= quota
}

// shortenSourceOver drops a parcel of the source that holds most, if that is over so many bytes.
// It takes the last of its exports before any control, so that none is left without its cancel.
func (s *Spool) shortenSourceOver(bytes int64) bool {
	var largest charter.RegionID
	for _, source := range slices.Sorted(maps.Keys(s.charged)) {
		if held := sum(s.charged[source]); held > bytes {
			largest, bytes = source, held
		}
	}
	if largest == 0 {
		return false
	}
	loser, _ := queueToShorten(s.charged[largest], heldParcel{})
	victim := s.newestIn(largest, loser)
	exports := s.parcels[certificate.Stream{Source: largest, Destination: loser.destination, Kind: certificate.Exports}]
	if victim.Stream.Kind == certificate.Controls && len(exports) > 0 {
		victim = exports[len(exports)-1]
	}
	s.evict(victim.Stream, func(held heldParcel) bool { return held == victim })
	return true
}

func forExports(quota int64) int64 { return quota - quota/8 }

// IsCrowded reports whether a parcel might be refused, or displace another.
func (s *Spool) IsCrowded(quota int64, piece cargo.Piece) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	bytes := InBlocks(int64(len(piece.Frame)))
	return sum(s.charged[piece.Parcel.Stream.Source])+bytes > forExports(quota) || s.total+bytes > mostQuotas*quota
}

// lacksCounted reports whether a span has control that is sure to exist, and is neither known to have
// arrived nor held under a key other than except. One stolen key can label any span, but cannot sign a statement.
func (s *Spool) lacksCounted(span cargo.Span, except Sealer) bool {
	counted := s.counted[span.Stream]
	span.Records.First = max(span.Records.First, counted.First)
	span.Records.End = min(span.Records.End, counted.End)
	if span.Records.Empty() {
		return false
	}
	return !s.coversUnder(span, func(by Sealer) bool { return by != except })
}

// Counted returns the control of a stream that its source's newest statement says has been written.
func (s *Spool) Counted(control certificate.Stream) certificate.Interval {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.counted[control]
}

// LacksAnyCounted is lacksCounted for several spans, under whatever key.
func (s *Spool) LacksAnyCounted(spans []cargo.Span) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(spans, func(span cargo.Span) bool { return s.lacksCounted(span, AnyKey) })
}

// queueToShorten picks the key that holds most, and then its longest queue. So junk, or cargo
// for a region that nobody reaches, may use all that is spare, and never what another needs.
func queueToShorten(queues map[queue]int64, newcomer heldParcel) (longest queue, found bool) {
	own := newcomer.queue()
	bySealer := map[Sealer]int64{}
	for q, bytes := range queues {
		bySealer[q.Sealer] += bytes
	}
	sorted := slices.SortedFunc(maps.Keys(queues), func(a, b queue) int {
		return cmp.Or(cmp.Compare(bySealer[b.Sealer], bySealer[a.Sealer]), cmp.Compare(queues[b], queues[a]),
			cmp.Compare(a.destination, b.destination), a.Sealer.compare(b.Sealer))
	})
	for _, q := range sorted {
		if bySealer[q.Sealer] > bySealer[own.Sealer]+newcomer.bytes || q.Sealer == own.Sealer && queues[q] > queues[own]+newcomer.bytes {
			return q, true
		}
	}
	return queue{}, false
}

// newestIn takes exports first, so that none is left without its cancel. No queue is empty.
func (s *Spool) newestIn(source charter.RegionID, from queue) heldParcel {
	for _, kind := range slices.Backward(ControlFirst[:]) {
		stream := certificate.Stream{Source: source, Destination: from.destination, Kind: kind}
		for _, newest := range slices.Backward(s.parcels[stream]) {
			if newest.Sealer == from.Sealer {
				return newest
			}
		}
	}
	return heldParcel{}
}

func sum[Part comparable](parts map[Part]int64) (total int64) {
	for _, bytes := range parts {
		total += bytes
	}
	return total
}
