package consensus

import (
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/raftlog"
)

// The newest entries may be in corrupt logs alone, with no record that they were committed. No
// snapshot holds them, and those logs' nodes neither stand nor vote for a log that lacks them.
// So a node that has long had no leader asks the corrupt ones what follows the end of its own log.
//
// It acknowledges nothing, so nothing is committed in this way. An election assumes two things of
// its log. One is that it is a part of what one leader's was, and it stays so.
// The other is that the node knows all but the last change of membership in it to be committed. Only a
// leader's append brings that knowledge with the change, so a fetched tail ends before a second.
//
// A tail replaces entries only if it ends in a later term than they do, and in no earlier one than the
// node's own. That term's leader could then have sent this very append, and the node would have taken it.

// askForTail asks every few ticks, since each answer brings one batch at most. A later leader may
// have replaced the log's last entries, so it also asks what follows each of those before, in turn.
func (c *Core) askForTail() {
	if c.now%heartbeatTicks != 0 || c.detector.SilentTicks(c.now) <= presentTicks || c.peerMissingTail() == 0 {
		return
	}
	end, extendable := c.extendableEnd()
	if !extendable {
		return
	}
	c.askWhatFollows(end)
	if c.last > c.commit {
		index := c.commit + uint64(c.now/heartbeatTicks)%(c.last-c.commit)
		if term, err := c.storage.Term(index); err == nil && term != 0 {
			c.askWhatFollows(raftlog.Point{Index: index, Term: term})
		}
	}
}

func (c *Core) askWhatFollows(entry raftlog.Point) {
	for _, p := range c.peers {
		if p != c.self && p.missingTail && c.heardWithin(p, presentTicks) {
			question := c.envelope(tailRequestMessage, p.id)
			question.end = entry
			c.send(question)
		}
	}
}

// extendableEnd returns the last entry that is not hidden, if the log may take others with no leader.
func (c *Core) extendableEnd() (end raftlog.Point, extendable bool) {
	c.drain()
	if c.leader != 0 || c.savingRoom || c.heldBack() || c.replaying() || c.gapRepair.fetched != nil {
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
	end, extendable := c.extendableEnd()
	if !extendable || len(m.entries) == 0 {
		return
	}
	entries, hides := m.entries, c.storage.Hidden() != nil
	if hides {
		entries = c.withHiddenTail(entries)
	}
	// The write voids any hidden entries, which may be the only copies. So it must bring them all back.
	if entries = c.beforeSecondChange(entries); len(entries) == 0 || hides && (m.end != end || lastOf(entries) != c.storage.FormerEnd()) {
		return
	}
	leaders := lastOf(entries).Term
	if m.end != end && (leaders < c.term || leaders <= end.Term) {
		return
	}
	c.step(&pb.Message{Type: pb.MsgApp.Enum(), Term: new(max(c.term, leaders)), Index: new(m.end.Index), LogTerm: new(m.end.Term), Entries: entries})
	c.drain()
}

// mostHiddenBatches bounds the write that closes a gap. Beyond a gap that is further back, most is committed, and a snapshot crosses it.
const mostHiddenBatches = 16

// withHiddenTail adds those of the log's hidden entries that are known to follow some others.
func (c *Core) withHiddenTail(entries []*pb.Entry) []*pb.Entry {
	for range mostHiddenBatches {
		entries = append(entries, c.storage.TailAfter(lastOf(entries), uint64(c.tuning.BatchBytes))...)
	}
	return entries
}

func lastOf(entries []*pb.Entry) raftlog.Point {
	last := entries[len(entries)-1]
	return raftlog.Point{Index: last.GetIndex(), Term: last.GetTerm()}
}

// beforeSecondChange cuts a tail so that the log would hold at most one change of membership that is not known to be committed.
func (c *Core) beforeSecondChange(tail []*pb.Entry) []*pb.Entry {
	isChange := func(entry *pb.Entry) bool { return entry.GetType() != pb.EntryNormal }
	first := slices.IndexFunc(tail, isChange)
	if first < 0 {
		return tail
	}
	if c.commit < c.last {
		if held, err := c.storage.Log.Entries(c.commit+1, c.last+1, math.MaxUint64); err != nil || slices.ContainsFunc(held, isChange) {
			return tail[:first]
		}
	}
	if second := slices.IndexFunc(tail[first+1:], isChange); second >= 0 {
		return tail[:first+1+second]
	}
	return tail
}
