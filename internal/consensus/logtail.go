package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
)

// The newest entries may be in corrupt logs alone, with no record that they were committed. No
// snapshot holds them, and those logs' nodes neither stand nor vote for a log that lacks them.
// So a node that has long had no leader asks the corrupt ones what follows the end of its own log.
//
// It acknowledges nothing, so nothing is committed in this way. An election assumes two things of
// its log. One is that it is a part of what one leader's was, and it stays so, since the node only adds to it.
// The other is that the node knows all but the last change of membership in it to be committed. Only a
// leader's append brings that knowledge with the change, so a fetched tail ends before any.

// askForTail asks every few ticks, since each answer brings one batch at most.
func (c *Core) askForTail() {
	if c.now%heartbeatTicks != 0 || c.detector.SilentTicks(c.now) <= presentTicks || c.peerMissingTail() == 0 {
		return
	}
	end, extendable := c.extendableEnd()
	for _, p := range c.peers {
		if extendable && p != c.self && p.missingTail && c.heardWithin(p, presentTicks) {
			question := c.envelope(tailRequestMessage, p.id)
			question.end = end
			c.send(question)
		}
	}
}

// extendableEnd returns the last entry, if the log may take others with no leader. One with hidden
// entries may not: the write would void them, and they may be the only copies.
func (c *Core) extendableEnd() (end raftlog.Point, extendable bool) {
	c.drain()
	if c.leader != 0 || c.savingRoom || c.heldBack() || c.replaying() || c.gapRepair.fetched != nil || c.storage.Hidden() != nil {
		return end, false
	}
	if c.writer.busy || c.writer.next.needed {
		return end, false // Raft's log may not be the disk's.
	}
	term, err := c.storage.Term(c.last)
	return raftlog.Point{Index: c.last, Term: term}, err == nil && term != 0
}

func (c *Core) offerTail(to NodeID, end raftlog.Point) {
	if c.leader != 0 || c.self.trust == Lost {
		return
	}
	answer := c.envelope(tailMessage, to)
	answer.end = end
	answer.entries = c.storage.TailAfter(end, uint64(c.tuning.BatchBytes))
	if len(answer.entries) > 0 {
		c.send(answer)
	}
}

// takeTail shows raft the entries as an append from nobody, as learnCommit does.
func (c *Core) takeTail(m *Message) {
	entries := beforeAnyChange(m.entries)
	if end, extendable := c.extendableEnd(); !extendable || end != m.end || len(entries) == 0 {
		return
	}
	term := max(c.term, entries[len(entries)-1].GetTerm())
	c.step(&pb.Message{Type: pb.MsgApp.Enum(), Term: &term, Index: new(m.end.Index), LogTerm: new(m.end.Term), Entries: entries})
	c.drain()
}

func beforeAnyChange(entries []*pb.Entry) []*pb.Entry {
	for i, entry := range entries {
		if entry.GetType() != pb.EntryNormal {
			return entries[:i]
		}
	}
	return entries
}
