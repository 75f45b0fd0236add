package consensus

import (
	"time"

	"kestrelsound.coop/islandline/internal/consensus/flow"
)

const (
	// RollInterval is how often CallRoll is due, for as long as a silence must be known within 150 ms.
	RollInterval = 20 * time.Millisecond
	// A node is probed from the second call that it misses, so it has 100 ms to answer: twice a busy host's stall.
	// Calls are counted, and not time, so a node that was itself stopped blames nobody.
	mostMissedCalls = 6
)

// Serving returns the voters that serve clients, this one among them. Followers hear each
// other only once a second, so unless the roll is being called it is slow to miss one.
func (c *Core) Serving() []NodeID {
	serving := []NodeID{c.self.id}
	for _, id := range c.members.Voters {
		p := c.peer(id)
		// One that sends its clients elsewhere reports no load: see tickLoad.
		if p != c.self && c.heardWithin(p, presentTicks) && !c.hasMissedRoll(p) && p.Load != (flow.Load{}) {
			serving = append(serving, id)
		}
	}
	return serving
}

func (c *Core) hasMissedRoll(p *peer) bool {
	return p.missedCalls > c.detector.Stretch(mostMissedCalls)
}

// isDeaf reports whether most voters have missed the roll. They may still hear this node, which can answer nobody.
func (c *Core) isDeaf() bool {
	missing := 0
	for _, id := range c.members.Voters {
		if c.hasMissedRoll(c.peer(id)) {
			missing++
		}
	}
	return 2*missing > len(c.members.Voters)
}

// CallRoll has the voters report that have been silent since the last call.
func (c *Core) CallRoll() {
	for _, id := range c.members.Voters {
		if p := c.peer(id); p != c.self {
			if p.missedCalls++; p.missedCalls > 1 {
				c.send(c.envelope(probeMessage, id))
			}
		}
	}
}

// Leave has the others count this node absent from now on, since it takes no new clients. It goes on voting.
func (c *Core) Leave() {
	c.leaving, c.self.Load = true, flow.Load{}
	c.report()
}

// Leave is as in Core.
func (r *Runner) Leave() { r.step((*Core).Leave) }

// Serving is as in Core, and first calls the roll if call is set.
func (r *Runner) Serving(call bool) (serving []NodeID) {
	r.step(func(c *Core) {
		if call {
			c.CallRoll()
		}
		serving = c.Serving()
	})
	return serving
}
