package consensus

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// A leader that is mildly slow stands aside for ten minutes once it has handed over.
	// Should it be the office that made it slow, the next leader will be slow too, but
	// after two have stood aside no majority is left to outdo a third.
	asideTicks = 12_000
	// A new leader has settleTicks to take up its duties before its Handicap counts.
	settleTicks = 40
)

// A Handicap says which of a leader's duties a node could not do, among those that only
// the caller knows of. The greater is the graver, and zero is none. The highest bit is taken.
type Handicap uint8

// SetHandicap takes the latest news of this node. If it leads, it makes way for any fit
// node with a lesser one.
func (c *Core) SetHandicap(handicap Handicap) {
	if c.restraint.Barred {
		handicap |= barred
	}
	if handicap != c.self.handicap {
		c.self.handicap = handicap
		c.report()
	}
}

// makeWay is the one place where a leader decides to give up the lead. It runs every tick, and reports
// whether the leader is on its way out. One that cannot tell that it has failed is
// deposed by its followers: see detector.go.
func (c *Core) makeWay() bool {
	l := c.leading
	g := &c.gauge
	stalled := l.stalledTicks > stuckTicks
	switch {
	case stalled && !c.isQuorum(c.standingIfFollowing):
		// Raft is content with a majority of any standing. But those who follow
		// this node neither vote nor learn from each other, and some of them could.
		c.stepDown()
	case stalled && l.metNewBoot:
		// A new boot counts only from its welcome on, which flow control may
		// keep from it. In a new term it counts from the start.
		c.stepDown()
	case l.misled:
		c.HandOver() // Only a new term makes raft forget what a follower has lost.
	case c.leaveIfBarred():
	case c.writingFor(stuckTicks), c.applying.stuck(c.now) && c.outrun(0), c.outrun(laggardEntries):
		c.HandOver() // It is stuck or far behind, so any other will do.
	case g.plainlySlow && c.now >= l.retryAt && c.handOverAmong(c.plainlyOutdoes):
		l.retryAt = c.now + 2*quorumTicks // Raft holds proposals up for quorumTicks, should it fail.
		c.hurryHandOver()
		c.noteSlowHandOver(c.self.recentMicros)
	case !c.reportDue():
		return false // The other reasons can wait a second.
	case g.strikes >= slowStrikes && c.handOverAmong(c.mildlyOutdoes):
		g.strikes = 0
		g.asideUntil = c.now + asideTicks
		c.noteSlowHandOver(c.self.usualMicros)
	case c.savingRoom, c.damaged:
		// It takes no entries, or could not bring an emptied node back.
		return c.handOverAmong(c.isFit)
	case c.now-l.began >= settleTicks && c.handOverAmong(c.isLessHandicapped):
		c.logger.Warn("this node hands over to one that can do more of a leader's duties", "handicap", c.self.handicap)
	default:
		return false
	}
	return true
}

func (c *Core) isLessHandicapped(p *peer) bool { return c.isFit(p) && p.handicap < c.self.handicap }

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
		able := p != c.self && p.standing != Lost && c.heardWithin(p, 2*heartbeatTicks) && p.acked > 0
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
	case p.standing != than.standing:
		return p.standing > than.standing
	case c.isUnwanted(p.id) != c.isUnwanted(than.id):
		return c.isUnwanted(than.id)
	case p.unfit != than.unfit:
		return than.unfit
	case p.handicap != than.handicap:
		return p.handicap < than.handicap
	case mildMargin.separates(p.usualMicros, than.usualMicros), mildMargin.separates(than.usualMicros, p.usualMicros):
		return p.usualMicros < than.usualMicros
	}
	return p.applied > than.applied
}
