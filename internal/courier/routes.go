package courier

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
)

// maxRelays is how many peers carry a copy of one region's cargo for another.
// With two, a relay that swallows cargo delays nothing.
const maxRelays = 2

// routes chooses relays. Windows repeat, so the region that reached a
// destination most recently is the best guess at who will reach it next. Peers
// exchange ages, never times, since their clocks disagree. Each hop counts as a
// further wait, which keeps cargo from going in circles, and keeps it at home
// when a destination has simply closed its window to everyone.
type routes struct {
	hop time.Duration
	// grace is how long the peers that share a window take to connect.
	grace time.Duration
	// A window lasts while any peer is connected, and through breaks shorter than grace.
	// One that is itself shorter does not count as the previous.
	opened, previouslyOpened, lastLost time.Time

	// hub, if not zero, is the relay that takes everything while it is connected.
	hub charter.RegionID

	connected map[charter.RegionID]bool
	// uncalled has the regions that are presumed to be within reach: no call has failed since one was last needed.
	uncalled map[charter.RegionID]bool
	lastLink map[charter.RegionID]time.Time
	lastBoat map[charter.RegionID]time.Time // less boatHops
	// through holds, by peer and destination, when that way was last open.
	through map[charter.RegionID]map[charter.RegionID]time.Time
	chosen  map[charter.RegionID][]charter.RegionID
	// detours are for the destinations whose cargo is waiting: see detours.go.
	detours map[charter.RegionID]*detour
	// inherited has the destinations of cargo that this node found on its disk, or had from a sibling,
	// since it last reached them. Nobody knows how long that has waited.
	inherited map[charter.RegionID]bool
}

func newRoutes(hop time.Duration) *routes {
	return &routes{
		hop:       hop,
		grace:     min(hop/10, 10*time.Second),
		connected: make(map[charter.RegionID]bool),
		uncalled:  make(map[charter.RegionID]bool),
		lastLink:  make(map[charter.RegionID]time.Time),
		lastBoat:  make(map[charter.RegionID]time.Time),
		through:   make(map[charter.RegionID]map[charter.RegionID]time.Time),
		chosen:    make(map[charter.RegionID][]charter.RegionID),
		detours:   make(map[charter.RegionID]*detour),
		inherited: make(map[charter.RegionID]bool),
	}
}

// heard records that a peer is connected, and whom it can reach.
func (r *routes) heard(now time.Time, peer charter.RegionID, reaches []reach) {
	if len(r.connected) == 0 && now.Sub(r.lastLost) > r.grace {
		if r.settled(r.lastLost) {
			r.previouslyOpened = r.opened
		}
		r.opened = now
	}
	r.connected[peer] = true
	delete(r.inherited, peer)
	r.through[peer] = make(map[charter.RegionID]time.Time)
	for _, reach := range reaches {
		r.through[peer][reach.region] = now.Add(-reach.age).Add(-r.hop)
	}
}

func (r *routes) lost(now time.Time, peer charter.RegionID) {
	if r.connected[peer] {
		delete(r.connected, peer)
		r.lastLink[peer] = now
		r.lastLost = now
	}
}

func (r *routes) settled(now time.Time) bool { return now.Sub(r.opened) >= r.grace }

// closed reports whether there is reason to think that the direct way to a region will not open.
func (r *routes) closed(now time.Time, region charter.RegionID) bool {
	last := r.lastLink[region]
	switch {
	case r.connected[region], r.uncalled[region]:
		return false
	case last.Before(r.previouslyOpened): // A whole window has gone by without it.
		return true
	default:
		return r.settled(now) && now.Sub(last) >= r.hop
	}
}

// handsOver reports whether a region's cargo is left to the hub. It is not once some is overdue,
// so a hub that swallows cargo only delays it.
func (r *routes) handsOver(region charter.RegionID) bool {
	d := r.detours[region]
	return r.connected[r.hub] && region != r.hub && !r.connected[region] && (d == nil || !d.overdue)
}

func (r *routes) boatCame(at time.Time, from charter.RegionID) {
	r.lastBoat[from] = at.Add(-boatHops * r.hop)
}

// direct returns when a region that is not connected was last within this one's own reach.
func (r *routes) direct(region charter.RegionID) time.Time {
	if r.lastBoat[region].After(r.lastLink[region]) {
		return r.lastBoat[region]
	}
	return r.lastLink[region]
}

// peers returns the regions that are connected.
func (r *routes) peers() []charter.RegionID { return slices.Sorted(maps.Keys(r.connected)) }

// reach says how long ago each region was within reach, by any way.
func (r *routes) reach(now time.Time, network *charter.Charter) (reaches []reach) {
	for _, region := range network.Regions {
		if r.connected[region.ID] {
			reaches = append(reaches, reach{region.ID, 0})
			continue
		}
		latest := r.direct(region.ID)
		for _, ways := range r.through {
			if ways[region.ID].After(latest) {
				latest = ways[region.ID]
			}
		}
		if !latest.IsZero() {
			reaches = append(reaches, reach{region.ID, max(0, now.Sub(latest))})
		}
	}
	return reaches
}

// relays returns the connected peers that should carry cargo for a destination,
// best first. When none is known to be better placed than this region, it
// names one as a guess. A choice stands, so that copies do not spread, until a
// peer is better placed by a whole hop. Without that, two regions could each keep
// the other as their way, for ever, on the strength of a third that neither uses.
func (r *routes) relays(now time.Time, destination charter.RegionID) (peers []charter.RegionID, guess bool) {
	direct := r.direct(destination)
	if !r.closed(now, destination) {
		return nil, false
	}
	peers, copies := r.peers(), maxRelays
	noBetter := func(peer charter.RegionID) bool { return !r.through[peer][destination].After(direct) }
	if better := slices.DeleteFunc(slices.Clone(peers), noBetter); len(better) > 0 {
		peers = better
	} else if !r.settled(now) {
		return nil, false // A peer that is about to connect is better than a guess.
	} else {
		copies, guess = 1, true
	}
	seniority := func(peer charter.RegionID) int {
		return slices.Index(append(slices.Clip(r.chosen[destination]), peer), peer)
	}
	fresher := func(a, b charter.RegionID) int { return r.through[b][destination].Compare(r.through[a][destination]) }
	slices.SortStableFunc(peers, func(a, b charter.RegionID) int { return cmp.Or(seniority(a)-seniority(b), fresher(a, b)) })
	if !guess {
		if best := slices.MinFunc(peers, fresher); r.through[best][destination].Sub(r.through[peers[0]][destination]) >= r.hop {
			peers = slices.Insert(slices.DeleteFunc(peers, func(peer charter.RegionID) bool { return peer == best }), 0, best)
		}
	}
	r.chosen[destination] = peers[:min(copies, len(peers))]
	return r.chosen[destination], guess
}
