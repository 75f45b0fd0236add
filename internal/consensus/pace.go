package consensus

import (
	"cmp"
	"slices"
	"time"
)

// The leader paces the Bulk lane. Whatever bulk is in the log and not yet applied
// stands in the way of the next urgent proposal, so the leader allows only a
// window of it, and steers the window by how long bulk entries take to be applied
// everywhere. That time is what a slow disk, a busy hour and costly entries all
// lengthen, and what an urgent proposal behind them would wait.

const (
	// With fewer than two, every node idles while the slowest works.
	minWindow, maxWindow = 2, 8
	// A node that takes laggardTicks to apply a bulk entry stops setting the pace.
	laggardTicks = 10
	laggardMs    = laggardTicks * int64(TickInterval/time.Millisecond)
	// The quickest round is remembered for between one and two memoryMs.
	memoryMs = 5000
)

// A departure is an entry, and when the leader appended it.
type departure struct {
	index uint64
	at    int64 // by the steady clock
}

type pacing struct {
	// extra is how many bulk entries the window holds beyond minWindow.
	extra float64
	// recent are the bulk entries of the last laggardMs, and any older that the
	// leader has not applied. The first timed of them have been applied everywhere.
	recent []departure
	timed  int
	// behind is the index of the newest entry to have left recent.
	behind uint64
	// quickest is the least time to commit a round, in this period and the last.
	quickest [2]int64
	period   int64
}

// committed notes how long a round took.
func (p *pacing) committed(now, took int64) {
	if period := 1 + now/memoryMs; period != p.period {
		p.quickest, p.period = [2]int64{took, p.quickest[0]}, period
	}
	p.quickest[0] = min(p.quickest[0], took)
}

// applied notes how long a bulk entry took. It may take two rounds, since one
// tells the followers of the other's commit, and then the allowance. As in TCP,
// the window grows slowly and shrinks fast.
func (p *pacing) applied(took, allowance int64) {
	if took <= 2*min(p.quickest[0], p.quickest[1])+allowance {
		p.extra = min(p.extra+0.5/(minWindow+p.extra), float64(cmp.Or(trialMax, maxWindow)-minWindow))
	} else {
		p.extra *= 0.9
	}
}

// bulkRoom returns how many bulk proposals may enter the log. Every node
// answers its own clients, so the slowest that is keeping up sets the pace.
func (c *Core) bulkRoom(now int64) int {
	p, slowest := &c.leading.pace, c.applying.at.Index
	if trialMajority {
		slowest = min(slowest, c.appliedByMajority())
	}
	for len(p.recent) > 0 && p.recent[0].index <= slowest && now-p.recent[0].at > laggardMs {
		p.behind, p.recent, p.timed = p.recent[0].index, p.recent[1:], max(p.timed-1, 0)
	}
	for _, id := range c.members.Voters {
		if peer := c.peer(id); !trialMajority && peer != c.self && peer.standing == Clean && peer.applied >= p.behind && c.heardWithin(peer, 2*heartbeatTicks) {
			slowest = min(slowest, peer.applied)
		}
	}
	for ; p.timed < len(p.recent) && p.recent[p.timed].index <= slowest; p.timed++ {
		p.applied(now-p.recent[p.timed].at, cmp.Or(trialDelayMs, c.tuning.BulkDelayMs))
	}
	return max(0, cmp.Or(trialFixed, minWindow+int(p.extra))-len(p.recent[p.timed:]))
}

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
