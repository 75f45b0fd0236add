package consensus

// A follower answers only what it has itself applied, so one that is far behind
// says "busy" at once, and its clients go elsewhere. Far is laggardTicks, or so
// many entries that there is no need to wait and see.
const laggardEntries = 2000

// A lag times how long a follower takes to apply what the leader had applied.
type lag struct {
	target uint64
	since  int64
	late   bool
}

func (c *Core) behind() bool { return c.gap() > laggardEntries || c.lag.late && c.gap() > 0 }

// gap returns how many more entries the leader was last heard to have applied.
func (c *Core) gap() uint64 {
	if c.leader == 0 {
		return 0
	}
	return max(c.peer(c.leader).applied, c.applying.at.Index) - c.applying.at.Index
}

func (c *Core) tickLag() {
	l, applied := &c.lag, c.applying.at.Index
	late := c.now-l.since > laggardTicks
	if applied >= l.target {
		*l = lag{target: applied + c.gap(), since: c.now, late: late}
	} else if late {
		l.late = true
	}
}
