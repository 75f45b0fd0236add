package consensus

// A garbage collection needs about as much of a busy node as a flood takes, and at once,
// so the paced rate falls too late and not far enough. The node therefore asks for a lull,
// in which the leader lets no bulk into the log. The others are told, and collect then too
// if they soon would, so that the flood stops once for all five.

// A leader saves up time for lulls while there is none, but no more than this. So they
// take half of the time at most, and no node can stall a flood.
const mostLullTicks = int(1000 / tickMs)

func (c *Core) tickLull() {
	if c.leading != nil {
		c.self.load.inLull = c.grantLull()
	}
	if hear := c.config.Processor.Lull; hear != nil && c.leader != 0 && c.peer(c.leader).load.inLull {
		hear()
	}
}

func (c *Core) grantLull() bool {
	wanted := false
	for _, p := range c.peers {
		wanted = wanted || p.load.wantsLull && c.heardWithin(p, leaseTicks)
	}
	p := &c.leading.pace
	if !wanted || len(c.leading.queues[Bulk].batches) == 0 || p.lullTicks == 0 {
		p.lullTicks = min(p.lullTicks+1, mostLullTicks)
		return false
	}
	p.lullTicks--
	return true
}
