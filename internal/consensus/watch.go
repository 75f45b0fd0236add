package consensus

import "kestrelsound.coop/islandline/internal/consensus/flow"

// This file feeds package flow's failure detector and latency monitor, and acts on their advice.
// A follower gives its leader up on any of four signs.
//
//   - Its connection breaks, as it does at once when a process dies.
//   - It resigns.
//   - Its lease expires.
//   - A majority suspect it.
//
// None of this bears on safety: the worst that a false alarm can do is hold an election.

// Disconnected hints that a peer's connection broke. A wrong hint is harmless: the
// others keep their leader.
func (c *Core) Disconnected(id NodeID) {
	if id == c.self.id {
		return
	}
	c.peer(id).heard = never
	c.drain()
	if id == c.leader {
		c.logger.Info("the leader's connection broke", "leader", id)
		c.depose(id)
	}
}

// depose gives up on a leader that may yet be heard from.
func (c *Core) depose(leader NodeID) {
	c.detector.IgnoreLeader(c.now)
	c.lose(leader)
}

// watchLeader takes a pulse if one is due, and sets the alarm for the next.
func (c *Core) watchLeader() {
	if c.leader == 0 || c.leading != nil {
		return
	}
	now := c.config.Steady()
	if !c.detector.PulseDue(now) {
		return
	}
	waiting := len(c.lanes[Urgent].sent)+len(c.lanes[Bulk].sent)+len(c.reads.asked) > 0
	verdict := c.detector.Pulse(now, c.now, waiting)
	if verdict.Idle {
		c.suspectLeader(false)
		return
	}
	c.effects.AlarmMs = flow.PulseMs
	if verdict.TimedOut {
		c.suspectLeader(true)
	}
	switch {
	case verdict.Probe && waiting:
		c.probe()
	case verdict.Probe:
		c.send(c.envelope(probeMessage, c.leader))
	}
	c.countSuspicions()
}

// seemsGone reports whether a peer has long been silent, or has left this node's probes
// unanswered just as the leader has. One power cut may have taken both.
func (c *Core) seemsGone(p *peer) bool {
	return !c.heardWithin(p, presentTicks) || p != c.self && c.self.SuspectsLeader && c.detector.ProbeUnanswered(&p.Path)
}

// probe has the other voters answer at once.
func (c *Core) probe() {
	for _, id := range c.members.Voters {
		if id != c.self.id {
			c.send(c.envelope(probeMessage, id))
		}
	}
}

func (c *Core) answerProbe(from NodeID, now int64) {
	c.send(c.envelope(reportMessage, from))
	if from != c.leader {
		c.detector.Help(now, c.now)
	}
}

func (c *Core) hearTimestamps(p *peer, m *Message, now int64) {
	p.Path.Receive(m.timestamps, now)
	if m.toBoot != c.self.boot {
		return // The echo is of another boot's clock.
	}
	p.Path.Measure(m.timestamps, now, c.now)
	if p.id == c.leader && m.term == c.term && c.detector.HearEcho(m.timestamps.Echo, c.now) {
		c.suspectLeader(false)
	}
}

func (c *Core) suspectLeader(suspects bool) {
	if c.self.SuspectsLeader != suspects {
		c.self.SuspectsLeader = suspects
		c.report()
	}
}

// countSuspicions gives the leader up if a majority suspect it. This node's own suspicion
// lasts until there is a leader again, since the others may still be counting.
func (c *Core) countSuspicions() {
	if c.leader != 0 && c.leading == nil && c.detector.MajoritySuspects() {
		c.logger.Info("most nodes doubt the leader", "leader", c.leader, "patience_ms", c.detector.TimeoutMs(c.now))
		c.depose(c.leader)
	}
}

// resetDetector runs when the leader or the term has changed.
func (c *Core) resetDetector(newTerm bool) {
	c.detector.EndWait()
	if newTerm {
		c.detector.BeginTerm(c.now)
		c.self.SuspectsLeader = false
	}
	if newTerm || c.leader != 0 {
		c.suspectLeader(false)
		for _, p := range c.peers {
			p.SuspectsLeader = false
		}
	}
}

// tickLatency reports at once any change in whether this node is unfit, so that all the
// nodes take their turns in an election in the same order.
func (c *Core) tickLatency() {
	c.detector.MeasureSlowdown(view{c})
	if c.latency.Tick(view{c}, &c.self.Health, c.config.Steady(), c.detector.LeastTimeoutMs(c.now)) {
		c.probe()
	}
	if c.reportDue() {
		c.latency.CompareUsual(view{c})
	}
	if unfit := c.latency.TooSlowToLead(c.now) || c.savingRoom || c.damaged || c.restraint.Barred; unfit != c.self.Unfit {
		c.self.Unfit = unfit
		c.report()
	}
}
