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
	if result.Skipped() > 0 {
		f.window = 1
	}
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

// consignHeld serves a source's destinations by turns. A relay cannot read which
// exports have been cancelled, so they wait for all the control of their pair.
func (s *session) consignHeld(now time.Time, source charter.RegionID, destinations []charter.RegionID) (busy bool, err error) {
	if s.flows[source] == nil {
		s.flows[source] = &flow{window: firstHeldWindow}
	}
	f := s.flows[source]
	if f.inFlight >= f.window {
		return false, nil
	}
	for i := range destinations {
		region := destinations[(f.turn+i)%len(destinations)]
		for _, kind := range controlFirst {
			stream := certificate.Stream{Source: source, Destination: region, Kind: kind}
			if s.rests(now, stream) && s.hold.hasMore(stream, s.sent) {
				break
			}
			span, frame := s.hold.Next(stream, s.sent)
			if frame == nil || s.destinations[region].sample && span.Records.First >= s.hold.oldest(stream)+sampleRecords {
				continue
			}
			f.turn += i + 1
			f.inFlight++
			return true, s.sendParcel(sealed{span, frame})
		}
	}
	return false, nil
}
