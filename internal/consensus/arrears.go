package consensus

import pb "go.etcd.io/raft/v3/raftpb"

// A follower's arrears are the entries that it has missed. Raft sends them as fast
// as they are taken, which on a full machine or a thin network keeps payments
// waiting. So they are rationed. They get a multiple of what each round carries, so
// that they shrink under any load, and a piece whenever there is time to spare.

const (
	// arrearsShare is that multiple, for all followers together. With three, a node
	// is current again in half the time that it was away, at worst.
	arrearsShare = 3
	// piecesInBatch pieces make Tuning.BatchBytes, which is the most that is saved up.
	piecesInBatch = 8
	// A round that commits within quickRoundMs met no queue worth the name.
	quickRoundMs = 5
)

func (c *Core) earnRation(round []*pb.Entry) {
	c.storage.ration = min(c.storage.ration+arrearsShare*sizeOf(round), c.tuning.BatchBytes)
}

func (c *Core) grantPiece() {
	c.storage.ration = max(c.storage.ration, c.tuning.BatchBytes/piecesInBatch, 1)
}

// useSpareTime grants a piece if no rounds are leaving: either nobody is paying, or a
// handover may be waiting for the very follower that is behind. A short stall is no sign
// of that: arrears on a full network cause one themselves. If there is no quorum
// without that follower, it gets all that raft will send.
func (c *Core) useSpareTime() {
	l := c.leading
	idle := len(l.rounds)+len(l.queues[Urgent].batches)+len(l.queues[Bulk].batches) == 0
	switch {
	case !c.isQuorum(c.standingIfCurrent):
		c.storage.ration = batchesInFlight * c.tuning.BatchBytes
	case idle || c.now-l.lastRound > leaseTicks:
		c.grantPiece()
	}
}

func (c *Core) standingIfCurrent(p *peer) Standing {
	if p != c.self && p.acked < c.applying.at.Index {
		return unheard
	}
	return c.standingIfFollowing(p)
}

// rationed reads entries. Those that this node has applied can only be another's
// arrears. Given none, raft sends an empty append, and asks again with the next.
func (s *storage) rationed(from, to, maxBytes uint64) ([]*pb.Entry, error) {
	if from > s.applied.Index {
		return s.Log.Entries(from, to, maxBytes)
	}
	if s.ration <= 0 {
		return nil, nil
	}
	entries, err := s.Log.Entries(from, to, min(maxBytes, uint64(s.ration)))
	s.ration -= sizeOf(entries)
	return entries, err
}

func sizeOf(entries []*pb.Entry) (size int) {
	for _, entry := range entries {
		size += len(entry.Data)
	}
	return size
}
