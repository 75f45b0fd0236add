package courier

import (
	"slices"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// guessRecords is the most that goes to a relay chosen by guess: half a day of
// an ordinary stream. A flood would only reach its destination twice.
const guessRecords = 4 * certificate.MaxRecords

// reviewRelaying decides which destinations the peer relays for, and returns
// those to ask it about: new ones, and now and then the rest, since a relay may
// lose what it holds. The first review waits too, because when a window opens,
// the other peers are about to connect as well.
func (s *session) reviewRelaying(now time.Time) (regions []charter.RegionID) {
	if !s.reached(now, s.routedAt.Add(s.config.RelayAfter/10)) {
		return nil
	}
	s.routedAt = now
	s.reached(now, now.Add(s.config.RelayAfter/10))
	network := s.node.Charter()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, region := range network.Regions {
		if region.ID == s.peer.region || region.ID == s.node.Region() {
			continue
		}
		relays, guess := s.routes.relays(now, region.ID)
		if !slices.Contains(relays, s.peer.region) {
			delete(s.destinations, region.ID)
			continue
		}
		if s.destinations[region.ID] == nil {
			s.destinations[region.ID] = new(destination)
		}
		to := s.destinations[region.ID]
		if now.Sub(to.askedAt) >= 3*s.config.RelayAfter {
			regions, to.askedAt, to.open = append(regions, region.ID), now, false
		}
		to.guess, to.best = guess, !guess && relays[0] == s.peer.region
	}
	return regions
}

// keepForRelay puts a parcel for another region in the hold. It must be of its stream's
// present generation, or a thief could leave junk in the place of the next one's cargo.
func (c *Courier) keepForRelay(piece cargo.Piece) cargo.Delivery {
	network, parcel := c.node.Charter(), piece.Parcel
	if parcel.Network != network.Network || network.Region(parcel.Stream.Destination) == nil || parcel.Stream.Source == c.node.Region() {
		return cargo.Delivery{Misaddressed: 1}
	}
	if err := parcel.Verify(network); err != nil {
		return unverified(parcel, err)
	}
	switch {
	case parcel.Records.End > certificate.Ceiling(floorOf(network, parcel.Stream)):
		return cargo.Delivery{Forged: 1}
	case !c.node.HasSpareRoom() || !c.hold.keep(parcel.Span, piece.Frame):
		return cargo.Delivery{OverQuota: 1}
	default:
		c.wake(parcel.Stream.Destination)
		return cargo.Delivery{Relayed: 1}
	}
}

// floorOf returns the first index of a stream's present generation.
func floorOf(network *charter.Charter, stream certificate.Stream) uint64 {
	source, destination := network.Region(stream.Source), network.Region(stream.Destination)
	if source == nil || destination == nil {
		return 0
	}
	return certificate.Floor(source.Generation + destination.Generation)
}
