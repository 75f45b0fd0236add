package consensus

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
)

// Nodes of different lineages are foreigners. Nothing that a foreigner says reaches
// raft, and no node ever changes its lineage on a foreigner's word, save a founder,
// which takes the hash of all the founders' shares. Its own share is fresh, so no
// earlier founding or rehearsal can have had that lineage, whatever an operator
// types and whichever old machines are switched on.
//
// Any other new node must be told its lineage before it starts. It cannot count
// heads, since spare machines may hold every one of its peers' addresses.

// A foreigner is what a node of another lineage last said of itself.
type foreigner struct {
	lineage      Lineage
	since, heard int64 // the first and the last tick
	// share and origin are known if it has spoken as a founder.
	share  Lineage
	origin uint64
}

// Foreigner describes a node that this one has lately heard and shuts out.
type Foreigner struct {
	ID      NodeID
	Lineage Lineage
	// Founding is set if it is a founder that has yet to meet the others.
	Founding bool
}

// hearForeigner takes a message from another lineage.
func (c *Core) hearForeigner(from NodeID, m *Message) {
	s, known := c.foreigners[from]
	if !known || s.lineage != m.lineage {
		s.since = c.now
	}
	s.lineage = m.lineage
	s.heard = c.now
	if m.kind == foundingMessage {
		s.share = m.share
		s.origin = m.origin
	}
	c.foreigners[from] = s

	switch {
	case c.pin.Lineage == 0: // It waits to be told.
	case c.pin.Unsettled():
		c.combineShares()
	case m.kind == foundingMessage && m.lineage == m.share && m.origin == c.pin.Founding.Origin:
		c.sendShare(from) // It may be a fellow founder that missed ours.
	}
}

// hearFellow takes note of a message from our own lineage. If its sender was a
// foreigner until now it has ignored all that we said, so we report to it again.
func (c *Core) hearFellow(from NodeID) {
	if _, was := c.foreigners[from]; was {
		delete(c.foreigners, from)
		c.send(c.envelope(reportMessage, from))
	}
}

func (c *Core) tickFounding() {
	if !c.pin.Unsettled() {
		return
	}
	for _, id := range c.pin.Founding.present() {
		if id != c.self.id {
			c.sendShare(id)
		}
	}
	c.combineShares()
}

func (c *Core) sendShare(to NodeID) {
	c.send(Message{To: to, kind: foundingMessage, share: c.pin.Founding.Share, origin: c.pin.Founding.Origin})
}

// missingFounders returns those that have offered no share for this founding.
func (c *Core) missingFounders() []NodeID {
	return slices.DeleteFunc(c.pin.Founding.present(), func(id NodeID) bool {
		return id == c.self.id || c.foreigners[id].origin == c.pin.Founding.Origin
	})
}

// combineShares settles the lineage once every founder has been heard.
func (c *Core) combineShares() {
	if len(c.missingFounders()) > 0 {
		return
	}
	founders := c.pin.Founding.present()
	shares := binary.BigEndian.AppendUint64(nil, c.pin.Founding.Origin)
	for _, id := range founders {
		share := c.foreigners[id].share
		if id == c.self.id {
			share = c.pin.Founding.Share
		}
		shares = binary.BigEndian.AppendUint64(shares, uint64(share))
	}
	lineage := Lineage(hash(shares))
	for _, id := range founders {
		// One that has settled on something else is left from an earlier founding.
		if s := c.foreigners[id]; s.lineage != s.share && s.lineage != lineage {
			return
		}
	}
	c.settleLineage(lineage)
}

// settleLineage has the next write pin the lineage. Every promise waits for that.
func (c *Core) settleLineage(lineage Lineage) {
	c.drain()
	c.pin.Lineage = lineage
	c.writer.next.needed = true
	for _, id := range slices.Sorted(maps.Keys(c.foreigners)) {
		c.send(c.envelope(reportMessage, id))
		c.foreigners[id] = foreigner{}
	}
	c.logger.Info("this node has met its region", "lineage", lineage)
}

// shutOut returns the foreigners that need an operator. Fellow founders settle a
// moment apart, so one must have been heard for a while.
func (c *Core) shutOut() (list []Foreigner) {
	for _, id := range slices.Sorted(maps.Keys(c.foreigners)) {
		s := c.foreigners[id]
		founding := s.lineage == s.share
		expected := c.pin.Lineage == 0 || c.pin.Unsettled() && founding && s.origin == c.pin.Founding.Origin
		if !expected && s.heard-s.since >= reportTicks && c.now-s.heard <= presentTicks {
			list = append(list, Foreigner{ID: id, Lineage: s.lineage, Founding: founding})
		}
	}
	return list
}

// waitingToMeet says what a node with no settled lineage waits for, if it is one.
func (c *Core) waitingToMeet() string {
	switch {
	case c.pin.Lineage == 0:
		return `for an operator to give it its region's lineage: stop it, and run "islandline init rejoin LINEAGE"`
	case !c.pin.Unsettled():
		return ""
	case len(c.missingFounders()) > 0:
		return fmt.Sprintf("for founders %v to start, having been founded or restored just as it was", c.missingFounders())
	}
	return "for the other founders, of which one is left from an earlier founding"
}

// hash returns 64 bits of SHA-256. It is never zero, which stands for no lineage.
func hash(data []byte) uint64 {
	sum := sha256.Sum256(data)
	return binary.BigEndian.Uint64(sum[:]) | 1
}
