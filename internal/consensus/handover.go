package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"kestrelsound.coop/islandline/internal/consensus/flow"
)

// A new leader has settleTicks to take up its duties before its Penalty counts.
const settleTicks = 40

// A Penalty counts against a node as leader. It says which of a leader's duties the node could not do,
// among those that only the caller knows of. Higher is worse, and zero is none. The highest bit is taken.
type Penalty uint8

// SetPenalty takes the latest news of this node. If it leads, it makes way for any fit
// node with a lesser one.
func (c *Core) SetPenalty(penalty Penalty) {
	if c.restraint.Barred {
		penalty |= barred
	}
	if penalty != c.self.penalty {
		c.self.penalty = penalty
		c.report()
	}
}

// considerHandOver is the one place where a leader decides to give up the lead. It runs every tick, and reports
// whether the leader is on its way out. One that cannot tell that it has failed is
// deposed by its followers: see watch.go.
func (c *Core) considerHandOver() bool {
	l := c.leading
	stalled := l.stalledTicks > stuckTicks
	mayHelp := c.latency.HandOverMayHelp(c.now)
	quicker := func(p *peer) bool { return view{c}.of(p).Outdoes(c.self.Health) }
	farQuicker := func(p *peer) bool { return view{c}.of(p).FarOutdoes(c.self.Health) }
	switch {
	case stalled && !c.isQuorum(c.trustIfFollowing):
		// Raft is content with a majority of any trust level. But those who follow
		// this node neither vote nor learn from each other, and some of them could.
		c.stepDown()
	case stalled && l.metNewBoot:
		// A new boot counts only from its rejoin entry on, which flow control may
		// keep from it. In a new term it counts from the start.
		c.stepDown()
	case l.matchTooHigh:
		c.HandOver() // Only a new term makes raft forget what a follower has lost.
	case c.leaveIfBarred():
	case c.isStuckLeader(), c.outrun(flow.MaxLagEntries):
		c.HandOver() // It is stuck or far behind, so any other will do.
	case mayHelp && c.latency.SeverelySlow() && c.now >= l.retryAt && c.handOverAmong(farQuicker):
		l.retryAt = c.now + 2*quorumTicks // Raft holds proposals up for quorumTicks, should it fail.
		c.hurryHandOver()
		c.noteSlowHandOver(c.self.RecentMicros)
	case !c.reportDue():
		return false // The other reasons can wait a second.
	case mayHelp && c.latency.MildlySlow() && c.handOverAmong(quicker):
		c.latency.StandAside(c.now)
		c.noteSlowHandOver(c.self.UsualMicros)
	case c.savingRoom, c.damaged:
		// It takes no entries, or could not bring an emptied node back.
		return c.handOverAmong(c.isFit)
	case c.now-l.began >= settleTicks && c.handOverAmong(c.hasLowerPenalty):
		c.logger.Warn("this node hands over to one that can do more of a leader's duties", "handicap", c.self.penalty)
	default:
		return false
	}
	return true
}

func (c *Core) isStuckLeader() bool {
	extra := c.detector.Stretch(stuckTicks) - stuckTicks
	return c.writingFor(stuckTicks+extra) || c.applying.stuck(c.now-extra) && c.outrun(0)
}

func (c *Core) isFit(p *peer) bool { return view{c}.of(p).Fit() }

func (c *Core) hasLowerPenalty(p *peer) bool { return c.isFit(p) && p.penalty < c.self.penalty }

func (c *Core) noteSlowHandOver(delayMicros uint64) {
	c.logger.Warn("this node hands over, being slower than most", "delay_micros", delayMicros)
	c.counts.SlowHandOvers++
}

// resign tells the followers not to wait out their lease. A leader that has gone
// deaf can still do that.
func (c *Core) resign() {
	c.logger.Warn("this node stops leading", "term", c.term)
	for _, id := range c.members.Voters {
		if id != c.self.id {
			c.send(c.envelope(resignMessage, id))
		}
	}
}

// stepDown ends this node's leadership with no successor. Raft has no call for
// that, but gives way at any news of a later term.
func (c *Core) stepDown() {
	c.step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: &c.self.id, Term: new(c.term + 1)})
	c.drain()
	c.resign()
}

// HandOver starts passing leadership to the best placed voter, and reports
// whether this node leads and has one.
func (c *Core) HandOver() bool { return c.handOverAmong(func(*peer) bool { return true }) }

func (c *Core) handOverAmong(eligible func(*peer) bool) bool {
	c.drain()
	if c.leading == nil {
		return false
	}
	var best *peer
	for _, id := range c.members.Voters {
		p := c.peer(id)
		able := p != c.self && p.trust != Lost && c.heardWithin(p, 2*heartbeatTicks) && p.acked > 0
		if able && eligible(p) && (best == nil || c.betterPlaced(p, best)) {
			best = p
		}
	}
	if best != nil {
		c.raft.TransferLeader(best.id)
	}
	return best != nil
}

// hurryHandOver tells the successor to stand as soon as it has the entries that are on their way to it.
// Raft would first wait to hear that it has, and a starved leader may not get to that reply for long.
func (c *Core) hurryHandOver() {
	c.drain()
	to := c.raft.BasicStatus().LeadTransferee
	var underWay bool
	c.raft.WithProgress(func(of uint64, _ raft.ProgressType, progress tracker.Progress) {
		underWay = underWay || of == to && progress.State == tracker.StateReplicate && progress.Match < c.last && progress.Next > c.last
	})
	if underWay && c.isFit(c.peer(to)) {
		c.send(c.envelop(&pb.Message{Type: pb.MsgTimeoutNow.Enum(), To: &to, Term: new(c.term)}))
	}
}

func (c *Core) betterPlaced(p, than *peer) bool {
	switch {
	case p.trust != than.trust:
		return p.trust > than.trust
	case c.isUnwanted(p.id) != c.isUnwanted(than.id):
		return c.isUnwanted(than.id)
	case p.Unfit != than.Unfit:
		return than.Unfit
	case p.penalty != than.penalty:
		return p.penalty < than.penalty
	case p.UsuallyQuickerThan(than.Health), than.UsuallyQuickerThan(p.Health):
		return p.UsualMicros < than.UsualMicros
	}
	return p.applied > than.applied
}
