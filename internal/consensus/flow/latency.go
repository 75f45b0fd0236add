package flow

// A margin is how far one latency must exceed another to count: by a ratio, and then some.
type margin struct{ percent, micros uint64 }

var (
	mildMargin   = margin{160, 200}
	severeMargin = margin{300, 10_000}
)

func (m margin) separates(quick, slow uint64) bool { return quick*m.percent/100+m.micros < slow }

const (
	// The usual latency is a moving average over about usualTicks.
	usualTicks = 10
	// Each report adds a strike if a majority outdoes the node, and otherwise takes one away.
	slowStrikes, maxStrikes = 5, 8
	// A node is severely slow once it has been so for this many of the Detector's least
	// timeouts. That outlasts a garbage collection or a flush of the store.
	severeTimeouts = 5
	// A leader that is mildly slow stands aside for ten minutes once it has handed over.
	// If it was leading that made it slow, the next leader will be slow too, but
	// after two have stood aside no majority is left to outdo a third.
	asideTicks = 12_000
	// A region that is short of processor makes each leader in turn the slowest node. So only
	// freeHandOvers leaders in a row leave for being slow, and then one every handOverTicks.
	freeHandOvers, handOverTicks = 2, 1200
)

// A LatencyMonitor tells whether the local node is slower than most.
//
// A majority hides a slow follower, but every payment passes through the leader. So each
// node measures the latency that it would add to a payment, and tells the others:
// a write, a job of applying, a wait for the processor, and a round trip to a majority.
// All write and apply the same entries, which makes their latencies comparable: leading adds
// a third or so, and a machine with half the speed takes twice as long.
//
// A node is severely slow if it is far behind a majority for some ticks, and mildly slow if
// it is somewhat behind for some seconds. Either way it passes up its turn in elections,
// and hands over if it leads. A severely slow follower also sends its clients elsewhere.
type LatencyMonitor struct {
	// The caller times each write to the log, and each job of applying.
	Writes, Jobs Stopwatch

	ticking bool
	tickDue int64 // by the monotonic clock
	// strikes counts reports in which the node was mildly slow, and slowMs the time in
	// which it was severely so. Each falls again while it is not.
	strikes      int
	slowMs       int64
	severelySlow bool
	asideUntil   int64 // tick
	// settledAt is the tick at which the region's handovers will all have been earned back.
	settledAt int64
}

// Tick measures the last tick's latency into the local node's Health, and compares it with
// the others'. It reports whether to probe them: followers seldom hear from each other, and
// all may have slowed together.
func (m *LatencyMonitor) Tick(cluster Cluster, own *Health, now, leastTimeoutMs int64) (probe bool) {
	if !m.ticking {
		m.ticking = true
		m.tickDue = now
	}
	lateMs := max(0, now-m.tickDue)
	m.tickDue = now + TickMs
	roundTripMs := ofMajority(cluster, func(n Node) int64 { return n.Path.roundTripMs })
	own.RecentMicros = uint64(m.Writes.readMicros(now) + m.Jobs.readMicros(now) + 1000*(lateMs+roundTripMs))
	own.UsualMicros = (own.UsualMicros*(usualTicks-1) + own.RecentMicros) / usualTicks

	lastedMs := TickMs + min(lateMs, TickMs) // One long stall does not make a node slow.
	limitMs := severeTimeouts * leastTimeoutMs
	outdone := isMajority(cluster, func(n Node) bool { return n.FarOutdoes(*own) })
	if outdone {
		m.slowMs = min(m.slowMs+lastedMs, 2*limitMs)
	} else {
		m.slowMs = max(m.slowMs-lastedMs, 0)
	}
	m.severelySlow = m.slowMs >= limitMs
	return outdone
}

// CompareUsual is due with each periodic report.
func (m *LatencyMonitor) CompareUsual(cluster Cluster) {
	own := cluster.Self().Health
	if isMajority(cluster, func(n Node) bool { return n.Outdoes(own) }) {
		m.strikes = min(m.strikes+1, maxStrikes)
	} else {
		m.strikes = max(m.strikes-1, 0)
	}
}

// SeverelySlow reports whether a majority have far outdone the node for some ticks.
func (m *LatencyMonitor) SeverelySlow() bool { return m.severelySlow }

// MildlySlow reports whether a majority have outdone it for some seconds.
func (m *LatencyMonitor) MildlySlow() bool { return m.strikes >= slowStrikes }

// StandAside notes that the node has handed over for being mildly slow.
func (m *LatencyMonitor) StandAside(tick int64) {
	m.strikes = 0
	m.asideUntil = tick + asideTicks
}

// NoteUnfitLeaderLeft notes that a leader, this node or another, has been replaced while it called itself unfit.
func (m *LatencyMonitor) NoteUnfitLeaderLeft(tick int64) {
	m.settledAt = min(max(m.settledAt, tick)+handOverTicks, tick+freeHandOvers*handOverTicks)
}

// HandOverMayHelp reports false while the last leaders have left for being slow, as this one would.
func (m *LatencyMonitor) HandOverMayHelp(tick int64) bool {
	return m.settledAt-tick <= (freeHandOvers-1)*handOverTicks
}

// TooSlowToLead reports whether the node is slow in either way, or still stands aside.
func (m *LatencyMonitor) TooSlowToLead(tick int64) bool {
	return m.severelySlow || m.MildlySlow() || tick < m.asideUntil
}

// Outdoes reports whether the node is fit to lead, and usually quicker than another.
func (n Node) Outdoes(other Health) bool { return n.Fit() && n.UsuallyQuickerThan(other) }

// FarOutdoes reports whether the node is sound, and was far quicker than another in the last tick.
func (n Node) FarOutdoes(other Health) bool {
	return n.Sound() && severeMargin.separates(n.RecentMicros, other.RecentMicros)
}
