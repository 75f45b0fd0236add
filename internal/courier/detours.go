package courier

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// Routes rest on what peers say, and a peer can say that it reaches everyone and deliver
// nothing. Only a destination's own statement shows that cargo has arrived. So when a stream
// has long had nothing acknowledged, a sample of it goes to one more peer, and then to
// another. The relays that were chosen keep their place, since they may only be waiting for a boat.

// The wait before the next peer is tried, in hops, doubles between these. The first is longer
// than a statement takes to be made and to come back.
const leastDetourHops, mostDetourHops = 3, 24

// A detour is the search for another way to one destination.
type detour struct {
	// oldest is, for each stream, the first record that waits here, and since when it has.
	oldest map[certificate.Stream]waiting
	// overdue is set while one of those has waited for too long.
	overdue bool
	// movedAt is when one of those was last acknowledged.
	movedAt time.Time

	peer  charter.RegionID // that is being tried, or zero
	until time.Time        // when it is given up, if the cargo is still overdue
	wait  time.Duration
	tried map[charter.RegionID]time.Time
	// proven is set if overdue cargo was acknowledged while that peer was being tried.
	proven bool
}

type waiting struct {
	index uint64
	since time.Time
}

// noteWaiting is told of all the cargo that waits here, for its source or as a relay.
func (r *routes) noteWaiting(now time.Time, spans []cargo.Span) {
	firsts := make(map[charter.RegionID]map[certificate.Stream]uint64)
	for _, span := range slices.Backward(spans) {
		destination := span.Stream.Destination
		if firsts[destination] == nil {
			firsts[destination] = make(map[certificate.Stream]uint64)
		}
		firsts[destination][span.Stream] = span.Records.First
		if r.detours[destination] == nil {
			r.detours[destination] = &detour{tried: make(map[charter.RegionID]time.Time)}
		}
	}
	maps.DeleteFunc(r.detours, func(destination charter.RegionID, _ *detour) bool { return r.connected[destination] })
	for destination, d := range r.detours {
		d.follow(now, firsts[destination], r.hop)
	}
}

func (d *detour) follow(now time.Time, firsts map[certificate.Stream]uint64, hop time.Duration) {
	late := func(w waiting) bool { return now.Sub(w.since) >= leastDetourHops*hop }
	oldest := make(map[certificate.Stream]waiting)
	for stream, first := range firsts {
		oldest[stream] = waiting{first, now}
	}
	d.overdue = false
	for stream, was := range d.oldest {
		if still, waits := oldest[stream]; waits && still.index <= was.index {
			oldest[stream] = was
			d.overdue = d.overdue || late(was)
		} else {
			d.movedAt = now
			d.proven = d.proven || late(was) && d.peer != 0
		}
	}
	d.oldest = oldest
	if !d.overdue {
		d.wait = 0
	} else if !now.Before(d.until) {
		d.peer = 0
		d.proven = false
	}
}

// guessRole is the role of a peer that knows no way to a destination. It may have forgotten one, as
// nodes do that are switched off between windows. So it gets all the cargo once some is
// acknowledged that cannot have gone directly, and a sample of what is held once that is overdue, or may be.
func (r *routes) guessRole(destination charter.RegionID) role {
	d := r.detours[destination]
	if d == nil {
		return role{sample: true, held: r.inherited[destination]}
	}
	delivers := d.movedAt.After(r.previouslyOpened) && d.movedAt.After(r.lastLink[destination].Add(r.hop))
	return role{sample: !delivers, held: delivers || d.overdue || r.inherited[destination]}
}

func (c *Courier) noteInherited(destination charter.RegionID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.routes.inherited[destination] = true
}

// detourTo returns the peer that is to carry a destination's cargo besides its relays, or
// zero. Peers take turns, and of those that never had one, the best placed goes first.
func (r *routes) detourTo(now time.Time, destination charter.RegionID, relays []charter.RegionID) (peer charter.RegionID, proven bool) {
	d := r.detours[destination]
	if d == nil {
		return 0, false
	}
	others := slices.DeleteFunc(r.peers(), func(peer charter.RegionID) bool { return slices.Contains(relays, peer) })
	if d.overdue && d.peer == 0 && len(others) > 0 {
		d.peer = slices.MinFunc(others, func(a, b charter.RegionID) int {
			return cmp.Or(d.tried[a].Compare(d.tried[b]), r.through[b][destination].Compare(r.through[a][destination]))
		})
		d.tried[d.peer] = now
		d.wait = min(max(2*d.wait, leastDetourHops*r.hop), mostDetourHops*r.hop)
		d.until = now.Add(d.wait)
	}
	return d.peer, d.proven
}

// watchWaiting keeps the detours informed.
func (c *Courier) watchWaiting() {
	c.whileLeading(func() time.Duration {
		spans := c.spool.Spans()
		err := c.node.ViewStale(func(view ledger.View) error {
			spans = append(spans, Unsettled(view, c.node.Charter(), c.node.Region())...)
			return nil
		})
		if err == nil {
			c.mu.Lock()
			c.routes.noteWaiting(time.Now(), spans)
			c.mu.Unlock()
		}
		return c.config.RelayAfter / 10
	})
}
