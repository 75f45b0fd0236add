package courier

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/spool"
	"kestrelsound.coop/islandline/internal/ledger"
)

// A region calls a peer when it has something for it, and hangs up when it has long had
// nothing. Only a few links stand, to its neighbours. They carry amendments and statements
// round the network, and are at hand as relays. So a region's costs follow its trade.

const (
	// standingLinks is how many neighbours a region has among 256. Up to so many peers, all are.
	standingLinks = 8
	// defaultIdleAfter is about when the keepalives of a link have cost as much as a new call.
	defaultIdleAfter = 5 * time.Minute
	// visitEvery paces the calls that go round all other peers. They join up a network
	// whose standing links have fallen into groups that do not trade.
	visitEvery = 2 * time.Minute
	// errandShare of the terminal goes on calls that bring only a statement.
	errandShare = 0.005
)

// isNeighbour reports whether a peer is 1, 2, 4, … places after home in the charter, which
// puts any region within a few links of any other.
func isNeighbour(network *charter.Charter, home, peer charter.RegionID, standing int) bool {
	regions := len(network.Regions)
	place := func(id charter.RegionID) int {
		return slices.IndexFunc(network.Regions, func(region charter.Region) bool { return region.ID == id })
	}
	return regions-1 <= standing || bits.OnesCount(uint((place(peer)-place(home)+regions)%regions)) == 1
}

// A lastCall is what a peer said in the last call that it welcomed. It is a hint, and settles nothing.
type lastCall struct {
	node    charter.NodeID
	ended   time.Time
	cleared cargo.Spans
}

// A reason is why a peer is to be called.
type reason int

const (
	noReason reason = iota
	// anyWayOut is that of a region with few links, which takes whoever answers.
	anyWayOut
	// business is cargo, an errand, or a standing link.
	business
)

// reasonFor may be asked only by the peer's keeper.
func (c *Courier) reasonFor(p *peer) reason {
	if time.Since(p.last.ended) > 3*c.config.RelayAfter {
		p.last.cleared = nil // A statement should have borne it out by now.
	}
	records := c.recordsFor(p.region, p.last.cleared)
	putOff := c.putsOffCall(p, records)
	c.mu.Lock()
	defer c.mu.Unlock()
	if p.waiting.Swap(records) == 0 && records > 0 && !c.routes.uncalled[p.region] {
		c.reviewRelays()
	}
	switch {
	case p.errand.Load():
		return business
	case c.routes.handsOver(p.region):
		return noReason
	case records > 0 && !putOff || c.alwaysStands(p):
		return business
	case len(c.routes.connected) < c.config.standing:
		return anyWayOut
	}
	return noReason
}

// alwaysStands reports whether a link is kept however many others there are. The caller holds c.mu.
func (c *Courier) alwaysStands(p *peer) bool {
	return p.region == c.routes.hub || isNeighbour(c.node.Charter(), c.node.Region(), p.region, c.config.standing)
}

// isStanding reports whether the call is kept for its own sake.
func (s *session) isStanding() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.routes.connected[s.routes.hub] {
		return s.peer.region == s.routes.hub
	}
	return s.alwaysStands(s.peer) || len(s.routes.connected) <= s.config.standing
}

// recordsFor counts what waits for a region. Each source whose cargo is held for it counts as one.
func (c *Courier) recordsFor(region charter.RegionID, cleared cargo.Spans) (records uint64) {
	_ = c.node.ViewStale(func(view ledger.View) error { // A node that cannot read has stopped, and says why.
		for _, kind := range spool.ControlFirst {
			stream := certificate.Stream{Source: c.node.Region(), Destination: region, Kind: kind}
			for _, span := range cleared.Lacking(unsettledIn(view, stream)) {
				records += span.Records.Len()
			}
		}
		return nil
	})
	return records + uint64(len(c.spool.SourcesFor(region)))
}

// isSpent reports whether the call has long carried nothing, and has no other use.
func (s *session) isSpent(now time.Time) bool {
	if len(s.awaited) > 0 || !s.reached(now, s.usedAt.Add(s.config.idleAfter)) {
		return false
	}
	s.usedAt = now
	s.reached(now, now.Add(s.config.idleAfter))
	return !s.isStanding() && s.recordsFor(s.peer.region, s.cleared) == 0
}

// sendErrands has one peer called at a time: one that has yet to hear what this region's
// statement says of it, and now and then whoever has gone longest without a call.
func (c *Courier) sendErrands() {
	round := errandRound{visited: time.Now()}
	c.whileLeading(func() time.Duration {
		c.mu.Lock()
		defer c.mu.Unlock()
		var idle []*peer
		for _, p := range c.peers {
			if p.link != nil && !c.routes.connected[p.region] && !p.errand.Load() {
				idle = append(idle, p)
			}
		}
		if next := round.next(time.Now(), idle); next != nil {
			next.errand.Store(true)
			signal(next.work)
		}
		return max(linger, c.config.timeToSend(callBytes, errandShare))
	})
}

// An errandRound times the visits by themselves. Other errands never end while a peer that is owed one is out of reach.
type errandRound struct{ visited time.Time }

// next returns the idle peer to call, or nil.
func (r *errandRound) next(now time.Time, idle []*peer) *peer {
	if now.Sub(r.visited) >= visitEvery {
		r.visited = now
	} else {
		// Nothing is stated until a new leader has read the region's statement.
		idle = slices.DeleteFunc(slices.Clone(idle), func(p *peer) bool { return !p.unstated() || p.stated.Load() == 0 })
	}
	if len(idle) == 0 {
		return nil
	}
	return slices.MinFunc(idle, func(a, b *peer) int { return cmp.Compare(a.calledAt.Load(), b.calledAt.Load()) })
}

// mayLackAmendments reports whether a peer that has called is to be called back, with nothing else to send. Amendments
// go only from a caller, and the peer may reach no other region. It may be asked only by the peer's keeper.
func (c *Courier) mayLackAmendments(p *peer) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return editionOf(c.node.Charter()) != edition{} && p.last.ended.IsZero() && !c.routes.handsOver(p.region)
}
