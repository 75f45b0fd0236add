package flow

const (
	// BusyBatches urgent batches make a round busy. A few clients who each wait for
	// their answer never make one.
	BusyBatches = 3
	// LongestPauseMs is the pause after a busy round when a processor is busy enough. Any longer,
	// and followers would start to probe the leader: see Detector.
	LongestPauseMs = 20
	// busyEnoughPercent is low so that rounds do not spend, by coming sooner, what is saved elsewhere.
	busyEnoughPercent = 50
	// AheadMs lets a node wake late, check what it has gathered, and still get it to the leader in time.
	AheadMs = 4
)

// GroupCommit predicts when the leader will start its next round of entries.
//
// A round costs every node two syncs, a commit to its store and a dozen wake-ups, however little
// it carries. So after a busy round the leader pauses, and under load rounds come at regular
// intervals. Every node can then tell when the next is due, and batches its own proposals until then.
type GroupCommit struct {
	schedule Schedule
	// last is when the latest round came, and lastGapMs how long that was after the one before.
	last, lastGapMs int64
}

// NoteRound takes a round that has just been appended, and the current PauseMs. It asks
// whether the round is busy only if that matters.
func (g *GroupCommit) NoteRound(now, pauseMs int64, busy func() bool) {
	gapMs := now - g.last
	// Bulk does not wait for a pause. While it brings rounds sooner, nobody can tell when the next is due.
	regular := min(gapMs, g.lastGapMs) >= pauseMs-AheadMs
	g.last, g.lastGapMs, g.schedule = now, gapMs, Schedule{}
	if regular && pauseMs >= 2*AheadMs && busy() {
		next := now + pauseMs - AheadMs
		g.schedule = Schedule{next, next + pauseMs}
	}
}

// Schedule returns the prediction as of the latest round.
func (g *GroupCommit) Schedule() Schedule { return g.schedule }

// A Schedule says when a proposal should be made so as to catch the next round, and
// the one after. The zero Schedule says at once.
type Schedule struct{ next, after int64 }

// DelayMs returns how long a proposal can wait for others, and still be in the same round.
func (s Schedule) DelayMs(now int64) int64 {
	if now < s.next {
		return s.next - now
	}
	return max(s.after-now, 0)
}

// PauseMs returns the leader's pause from the start of a busy round to the next. The busier
// any node is, the more it is worth waiting so that proposals share a round.
func PauseMs(cluster Cluster, leastMs int64) int64 {
	pause := leastMs
	for i := range cluster.Nodes() {
		if n := cluster.Node(i); n.Active {
			pause = max(pause, LongestPauseMs*int64(min(n.Load.busyPercent, busyEnoughPercent))/busyEnoughPercent)
		}
	}
	return pause
}
