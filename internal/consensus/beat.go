package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelsound.coop/islandline/internal/consensus/clock"
	"kestrelsound.coop/islandline/internal/wire"
)

// Group commit. A round costs every node two syncs, a commit to its store and a dozen wake-ups,
// however little it carries. So after a busy round the leader rests, and under load rounds keep
// a beat. Every node can tell when the next is due, and gathers its own proposals until then.
// None of this bears on safety.

const (
	// A round of this many urgent batches is busy. A few members who each wait for
	// their answer never make one.
	busyBatches = 3
	// longestRestMs is the pause after a busy round when a processor is busy enough. Any longer,
	// and followers would start to probe the leader: see detector.go.
	longestRestMs = 20
	// busyEnoughPercent is low so that rounds do not spend, by coming sooner, what is saved elsewhere.
	busyEnoughPercent = 50
	// aheadMs lets a node wake late, check what it has gathered, and still get it to the leader in time.
	aheadMs = 4
)

// A beat says when a proposal should be made so as to catch the next round, and
// the one after, by the steady clock. The zero beat says at once.
type beat struct{ next, after int64 }

// waitMs returns how long a proposal can wait for company, and still be in the same round.
func (b beat) waitMs(now int64) int64 {
	if now < b.next {
		return b.next - now
	}
	return max(b.after-now, 0)
}

// A rhythm is what a node has seen of the latest rounds.
type rhythm struct {
	beat beat
	// last is when the latest came, and lastGapMs how long that was after the one before.
	last, lastGapMs int64
}

// noteRound takes entries that have just been appended.
func (c *Core) noteRound(entries []*pb.Entry) {
	r, now := &c.rhythm, c.config.Steady()
	gapMs := now - r.last
	// Bulk does not wait for a rest. While it brings rounds sooner, nobody can tell when the next is due.
	periodMs := c.restMs()
	regular := min(gapMs, r.lastGapMs) >= periodMs-aheadMs
	r.last, r.lastGapMs, r.beat = now, gapMs, beat{}
	if regular && periodMs >= 2*aheadMs && isBusy(entries) {
		next := now + periodMs - aheadMs
		r.beat = beat{next, next + periodMs}
	}
}

func isBusy(round []*pb.Entry) bool {
	batches := 0
	for _, entry := range round {
		if _, stamped := stampOf(entry); !stamped || isBulk(entry) {
			continue
		}
		r := wire.NewReader(entry.Data[1:])
		for clock.ReadStamp(r); r.Len() > 0 && r.Err() == nil && batches < busyBatches; batches++ {
			readBatch(r, func([]byte) {})
		}
	}
	return batches >= busyBatches
}

// restMs returns the leader's pause from the start of a busy round to the next. The busier
// any node is, the more it is worth waiting so that proposals share a round.
func (c *Core) restMs() int64 {
	rest := c.tuning.RoundMs
	for _, p := range c.peers {
		if c.heardWithin(p, leaseTicks) {
			rest = max(rest, longestRestMs*int64(min(p.load.busyPercent, busyEnoughPercent))/busyEnoughPercent)
		}
	}
	return rest
}

// resting reports whether work that is waiting must wait on.
func (c *Core) resting(now int64) bool {
	if now >= c.leading.restUntil {
		return false
	}
	c.wakeAt(c.leading.restUntil, now)
	return true
}

// wakeAt asks the caller to come back at a later time, unless it is to come by then anyway.
func (c *Core) wakeAt(later, now int64) {
	l := c.leading
	if l.alarm <= now || later < l.alarm {
		l.alarm = later
		c.effects.AlarmMs = later - now
	}
}
