package consensus

import (
	"time"

	"kestrelsound.coop/islandline/internal/sys/timing"
)

// timeCommitted notes how long this node's own urgent batches in an entry took to be committed.
func (c *Core) timeCommitted(e *committed) {
	for _, b := range e.batches {
		if e.lane != Urgent || b.boot != c.self.boot {
			continue
		}
		if i, found := c.lanes[Urgent].find(b.number); found {
			c.timeStage(timing.Commit, c.lanes[Urgent].sent[i])
		}
	}
}

// timeStage ends one stage of a batch, and begins the next.
func (c *Core) timeStage(stage timing.Stage, b *batch) {
	if c.config.Timing == nil {
		return
	}
	now := c.config.Steady()
	c.config.Timing.Took(stage, time.Duration(now-b.stageBegan)*time.Millisecond)
	b.stageBegan = now
}

// timeStates is due at every tick.
func (c *Core) timeStates() {
	noteIf := func(holds bool, state timing.State) {
		if holds {
			c.config.Timing.Was(state, TickInterval)
		}
	}
	causes := c.loadMeter.Causes()
	noteIf(causes.MembersWait, timing.MembersWaiting)
	noteIf(causes.CoresFull, timing.CoresFull)
	noteIf(causes.Collecting, timing.Collecting)
	if c.leading != nil {
		c.config.Timing.Was(c.leading.bulkState(), TickInterval)
	}
}

func (l *leadership) bulkState() timing.State {
	switch {
	case len(l.queues[Bulk].batches) == 0:
		return timing.BulkAbsent
	case l.pacer.Yielding():
		return timing.BulkYielding
	case l.pacer.WindowFull():
		return timing.BulkBehindWindow
	}
	return timing.BulkPaced
}

func (j *Job) stage() timing.Stage {
	if j.bulk {
		return timing.BulkJob
	}
	return timing.UrgentJob
}
