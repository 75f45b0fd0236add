package consensus

// A majority hides a slow follower, but every payment passes through the leader. So
// each node times its own tasks and tells the others. All write and apply the same
// entries and keep the same ticks, which makes their times comparable: leading adds
// a third or so, and a machine with half the speed takes twice as long.
//
// A slow node passes up its turn in elections, and hands over if it leads. Should it be
// the office that made it slow, the next leader will be slow too. So one that has handed
// over stands aside for a while, and after two have, no majority is left to outdo a third.
//
// None of this bears on safety. A slow network does not show here.

const (
	// A node outdoes another that takes slowPercent of its time, and slackMicros more.
	slowPercent, slackMicros = 160, 200
	// Each report adds a strike if a majority outdoes the node, and otherwise takes one away.
	slowStrikes, maxStrikes = 5, 8
	// A leader that hands over for being slow stands aside for ten minutes.
	asideTicks = 12_000
)

// A form is how a node did between its last two reports.
type form struct {
	// taskMicros is the mean time that a write or a job took, or that a tick was late.
	taskMicros uint64
	// unfit is set on a node that is slow, stands aside, or has trouble with its disk.
	unfit bool
	room  Room
}

// A gauge times this node's tasks, by the steady clock.
type gauge struct {
	writeBegan, jobBegan, tickDue int64
	spentMs, tasks                uint64 // since the last report
	strikes                       int
	asideUntil                    int64 // tick
}

func (g *gauge) note(began, now int64) {
	g.spentMs, g.tasks = g.spentMs+uint64(max(0, now-began)), g.tasks+1
}

// tickGauge changes this node's form only as it is about to be reported, so that all
// the nodes go by the same.
func (c *Core) tickGauge() {
	g, now := &c.gauge, c.config.Steady()
	if c.now == 1 {
		g.tickDue = now
	}
	g.note(g.tickDue, now)
	g.tickDue = now + TickInterval.Milliseconds()
	if !c.reportDue() {
		return
	}
	c.self.taskMicros, g.spentMs, g.tasks = 1000*g.spentMs/g.tasks, 0, 0
	if !c.outdoneByMajority() {
		g.strikes = max(g.strikes-1, 0)
	} else if g.strikes = min(g.strikes+1, maxStrikes); g.strikes >= slowStrikes && c.handOverAmong(c.outdoes) {
		c.logger.Warn("this node hands over, being slower than most", "task_micros", c.self.taskMicros)
		g.strikes, g.asideUntil = 0, c.now+asideTicks
		c.counts.SlowHandOvers++
	}
	c.self.unfit = g.strikes >= slowStrikes || c.now < g.asideUntil || c.savingRoom || c.damaged
}

// outdoes reports whether a node is fit to lead, and clearly quicker than this one.
func (c *Core) outdoes(p *peer) bool {
	return c.heardWithin(p, presentTicks) && p.standing == Clean && !p.unfit &&
		p.taskMicros*slowPercent/100+slackMicros < c.self.taskMicros
}

func (c *Core) outdoneByMajority() bool {
	quicker := 0
	for _, id := range c.members.Voters {
		if c.outdoes(c.peer(id)) {
			quicker++
		}
	}
	return quicker > len(c.members.Voters)/2
}
