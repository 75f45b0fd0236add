package consensus

import "kestrelsound.coop/islandline/internal/consensus/flow"

// A node that has answered no roll call for rollTicks is absent.
const rollTicks = 5

// A roll holds the ticks of the first and the latest of a run of calls.
type roll struct{ first, latest int64 }

// CallRoll returns the voters that serve clients, this one among them, and has the others report at once.
// Followers otherwise hear each other only once a second. Called every 100 ms, it knows of a silence in 300.
func (c *Core) CallRoll() (serving []NodeID) {
	limit := c.detector.Stretch(rollTicks)
	if c.now-c.roll.latest > limit {
		c.roll.first = c.now
	}
	c.roll.latest = c.now
	c.probe()
	serving = []NodeID{c.self.id}
	for _, id := range c.members.Voters {
		p := c.peer(id)
		silent := !c.heardWithin(p, presentTicks) || c.now-max(p.heard, c.roll.first) > limit
		// One that sends its clients elsewhere reports no load: see tickLoad.
		if p != c.self && !silent && p.Load != (flow.Load{}) {
			serving = append(serving, id)
		}
	}
	return serving
}

// CallRoll is as in Core.
func (r *Runner) CallRoll() (serving []NodeID) {
	r.step(func(c *Core) { serving = c.CallRoll() })
	return serving
}
