package courier

import (
	"maps"
	"slices"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

const firstHeldWindow = 8

// A flow is the forwarding of one source's held parcels on one call. A relay cannot tell
// junk from cargo, and the peer takes parcels in order. So a source has to earn its place in
// the queue, as in TCP's slow start: each parcel that is taken lets one more be in flight, and
// one that is skipped lets only one.
type flow struct {
	inFlight, window int
	turn             int // among its destinations
}

func (f *flow) receipted(result cargo.Delivery) {
	f.inFlight--
	f.window++
	if result.Skipped() > result.Unanswered {
		f.window = 1
	}
}

// A lot is what one key has sealed of a stream. Each is forwarded by itself, so that
// junk neither passes for another key's cargo nor makes it rest.
type lot struct {
	stream certificate.Stream
	sealer sealer
}

// A forwarding is how far a call has got with a lot. Its fields are as in consignments.
type forwarding struct {
	cleared, sent certificate.Intervals
	setback       setback
}

func (s *session) forwardingOf(span heldSpan) *forwarding {
	of := lot{span.Stream, span.sealer}
	if s.forwarded[of] == nil {
		s.forwarded[of] = new(forwarding)
	}
	return s.forwarded[of]
}

// noteHeld takes the peer's word on what it holds for some destinations, in place of all before.
// It returns what this node sealed itself, under its present key.
func (s *session) noteHeld(asked []charter.RegionID, held []heldSpan) (own []cargo.Span) {
	maps.DeleteFunc(s.forwarded, func(of lot, _ *forwarding) bool { return slices.Contains(asked, of.stream.Destination) })
	self := sealer{s.home().Epoch, s.node.ID()}
	for _, span := range held {
		switch {
		case !slices.Contains(asked, span.Stream.Destination) || span.Records.Empty():
		case span.Stream.Source != s.node.Region():
			s.forwardingOf(span).cleared.Add(span.Records)
			s.forwardingOf(span).sent.Add(span.Records)
		case span.sealer == self:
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
			for _, source := range s.hold.sourcesFor(region) {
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
	for i := range destinations {
		span, frame := s.nextHeld(now, source, destinations[(f.turn+i)%len(destinations)])
		if frame == nil {
			continue
		}
		// The peer would call a parcel under new keys forged, and it would be dropped.
		// This link is about to end, and the next begins with the amendment.
		if s.node.Charter().Number != s.amendedTo {
			return false, nil
		}
		f.turn += i + 1
		f.inFlight++
		sent := &s.forwardingOf(span).sent
		sent.Add(span.Records)
		return true, s.sendParcel(sealed{span.Span, frame}, sent, func(result cargo.Delivery) { s.heldReceipted(span, result) })
	}
	return false, nil
}

// nextHeld returns no frame if a pair has nothing ready. A relay cannot read which exports have
// been cancelled, so they go after all the control of their pair, and wait for their own key's.
func (s *session) nextHeld(now time.Time, source, destination charter.RegionID) (heldSpan, []byte) {
	exports := certificate.Stream{Source: source, Destination: destination, Kind: certificate.Exports}
	resting := map[sealer]bool{}
	if span, frame := s.nextReady(now, controlOf(exports), resting); frame != nil {
		return span, frame
	}
	span, frame := s.nextReady(now, exports, resting)
	if frame == nil {
		return heldSpan{}, nil
	}
	// The export and its cancel may both have come since control was looked for.
	if control, frame := s.nextReady(now, controlOf(exports), map[sealer]bool{}); frame != nil {
		return control, frame
	}
	return span, frame
}

// nextReady adds the keys whose lots of a stream are resting to those given, and passes over them all.
func (s *session) nextReady(now time.Time, stream certificate.Stream, resting map[sealer]bool) (heldSpan, []byte) {
	unsent := func(held heldSpan) bool {
		return !s.sent.Covers(held.Span) && !s.forwardingOf(held).sent.Covers(held.Records)
	}
	oldest := s.hold.oldest(stream)
	for by := range oldest {
		rests := !s.reached(now, s.forwardingOf(heldSpan{cargo.Span{Stream: stream}, by}).setback.until)
		if rests && s.hold.has(stream, func(held heldSpan) bool { return held.sealer == by && unsent(held) }) {
			resting[by] = true
		}
	}
	return s.hold.next(stream, func(held heldSpan) bool {
		beyondSample := s.destinations[stream.Destination].sample && held.Records.First >= oldest[held.sealer]+sampleRecords
		return !resting[held.sealer] && !beyondSample && unsent(held)
	})
}

// heldReceipted acts on what the peer did with another region's parcel.
func (s *session) heldReceipted(span heldSpan, result cargo.Delivery) {
	s.flows[span.Stream.Source].receipted(result)
	f := s.forwardingOf(span)
	handedOver := span.Stream.Destination == s.peer.region
	if result.Skipped() == result.Unanswered {
		f.cleared.Add(span.Records)
		f.sent.Add(span.Records)
		if handedOver && result.Unanswered == 0 { // Or else it is kept for the next call.
			s.hold.noteReceipt(span.Span)
		}
		return
	}
	if handedOver && result.Postponed() == 0 {
		s.hold.drop(span) // Only its source can seal it afresh.
	}
	if f.setback.lengthen(time.Now(), s.config.firstRest) {
		s.warnOfSkip(span.Stream, result, f.setback)
		f.sent = f.cleared.Clone()
	}
}
