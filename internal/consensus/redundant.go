package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/flow"
)

// Many of raft's messages tell the receiver nothing new. This file drops or delays them.
// To raft that is a lost message, which can cost time but never safety.

// A lastAppend is what the leader last sent a follower, so that it can skip an append
// that only repeats the commit index.
type lastAppend struct {
	commit uint64 // what the follower could learn from it
	tick   int64
}

// isNews reports whether a message is worth sending. Raft sends an empty append
// for each reply to a heartbeat while a round is open, in case the round was lost.
// Once a tick is enough for that.
func (c *Core) isNews(m *pb.Message) bool {
	if m.GetType() != pb.MsgApp {
		return true
	}
	last := &c.peer(m.GetTo()).lastAppend
	now := lastAppend{min(m.GetCommit(), m.GetIndex()+uint64(len(m.Entries))), c.now}
	if len(m.Entries) == 0 && now == *last {
		return false
	}
	*last = now
	return true
}

// onlyCommits reports whether an append does nothing but tell of a commit among
// entries that this boot has acknowledged. It needs no reply: if the earlier one
// was lost, the leader's next heartbeat leads to an append that does get one.
func (c *Core) onlyCommits(m *pb.Message) bool {
	return m.GetType() == pb.MsgApp && len(m.Entries) == 0 && m.GetTerm() == c.term && c.self.trust == Clean &&
		m.GetIndex() == c.election.matched && c.commit < min(m.GetCommit(), m.GetIndex())
}

func (c *Core) stepSilently(m *pb.Message) {
	c.drain()
	c.writer.silent = true
	c.step(m)
	c.drain()
	c.writer.silent = false
}

// canGoWithAck reports whether a message is the reply to a heartbeat that came with a busy round, whose
// write starts now. It then leaves with the acknowledgement, and the leader confirms reads as it tells of
// the commit. Should that write hang, the next heartbeat is answered at once.
func (c *Core) canGoWithAck(m *pb.Message, ready *raft.Ready) bool {
	return m.GetType() == pb.MsgHeartbeatResp && len(ready.Entries) > 0 && !c.writer.busy && c.groupCommit.Schedule() != flow.Schedule{}
}
