package courier

import (
	"maps"
	"slices"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
)

// Status is what one node's courier has seen since it started. Only the
// leader's has links.
type Status struct {
	Paused bool
	Peers  []PeerStatus
	// Taken counts the cargo that has come by any way.
	Taken cargo.Delivery
	// HeldBytes is the disk taken by other regions' cargo.
	HeldBytes int64
	// NoBBR, if set, is why a lossy link cannot be filled.
	NoBBR error
}

// PeerStatus is the state of the link to one region.
type PeerStatus struct {
	Region            charter.RegionID
	Connected, Paused bool
	// Idle is set if it is not connected only because there is nothing to send it, or a relay takes that.
	Idle bool
	// LastHeard is by the region's time, or zero for never.
	LastHeard                charter.Time
	SentBytes, ReceivedBytes uint64
}

// Status returns the state of the links and the relay.
func (c *Courier) Status() Status {
	pauses := c.node.Pauses()
	status := Status{Paused: pauses.All, HeldBytes: c.spool.Bytes(), NoBBR: CheckBBR()}
	c.mu.Lock()
	defer c.mu.Unlock()
	status.Taken = c.taken
	for _, id := range slices.Sorted(maps.Keys(c.peers)) {
		p := c.peers[id]
		status.Peers = append(status.Peers, PeerStatus{
			Region: id, Connected: c.routes.connected[id], Paused: pauses.Covers(id),
			Idle:      !c.routes.connected[id] && c.routes.uncalled[id] && len(c.routes.connected) > 0,
			LastHeard: charter.Time(p.lastHeard.Load()),
			SentBytes: p.sentBytes.Load(), ReceivedBytes: p.receivedBytes.Load(),
		})
	}
	return status
}
