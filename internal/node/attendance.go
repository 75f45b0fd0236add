package node

import (
	"hash/crc32"
	"net/netip"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/limit/fair"
)

const (
	attendanceEvery = 250 * time.Millisecond
	// A peer is still catching up if it lacks what this node had applied so many updates ago.
	// That is longer than the two seconds for which a peer's last report counts.
	attendanceKept = 10
)

// An attendance knows which nodes serve members. The absent ones are silent, or catching up.
type attendance struct {
	// cover is nil unless a minority is absent.
	cover atomic.Pointer[cover]
	// applied has this node's index at the last updates, oldest first.
	applied [attendanceKept]uint64
}

// A cover is the nodes that do the work of the absent, and this one's rank among them by id.
type cover struct{ nodes, rank uint32 }

func (a *attendance) update(status consensus.Status) {
	c := &cover{nodes: 1}
	var absent uint32
	for _, peer := range status.Peers {
		if !peer.Heard || peer.Applied < a.applied[0] {
			absent++
			continue
		}
		c.nodes++
		if peer.ID < status.ID {
			c.rank++
		}
	}
	// If most seem absent then this node has stalled, or is cut off.
	if absent == 0 || absent > c.nodes {
		c = nil
	}
	a.cover.Store(c)
	copy(a.applied[:], a.applied[1:])
	a.applied[attendanceKept-1] = status.Applied
}

func (a *attendance) isLastResort(host fair.Host) bool {
	c := a.cover.Load()
	if c == nil {
		return false
	}
	address := netip.Prefix(host).Addr().As16()
	return crc32.ChecksumIEEE(address[:])%c.nodes == c.rank
}

// Covers reports whether other nodes are absent, and whether this one must then keep a host's hedged dials, however crowded it is.
//
// While some nodes are absent, the phones that dialled them first can come in only by a hedge.
// If crowded nodes refused them all, they would dial until they gave up. If they kept them all,
// each phone would cost three handshakes. So the nodes that serve divide the hosts between them
// by a hash. They need not agree: a host that none takes is refused, and one that two take costs more.
func (n *Node) Covers(host fair.Host) (othersAreAbsent, isLastResort bool) {
	return n.attendance.cover.Load() != nil, n.attendance.isLastResort(host)
}
