package consensus

// A machine that is put back whole, as by a virtual machine's snapshot, has a disk and a
// witness that agree. Nothing on it shows that it has forgotten, but its peers may have heard
// of writes that it no longer has. So every message says how far its sender has written,
// and the furthest that the sender has heard the receiver to have written.
//
// A node sees that before it answers the message, or counts it. Peers that were out of touch
// ever since the snapshot, or have restarted, have nothing to show: see journal/bugs.

// detectRollback notes how far a peer has written, and checks what it has heard of this node.
func (c *Core) detectRollback(p *peer, m *Message) {
	p.hearWritten(m.written)
	if !c.self.detectRollback(m.heardWritten) {
		return
	}
	c.logger.Warn("this node's disk has gone back in time", "witness", p.id)
	if c.self.claimed == Clean {
		c.beginAgain()
	}
}

// beginAgain makes this node a new boot, and a suspect, as if it had restarted without its witness.
func (c *Core) beginAgain() {
	c.drain()
	if c.leading != nil {
		c.stepDown()
	}
	c.election.grants = map[NodeID]grant{}
	// The random source was put back too, so the clock is mixed in.
	c.self.boot = c.config.Rand.Uint64() ^ uint64(c.config.Wall())
	c.self.beginRun(c.self.boot)
	c.self.metIn = c.term
	c.judgeClaims()
	c.writer.next.needed = true // The witness must stop proving the disk.
}
