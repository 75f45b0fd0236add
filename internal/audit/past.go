package audit

import (
	"kestrelsound.coop/islandline/certificate"

	"kestrelsound.coop/islandline/charter"
)

// Past is what has befallen a region, as indexes of its streams with one peer.
type Past struct {
	ForgotBelow, RobbedBelow uint64
	// doubtedBelow is where its keys were last made void, other than by a mere restore.
	doubtedBelow uint64
}

// PastOf reads it from the amendments that began generations.
func PastOf(known *charter.Charter, region, peer charter.RegionID) (p Past) {
	for c := range known.History() {
		before := c.At(max(c.Number, 1) - 1).Region(region)
		after := c.Region(region)
		if before == nil || c.Region(peer) == nil || after.Generation == before.Generation {
			continue
		}
		floor := certificate.Floor(after.Generation + c.Region(peer).Generation)
		newKeys := c.Cured() == region
		if newKeys {
			p.RobbedBelow = max(p.RobbedBelow, floor)
		}
		if newKeys || after.FirstEpoch != before.FirstEpoch && c.MadeBy().Fence == 0 {
			p.doubtedBelow = max(p.doubtedBelow, floor)
		}
		if !newKeys || c.MadeBy().Fence != 0 {
			p.ForgotBelow = max(p.ForgotBelow, floor)
		}
	}
	return p
}

// restarts are all the places in a region's streams with one peer at which it lost history, or its keys were made void.
type restarts struct{ losses, cures []uint64 }

func restartsOf(known *charter.Charter, region, peer charter.RegionID) (r restarts) {
	for c := range known.History() {
		before := c.At(max(c.Number, 1) - 1).Region(region)
		if before != nil && before.Generation != c.Region(region).Generation {
			p := PastOf(c, region, peer)
			r.losses = append(r.losses, p.ForgotBelow)
			r.cures = append(r.cures, p.doubtedBelow)
		}
	}
	return r
}

// lastBy returns the last of some places that is not above a rank, or zero.
func lastBy(places []uint64, rank uint64) (last uint64) {
	for _, place := range places {
		if place <= rank {
			last = max(last, place)
		}
	}
	return last
}
