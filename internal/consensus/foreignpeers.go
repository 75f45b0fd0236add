package consensus

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
)

// A foreign peer is a node with another cluster ID. Nothing that it says reaches raft,
// and no node changes its cluster ID on a foreign peer's word, except a founder.
// Each founder draws a random share, and the ID is the hash of all the shares. So no
// earlier founding or rehearsal can have had that ID, whatever an operator
// types and whichever old machines are switched on.
//
// Any other new node must be told its cluster ID before it starts. It cannot count
// heads, since spare machines may hold every one of its peers' addresses.

// A foreignPeer is what a node of another cluster last said of itself.
type foreignPeer struct {
	clusterID    ClusterID
	since, heard int64 // the first and the last tick
	// share and origin are known if it has spoken as a founder.
	share  ClusterID
	origin uint64
}

// ForeignPeer describes a node that this one has lately heard and shuts out.
type ForeignPeer struct {
	ID        NodeID
	ClusterID ClusterID
	// Founding is set if it is a founder that has yet to meet the others.
	Founding bool
}

// hearOtherCluster takes a message from another cluster.
func (c *Core) hearOtherCluster(from NodeID, m *Message) {
	s, known := c.foreignPeers[from]
	if !known || s.clusterID != m.clusterID {
		s.since = c.now
	}
	s.clusterID = m.clusterID
	s.heard = c.now
	if m.kind == foundingMessage {
		s.share = m.share
		s.origin = m.origin
	}
	c.foreignPeers[from] = s

	switch {
	case c.pin.ClusterID == 0: // It waits to be told.
	case c.pin.Unsettled():
		c.combineShares()
	case m.kind == foundingMessage && m.clusterID == m.share && m.origin == c.pin.Founding.Origin:
		c.sendShare(from) // It may be a fellow founder that missed ours.
	}
}

// hearSameCluster takes note of a message from our own cluster. If its sender was a
// foreign peer until now it has ignored all that we said, so we report to it again.
func (c *Core) hearSameCluster(from NodeID) {
	if _, was := c.foreignPeers[from]; was {
		delete(c.foreignPeers, from)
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
		return id == c.self.id || c.foreignPeers[id].origin == c.pin.Founding.Origin
	})
}

// combineShares settles the cluster ID once every founder has been heard.
func (c *Core) combineShares() {
	if len(c.missingFounders()) > 0 {
		return
	}
	founders := c.pin.Founding.present()
	shares := binary.BigEndian.AppendUint64(nil, c.pin.Founding.Origin)
	for _, id := range founders {
		share := c.foreignPeers[id].share
		if id == c.self.id {
			share = c.pin.Founding.Share
		}
		shares = binary.BigEndian.AppendUint64(shares, uint64(share))
	}
	clusterID := ClusterID(hash(shares))
	for _, id := range founders {
		// One that has settled on something else is left from an earlier founding.
		if s := c.foreignPeers[id]; s.clusterID != s.share && s.clusterID != clusterID {
			return
		}
	}
	c.settleClusterID(clusterID)
}

// settleClusterID has the next write pin the cluster ID. Every promise waits for that.
func (c *Core) settleClusterID(clusterID ClusterID) {
	c.drain()
	c.pin.ClusterID = clusterID
	c.writer.next.needed = true
	for _, id := range slices.Sorted(maps.Keys(c.foreignPeers)) {
		c.send(c.envelope(reportMessage, id))
		c.foreignPeers[id] = foreignPeer{}
	}
	c.logger.Info("this node has met its region", "lineage", clusterID)
}

// shutOut returns the foreign peers that need an operator. Fellow founders settle a
// moment apart, so one must have been heard for a while.
func (c *Core) shutOut() (list []ForeignPeer) {
	for _, id := range slices.Sorted(maps.Keys(c.foreignPeers)) {
		s := c.foreignPeers[id]
		founding := s.clusterID == s.share
		expected := c.pin.ClusterID == 0 || c.pin.Unsettled() && founding && s.origin == c.pin.Founding.Origin
		if !expected && s.heard-s.since >= reportTicks && c.now-s.heard <= presentTicks {
			list = append(list, ForeignPeer{ID: id, ClusterID: s.clusterID, Founding: founding})
		}
	}
	return list
}

// waitingToMeet says what a node with no settled cluster ID waits for, if it is one.
func (c *Core) waitingToMeet() string {
	switch {
	case c.pin.ClusterID == 0:
		return `for an operator to give it its region's lineage: stop it, and run "islandline init rejoin LINEAGE"`
	case !c.pin.Unsettled():
		return ""
	case len(c.missingFounders()) > 0:
		return fmt.Sprintf("for founders %v to start, having been founded or restored just as it was", c.missingFounders())
	}
	return "for the other founders, of which one is left from an earlier founding"
}

// hash returns 64 bits of SHA-256. It is never zero, which stands for no cluster ID.
func hash(data []byte) uint64 {
	sum := sha256.Sum256(data)
	return binary.BigEndian.Uint64(sum[:]) | 1
}
