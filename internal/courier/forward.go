package courier

import (
	"maps"
	"slices"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/spool"
)

const firstHeldWindow = 8

// A flow is the forwarding of one source's held parcels on one call. A relay cannot tell
// junk from cargo, and the peer takes parcels in order. So a source has to earn its place in
// the queue, as in TCP's slow start: each parcel that is taken lets one more be in flight, and
// one that is skipped lets only one.
type flow struct {
	inFlight, window int
}

func (f *flow) receipted(result cargo.Delivery) {
	f.inFlight--
	f.window++
	if result.Skipped() > result.Unanswered {
		f.window = 1
	}
}

// A forwarding is how far a call has got with a lot. Its fields are as in consignments.
type forwarding struct {
	cleared, sent certificate.Intervals
	setback       setback
}

func (s *session) forwardingOf(span spool.HeldSpan) *forwarding {
	of := span.Lot()
	if s.forwarded[of] == nil {
		s.forwarded[of] = new(forwarding)
	}
	return s.forwarded[of]
}

// noteHeld takes the peer's word on what it holds for some destinations, in place of all before.
// It returns what this node sealed itself, under its present key.
func (s *session) noteHeld(asked []charter.RegionID, held []spool.HeldSpan) (own []cargo.Span) {
	maps.DeleteFunc(s.forwarded, func(of spool.Lot, _ *forwarding) bool { return slices.Contains(asked, of.Stream.Destination) })
	self := spool.Sealer{Epoch: s.home().Epoch, Node: s.node.ID()}
	for _, span := range held {
		switch {
		case !slices.Contains(asked, span.Stream.Destination) || span.Records.Empty():
		case span.Stream.Source != s.node.Region():
			s.forwardingOf(span).cleared.Add(span.Records)
			s.forwardingOf(span).sent.Add(span.Records)
		case span.Sealer == self:
			own = append(own, span.Span)
		}
	}
	return own
}

// heldFor returns, by source, the destinations of the held cargo that the peer is to take.
func (s *session) heldFor() map[charter.RegionID][]charter.RegionID {
	held := make(map[charter.RegionID][]charter.RegionID)
	for _, region := range slices.Sorted(maps.Keys(s.destinations)) {
		if to := s.destinations[region]; to.open && to.held {
			for _, source := range s.spool.SourcesFor(region) {
				held[source] = append(held[source], region)
			}
		}
	}
	delete(held, s.peer.region)
	return held
}

// consignHeld serves a source's destinations by turns.
func (s *session) consignHeld(now time.Time, source charter.RegionID, destinations []charter.RegionID) (busy bool, err error) {
	if s.flows[source] == nil {
		s.flows[source] = &flow{window: firstHeldWindow}
	}
	f := s.flows[source]
	if f.inFlight >= f.window {
		return false, nil
	}
	turn := s.rota.heldTurn(source)
	for i := range destinations {
		span, frame := s.nextHeld(now, source, destinations[(turn+i)%len(destinations)])
		if frame == nil {
			continue
		}
		// The peer would call a parcel under new keys forged, and it would be dropped.
		// This link is about to end, and the next begins with the amendment.
		if editionOf(s.node.Charter()) != s.amendedTo {
			return false, nil
		}
		if err := s.announce(span.Span); err != nil {
			return false, err
		}
		f.inFlight++
		sent := &s.forwardingOf(span).sent
		sent.Add(span.Records)
		err := s.sendParcel(sealed{span.Span, frame}, sent, func(result cargo.Delivery) { s.heldReceipted(span, result) })
		s.rota.heldTurns[source] = turn + i + 1
		return true, err
	}
	return false, nil
}

// nextHeld returns no frame if a pair has nothing ready. A relay cannot read which exports have
// been cancelled, so they go after all the control of their pair, and wait for their own key's.
func (s *session) nextHeld(now time.Time, source, destination charter.RegionID) (spool.HeldSpan, []byte) {
	exports := certificate.Stream{Source: source, Destination: destination, Kind: certificate.Exports}
	controlRests, exportsRest := s.restingKeys(now, controlOf(exports)), s.restingKeys(now, exports)
	oldest := s.spool.Oldest(exports)
	return s.spool.NextWanted(exports, func(held spool.HeldSpan) bool {
		rests := controlRests[held.Sealer] || held.Stream == exports && exportsRest[held.Sealer]
		return !rests && !s.destinations[destination].leavesOut(held.Span, oldest[held.Sealer]) && s.isUnsent(held)
	})
}

// restingKeys returns the keys that have parcels of a stream to send, and whose lots are resting.
func (s *session) restingKeys(now time.Time, stream certificate.Stream) map[spool.Sealer]bool {
	resting := map[spool.Sealer]bool{}
	for by := range s.spool.Oldest(stream) {
		rests := !s.reached(now, s.forwardingOf(spool.HeldSpan{Span: cargo.Span{Stream: stream}, Sealer: by}).setback.until)
		resting[by] = rests && s.spool.Has(stream, func(held spool.HeldSpan) bool { return held.Sealer == by && s.isUnsent(held) })
	}
	return resting
}

func (s *session) isUnsent(held spool.HeldSpan) bool {
	return !s.sent.Covers(held.Span) && !s.forwardingOf(held).sent.Covers(held.Records)
}

// heldReceipted acts on what the peer did with another region's parcel.
func (s *session) heldReceipted(span spool.HeldSpan, result cargo.Delivery) {
	s.flows[span.Stream.Source].receipted(result)
	f := s.forwardingOf(span)
	handedOver := span.Stream.Destination == s.peer.region
	if result.Skipped() == result.Unanswered {
		f.cleared.Add(span.Records)
		f.sent.Add(span.Records)
		if handedOver && result.Unanswered == 0 { // Or else it is kept for the next call.
			s.spool.NoteReceipt(span.Span)
		}
		return
	}
	if handedOver && result.Postponed() == 0 {
		s.spool.Drop(span) // Only its source can seal it afresh.
	}
	if f.setback.lengthen(time.Now(), s.config.firstRest) {
		s.warnOfSkip(span.Stream, result, f.setback)
		f.sent = f.cleared.Clone()
	}
}
