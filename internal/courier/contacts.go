package courier

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/sys/cadence"
	"kestrelsound.coop/islandline/internal/wire"
)

// A change of leader ends every link. A node that began from nothing would call each peer whose statement
// has yet to acknowledge something, which is all that it has traded with for minutes, and four times in five at
// the wrong node. So the leader tells the others what its calls have taught it. All of that is hints.

const (
	// kindContacts is a whole call between siblings, and has no answer.
	kindContacts = 0x83
	// shareContactsEvery bounds the calls that a successor makes for records which had arrived.
	shareContactsEvery = 10 * time.Second
	// mostClearedSpans keeps a peer with many gaps from filling the message. A successor calls that one.
	mostClearedSpans = 8
)

var aboutContacts = limits{kindContacts: 4 * maxListBytes}

// A contact is what a leader has learned of one peer.
type contact struct {
	region charter.RegionID
	leader charter.NodeID
	told   uint64
	clearance
}

// A clearance is what a peer needs no more of this region's records, by its word in a call.
type clearance struct {
	spans []cargo.Span
	under edition
	// at is by the region's time.
	at charter.Time
}

// noteCleared is due whenever more has been cleared.
func (s *session) noteCleared() {
	spans := slices.DeleteFunc(s.cleared.List(), func(span cargo.Span) bool {
		return span.Stream.Source != s.node.Region() || span.Stream.Destination != s.peer.region
	})
	s.peer.clearance.Store(&clearance{spans[:min(len(spans), mostClearedSpans)], s.amendedTo, s.node.Now()})
}

// recallLastCall returns what stands of the last call to a peer, whichever node made it. Nothing does after an
// amendment, since the peer may have been restored, or may lack it.
func (c *Courier) recallLastCall(p *peer) lastCall {
	known := p.clearance.Load()
	if known == nil || known.under != editionOf(c.node.Charter()) {
		return lastCall{}
	}
	last := lastCall{ended: time.Now().Add(-time.Duration(max(0, c.node.Now()-known.at)) * time.Millisecond), cleared: cargo.Spans{}}
	_ = c.node.ViewStale(func(view ledger.View) error { // If it cannot be read, nothing counts as cleared.
		for _, span := range known.spans {
			span.Records.End = min(span.Records.End, view.Size(span.Stream)) // No sibling speaks for records to come.
			last.cleared.Add(span)
		}
		return nil
	})
	return last
}

func (c *Courier) contacts() (all []contact) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(c.peers)) {
		p := c.peers[id]
		known := contact{region: id, leader: charter.NodeID(p.leader.Load()), told: p.told.Load()}
		if cleared := p.clearance.Load(); cleared != nil {
			known.clearance = *cleared
		}
		if known.leader != 0 {
			all = append(all, known)
		}
	}
	return all
}

// shareContacts tells the siblings whenever something has changed. One of release 0.4 hangs up.
func (c *Courier) shareContacts() {
	var shared []byte
	for rest(c.ctx, cadence.Next(shareContactsEvery)) {
		if !c.leads() || c.isSmall() {
			continue
		}
		if contacts := encodeContacts(c.contacts()); !bytes.Equal(contacts, shared) {
			shared = contacts
			c.tellSiblings(kindContacts, contacts)
		}
	}
}

func (c *Courier) tellSiblings(kind byte, body []byte) {
	c.callSiblings(c.ctx, probeTime, func(line *line) {
		if writeMessage(line, kind, body) == nil {
			line.awaitWord() // It hangs up once it has read that.
		}
	})
}

// takeContacts believes only the node that leads.
func (c *Courier) takeContacts(line *line) error {
	defer time.AfterFunc(leastPatience, line.hangUp).Stop()
	_, body, err := readMessage(line, aboutContacts)
	if err != nil {
		return err
	}
	contacts, err := parseContacts(body)
	if err != nil || line.node.ID != c.node.Leader() || c.leads() {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.arrangeLinks()
	for _, known := range contacts {
		if p := c.peers[known.region]; p != nil {
			p.leader.Store(uint64(known.leader))
			p.told.Store(known.told)
			p.clearance.Store(nil)
			if known.at != 0 {
				p.clearance.Store(&known.clearance)
			}
		}
	}
	return nil
}

func encodeContacts(contacts []contact) []byte {
	return appendList(nil, contacts, func(to []byte, c contact) []byte {
		to = appendRegion(to, c.region)
		for _, number := range []uint64{uint64(c.leader), c.told, c.under.amendments, uint64(c.under.swaps), uint64(c.at)} {
			to = binary.AppendUvarint(to, number)
		}
		return appendList(to, c.spans, appendSpan)
	})
}

func parseContacts(body []byte) ([]contact, error) {
	r := wire.NewReader(body)
	contacts := readList(r, func() contact {
		c := contact{region: readRegion(r), leader: charter.NodeID(r.Uvarint()), told: r.Uvarint()}
		c.under, c.at = edition{r.Uvarint(), int(r.Uvarint())}, charter.Time(r.Uvarint())
		c.spans = readList(r, func() cargo.Span { return readSpan(r) })
		return c
	})
	return contacts, r.Close()
}

// knownLeaders gives, for each region of a large network, its leader's place among its nodes, from 1, or else 0.
// That spares the caller a handshake, and three round trips, at its first call to most of them.
func (c *Courier) knownLeaders(network *charter.Charter) (places []byte) {
	if c.isSmall() || network.NetworkLevel() < charter.GateLeadersNamed {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, region := range network.Regions[:min(len(network.Regions), maxListed)] {
		leads := func(node charter.Node) bool {
			return c.peers[region.ID] != nil && c.peers[region.ID].leader.Load() == uint64(node.ID)
		}
		places = append(places, byte(1+slices.IndexFunc(region.Nodes, leads)))
	}
	return places
}

// hearOfLeaders believes a peer only of regions of which nothing is known, so a liar costs a first call a few probes at most.
func (c *Courier) hearOfLeaders(network *charter.Charter, places []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, place := range places[:min(len(places), len(network.Regions))] {
		region := network.Regions[i]
		if p := c.peers[region.ID]; p != nil && place > 0 && int(place) <= len(region.Nodes) {
			p.leader.CompareAndSwap(0, uint64(region.Nodes[place-1].ID))
		}
	}
}
