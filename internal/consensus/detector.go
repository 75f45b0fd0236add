package consensus

import "cmp"

// The failure detector runs on followers, and gives the leader up on any of four signs.
//
//   - Its connection breaks, as it does at once when a process dies.
//   - It resigns.
//   - It sends nothing for leaseTicks. That is how an idle region finds out.
//   - A majority doubt it, because it has left them unanswered for too long. A leader that
//     is frozen, mute, deaf or far away all look alike to that.
//
// A follower counts only while it waits for the leader, so an idle region pays nothing. It
// counts in pulses of its own, so a follower that was itself stopped blames nobody. Under
// load the log's own messages are the answers, and otherwise it sends probes. One that
// doubts goes on following, so a minority's doubt costs nothing.
//
// None of this bears on safety: the worst that a false alarm can do is hold an election.

const (
	pulseMs = 10
	// leaseTicks are four heartbeats and a half.
	leaseTicks = 9
	// A slow answer is half forgotten after about halfLifeTicks.
	halfLifeTicks = 100
)

type detector struct {
	// heard is the tick at which there last was a leader.
	heard int64
	// Until the tick deafUntil, what comes from this term's leader is taken for the last
	// words of a dead one, overtaken by the news, and does not renew its lease.
	deafUntil int64

	// unanswered holds the time of each pulse that the leader has yet to echo.
	unanswered []int64
	// nextPulse is zero while this node is not waiting. The times are by the steady clock.
	nextPulse, nextProbe int64
	// Until helpUntil it waits for the leader because another follower does.
	helpUntil int64
	// probedAt is when it first called on the other followers in this wait, or zero.
	probedAt int64
	// peakMs is the longest wait since the leader last caught up.
	peakMs int64
	// longestMs is the longest wait from which it has lately caught up. It fades.
	longestMs float64
}

// patienceMs is how long the leader may take to answer. It is twice what answers have
// lately taken, and never less than an election would take, which is two round trips and
// two syncs. So a busy or distant region is slow to blame its leader.
func (c *Core) patienceMs() int64 {
	return c.backedOff(max(c.tuning.PatienceMs, 2*int64(c.detector.longestMs), 4*c.usualDelayMs()))
}

func (d *detector) waitedMs() int64 { return int64(len(d.unanswered)) * pulseMs }

// Disconnected hints that a peer's connection broke. A wrong hint is harmless: the
// others stand by their leader.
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
	c.detector.deafUntil = c.now + 2
	c.lose(leader)
}

// hearLeader renews the leader's lease.
func (c *Core) hearLeader() {
	c.detector.heard = c.now
	c.election.due = c.now + leaseTicks // Should a later term take the leader away.
	c.election.failures = 0
}

func (c *Core) tickDetector() {
	c.detector.longestMs *= 1 - 0.7/halfLifeTicks
	if c.now-c.detector.heard >= leaseTicks {
		c.lose(c.leader)
	}
}

// watchLeader takes a pulse if one is due, and sets the alarm for the next.
func (c *Core) watchLeader() {
	if c.leader == 0 || c.leading != nil {
		return
	}
	d := &c.detector
	now := c.config.Steady()
	if now < d.nextPulse {
		return
	}
	waiting := len(c.lanes[Urgent].sent)+len(c.lanes[Bulk].sent)+len(c.reads.asked) > 0
	if !waiting && now >= d.helpUntil {
		d.stop()
		c.setDoubt(false)
		return
	}
	d.nextPulse = now + pulseMs
	c.effects.AlarmMs = pulseMs
	patience := c.patienceMs()
	if d.waitedMs() >= patience {
		c.setDoubt(true)
	}
	if d.waitedMs() >= patience/3 && now >= d.nextProbe {
		d.nextProbe = now + patience/3
		c.probeLeader(waiting, now)
	}
	d.unanswered = append(d.unanswered, now)
	c.countDoubts()
}

func (d *detector) stop() {
	d.unanswered = nil
	d.nextPulse = 0
	d.peakMs = 0
	d.probedAt = 0
}

// seemsGone reports whether a peer has long been silent, or has left this node's probes
// unanswered just as the leader has. One power cut may have taken both.
func (c *Core) seemsGone(p *peer) bool {
	return !c.heardWithin(p, presentTicks) || p != c.self && c.self.doubts && p.path.arrived < c.detector.probedAt
}

// probeLeader calls on the other followers too, unless this one is only helping: they
// would keep each other waiting for ever.
func (c *Core) probeLeader(waiting bool, now int64) {
	if waiting {
		c.detector.probedAt = cmp.Or(c.detector.probedAt, now)
		c.probe()
	} else {
		c.send(c.envelope(probeMessage, c.leader))
	}
}

// answerProbe also has this node watch the leader for a while. A follower with no
// members of its own would otherwise never join a majority that doubts.
func (c *Core) answerProbe(from NodeID, now int64) {
	c.send(c.envelope(reportMessage, from))
	if from != c.leader {
		c.detector.helpUntil = now + c.patienceMs()
	}
}

// hearAnswer takes the news that the leader has heard what this node sent at a time.
func (c *Core) hearAnswer(echo int64) {
	d := &c.detector
	d.peakMs = max(d.peakMs, d.waitedMs())
	takeWhile(&d.unanswered, func(pulse int64) bool { return pulse <= echo })
	// A deaf leader's next heartbeat echoes the last that it heard. That is no recovery.
	if d.waitedMs() <= d.peakMs/2 {
		d.longestMs = max(d.longestMs, float64(d.peakMs-pulseMs))
		d.peakMs = 0
		d.probedAt = 0
	}
	if d.waitedMs() < c.patienceMs() {
		c.setDoubt(false)
	}
}

func (c *Core) setDoubt(doubts bool) {
	if c.self.doubts != doubts {
		c.self.doubts = doubts
		c.report()
	}
}

// countDoubts gives the leader up if a majority doubt it. This node's own doubt stands
// until there is a leader again, for the others may still be counting.
func (c *Core) countDoubts() {
	doubts := func(p *peer) bool { return p.doubts && c.heardWithin(p, leaseTicks) }
	if c.leader != 0 && c.leading == nil && c.isMajority(doubts) {
		c.logger.Info("most nodes doubt the leader", "leader", c.leader, "patience_ms", c.patienceMs())
		c.depose(c.leader)
	}
}

// resetDetector runs when the leader or the term has changed.
func (c *Core) resetDetector(newTerm bool) {
	c.detector.stop()
	if newTerm {
		c.detector.deafUntil = 0
		c.self.doubts = false
	}
	if newTerm || c.leader != 0 {
		c.setDoubt(false)
		for _, p := range c.peers {
			p.doubts = false
		}
	}
}
