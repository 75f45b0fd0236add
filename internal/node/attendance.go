package node

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/limit/fair"
)

const (
	attendanceEvery = 100 * time.Millisecond
	// The roll is called so many times after each hedge, so a quiet region calls none.
	rollsPerHedge = 100
)

// An attendance knows which nodes serve members. The absent ones are silent, or send their clients elsewhere.
type attendance struct {
	serving   atomic.Pointer[[]consensus.NodeID] // nil unless the roll is being called
	rollsLeft atomic.Int64
}

func (a *attendance) update(callRoll func() []consensus.NodeID) {
	if a.rollsLeft.Add(-1) < 0 {
		a.serving.Store(nil)
		return
	}
	a.serving.Store(new(callRoll()))
}

// isLastResort uses rendezvous hashing, so a host's last resort changes only when that node goes or comes.
func (a *attendance) isLastResort(self consensus.NodeID, host fair.Host) bool {
	a.rollsLeft.Store(rollsPerHedge)
	serving := a.serving.Load()
	if serving == nil || len(*serving) >= charter.RegionSize {
		return false
	}
	own := affinity(host, self)
	return !slices.ContainsFunc(*serving, func(id consensus.NodeID) bool { return affinity(host, id) > own })
}

func affinity(host fair.Host, id consensus.NodeID) uint64 {
	var pair [24]byte
	*(*[16]byte)(pair[:]) = netip.Prefix(host).Addr().As16()
	binary.BigEndian.PutUint64(pair[16:], id)
	sum := sha256.Sum256(pair[:])
	return binary.BigEndian.Uint64(sum[:])
}

// IsLastResort reports whether this node must keep a host's hedged dials, however crowded it is.
//
// While some nodes are absent, the phones that dialled them first can come in only by a hedge.
// If crowded nodes refused them all, they would dial until they gave up. If they kept them all,
// each phone would cost three handshakes. So the nodes that serve divide the hosts between them
// by a hash. They need not agree: a host that none takes is refused, and one that two take costs more.
func (n *Node) IsLastResort(host fair.Host) bool {
	return n.attendance.isLastResort(consensus.NodeID(n.ID()), host)
}
