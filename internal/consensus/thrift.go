package consensus

import pb "go.etcd.io/raft/v3/raftpb"

// A round costs every node a sync, a commit to its store and a dozen wake-ups,
// however little it carries, and raft says much that its hearer already knows.
// What is held back or left unsaid here is as a message delayed or lost, and so
// can cost time but never safety.

// A round of this many urgent batches is busy. A few members who each wait for
// their answer never make one.
const busyBatches = 3

// longestRestMs is the pause after a busy round when a processor is full.
const longestRestMs = 10

// restMs returns the leader's pause from the start of a busy round to the next. The busier
// any node is, the more it is worth waiting so that proposals share a round.
func (c *Core) restMs() int64 {
	rest := c.tuning.RoundMs
	for _, p := range c.peers {
		if c.heardWithin(p, leaseTicks) {
			rest = max(rest, longestRestMs*int64(p.load.busyPercent)/100)
		}
	}
	return rest
}

// resting reports whether work that is waiting must wait on.
func (c *Core) resting(now int64) bool {
	if now >= c.leading.restUntil {
		return false
	}
	c.wakeAt(c.leading.restUntil, now)
	return true
}

// wakeAt asks the caller to come back at a later time, unless it is to come by then anyway.
func (c *Core) wakeAt(later, now int64) {
	l := c.leading
	if l.alarm <= now || later < l.alarm {
		l.alarm = later
		c.effects.AlarmMs = later - now
	}
}

// A telling is the leader's last append to a follower.
type telling struct {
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
	told := &c.peer(m.GetTo()).told
	now := telling{min(m.GetCommit(), m.GetIndex()+uint64(len(m.Entries))), c.now}
	if len(m.Entries) == 0 && now == *told {
		return false
	}
	*told = now
	return true
}

// onlyCommits reports whether an append does nothing but tell of a commit among
// entries that this boot has acknowledged. It needs no reply: if the earlier one
// was lost, the leader's next heartbeat leads to an append that does get one.
func (c *Core) onlyCommits(m *pb.Message) bool {
	return m.GetType() == pb.MsgApp && len(m.Entries) == 0 && m.GetTerm() == c.term && c.self.standing == Clean &&
		m.GetIndex() == c.election.matched && c.commit < min(m.GetCommit(), m.GetIndex())
}

func (c *Core) stepSilently(m *pb.Message) {
	c.drain()
	c.writer.silent = true
	c.step(m)
	c.drain()
	c.writer.silent = false
}
