package consensus

import "slices"

// The leader paces the Bulk lane. Whatever bulk is in the log and not yet applied
// stands in the way of the next urgent proposal, so the leader allows only a
// window of it, and steers the window by how long bulk entries take to be applied.
// That time is what a slow disk, a busy hour and costly entries all lengthen, and
// what an urgent proposal behind them would wait.
//
// The leader waits for itself and a majority. A slower node falls behind, and
// sends its clients to the others until it has caught up: see lag.go.

const (
	// With fewer than two, the nodes idle while one entry is on its way.
	minWindow, maxWindow = 2, 8
	roundsRemembered     = 32
)

// A departure is an entry, and when the leader appended it.
type departure struct {
	index uint64
	at    int64 // by the steady clock
}

type pacing struct {
	// window holds the bulk entries that are still waited for.
	window []departure
	// extra is how many it may hold beyond minWindow.
	extra float64
	// roundMs is a running mean of the time to commit a round.
	roundMs float64
}

// committed notes how long a round took.
func (p *pacing) committed(took int64) { p.roundMs += (float64(took) - p.roundMs) / roundsRemembered }

// applied notes how long a bulk entry took. It may take two rounds, since one
// tells the followers of the other's commit, and then the allowance. As in TCP,
// the window grows slowly and shrinks fast.
func (p *pacing) applied(took, allowance int64) {
	if float64(took-allowance) <= 2*p.roundMs {
		p.extra = min(p.extra+0.5/(minWindow+p.extra), maxWindow-minWindow)
	} else {
		p.extra *= 0.9
	}
}

// bulkRoom returns how many bulk proposals may enter the log.
func (c *Core) bulkRoom(now int64) int {
	p := &c.leading.pace
	if len(p.window) > 0 {
		applied := min(c.applying.at.Index, c.appliedByMajority())
		for _, entry := range takeWhile(&p.window, func(entry departure) bool { return entry.index <= applied }) {
			p.applied(now-entry.at, c.tuning.BulkDelayMs)
		}
	}
	return max(0, minWindow+int(p.extra)-len(p.window))
}

// appliedByMajority returns how much most voters were last heard to have applied.
func (c *Core) appliedByMajority() uint64 {
	applied := make([]uint64, 0, 8)
	for _, id := range c.members.Voters {
		if id == c.self.id {
			applied = append(applied, c.applying.at.Index)
		} else {
			applied = append(applied, c.peer(id).applied)
		}
	}
	slices.Sort(applied)
	return applied[(len(applied)-1)/2]
}
