package consensus

import (
	"slices"
	"time"
)

// A majority hides a slow follower, but every payment passes through the leader. So each
// node measures its delay, which is what it would add to a payment, and tells the others:
// a write, a job of applying, a wait for the processor, and a round trip to a majority.
// All write and apply the same entries, which makes their delays comparable: leading adds
// a third or so, and a machine with half the speed takes twice as long.
//
// A node is plainly slow if it is far behind a majority for some ticks, and mildly slow if
// it is somewhat behind for some seconds. Either way it passes up its turn in elections,
// and hands over if it leads. A plainly slow follower also sends its members elsewhere.
// None of this bears on safety.

// A margin is how far one delay must exceed another to count: by a ratio, and then some.
type margin struct{ percent, micros uint64 }

var (
	mildMargin  = margin{160, 200}
	plainMargin = margin{300, 10_000}
)

func (m margin) separates(quick, slow uint64) bool { return quick*m.percent/100+m.micros < slow }

const (
	tickMs = int64(TickInterval / time.Millisecond)
	// The usual delay is a moving average over about usualTicks.
	usualTicks = 10
	// Each report adds a strike if a majority outdoes the node, and otherwise takes one away.
	slowStrikes, maxStrikes = 5, 8
	// A node is plainly slow once it has been so for this many times
	// Tuning.PatienceMs. That outlasts a garbage collection or a flush of the store.
	plainPatiences = 5
)

type gauge struct {
	writes, jobs stopwatch
	tickDue      int64 // by the steady clock
	// strikes counts reports in which the node was mildly slow, and slowMs the time in
	// which it was plainly so. Each falls again while it is not.
	strikes     int
	slowMs      int64
	plainlySlow bool
	asideUntil  int64 // tick
}

// tickGauge changes whether this node is unfit only as that is reported, so that all the
// nodes go by the same.
func (c *Core) tickGauge() {
	g := &c.gauge
	now := c.config.Steady()
	if c.now == 1 {
		g.tickDue = now
	}
	lateMs := max(0, now-g.tickDue)
	g.tickDue = now + tickMs
	c.self.recentMicros = c.measureDelay(now, lateMs)
	c.self.usualMicros = (c.self.usualMicros*(usualTicks-1) + c.self.recentMicros) / usualTicks
	c.judgeTick(tickMs + min(lateMs, tickMs)) // One long stall does not make a node slow.
	if c.reportDue() {
		c.judgeReport()
	}
	slow := g.plainlySlow || g.strikes >= slowStrikes || c.now < g.asideUntil
	if unfit := slow || c.savingRoom || c.damaged || c.restraint.Barred; unfit != c.self.unfit {
		c.self.unfit = unfit
		c.report()
	}
}

func (c *Core) measureDelay(now, lateMs int64) (micros uint64) {
	g := &c.gauge
	roundTripMs := c.ofMajority(func(p *peer) int64 { return p.path.roundTripMs })
	return uint64(g.writes.readMicros(now) + g.jobs.readMicros(now) + 1000*(lateMs+roundTripMs))
}

func (c *Core) judgeTick(lastedMs int64) {
	g := &c.gauge
	limit := c.backedOff(plainPatiences * c.tuning.PatienceMs)
	if c.isMajority(c.plainlyOutdoes) {
		g.slowMs = min(g.slowMs+lastedMs, 2*limit)
		c.probe() // Followers seldom hear from each other, and all may have slowed together.
	} else {
		g.slowMs = max(g.slowMs-lastedMs, 0)
	}
	g.plainlySlow = g.slowMs >= limit
}

func (c *Core) judgeReport() {
	g := &c.gauge
	if c.isMajority(c.mildlyOutdoes) {
		g.strikes = min(g.strikes+1, maxStrikes)
	} else {
		g.strikes = max(g.strikes-1, 0)
	}
}

// mildlyOutdoes reports whether a node is fit to lead, and clearly quicker than this one.
func (c *Core) mildlyOutdoes(p *peer) bool {
	return c.isFit(p) && mildMargin.separates(p.usualMicros, c.self.usualMicros)
}

func (c *Core) plainlyOutdoes(p *peer) bool {
	return c.isSound(p) && plainMargin.separates(p.recentMicros, c.self.recentMicros)
}

func (c *Core) isSound(p *peer) bool { return c.heardWithin(p, presentTicks) && p.standing == Clean }

func (c *Core) isFit(p *peer) bool { return c.isSound(p) && !p.unfit }

// usualDelayMs returns the delay that a majority keep within.
func (c *Core) usualDelayMs() int64 {
	return c.ofMajority(func(p *peer) int64 { return int64(p.usualMicros / 1000) })
}

func (c *Core) isMajority(counts func(*peer) bool) bool {
	count := 0
	for _, id := range c.members.Voters {
		if counts(c.peer(id)) {
			count++
		}
	}
	return count > len(c.members.Voters)/2
}

// ofMajority returns the least value that a majority of the voters do not exceed, or
// zero if too few are in touch.
func (c *Core) ofMajority(value func(*peer) int64) int64 {
	values := make([]int64, 0, 8)
	for _, id := range c.members.Voters {
		if p := c.peer(id); c.heardWithin(p, presentTicks) {
			values = append(values, value(p))
		}
	}
	if len(values) <= len(c.members.Voters)/2 {
		return 0
	}
	slices.Sort(values)
	return values[len(c.members.Voters)/2]
}
