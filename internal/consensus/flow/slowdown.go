package flow

const (
	// A lease outlasts so many of a majority's usual delays.
	delaysPerLease = 8
	// MaxSlowdown bounds the time for which a failure can pass for slowness.
	MaxSlowdown = 16
	// A Slowdown rises over about risingTicks, and ends once a majority have been quick for calmTicks.
	// So one stall, however long, is soon forgotten.
	risingTicks, calmTicks = 10, 10
)

// A Slowdown is how many times slower than a sound region most of the nodes have lately been.
// Every time limit by which one node judges another is that many times longer. Nodes that are all
// short of processor would otherwise give up each leader in turn, though no other can do better.
// A minority cannot raise it, so a leader that alone is slow is replaced as soon as ever.
//
// The zero value is no slowdown.
type Slowdown struct {
	factor  float64
	calmFor int // ticks
}

// MeasureSlowdown is due at every tick.
func (s *Slowdown) MeasureSlowdown(cluster Cluster) {
	recentMs := ofMajority(cluster, func(n Node) int64 { return int64(n.RecentMicros / 1000) })
	if s.calmFor++; delaysPerLease*recentMs > leaseMs || !isMajority(cluster, func(n Node) bool { return n.Present }) {
		s.calmFor = 0
	}
	if s.calmFor >= calmTicks {
		s.factor = 0
		return
	}
	now := min(float64(delaysPerLease*usualDelayMs(cluster))/leaseMs, MaxSlowdown)
	if now > s.factor {
		s.factor += (now - s.factor) / risingTicks
	} else {
		s.factor *= 1 - 0.7/halfLifeTicks
	}
}

// Stretch returns the present length of a time limit that suits a sound region.
func (s Slowdown) Stretch(limit int64) int64 { return max(limit, int64(float64(limit)*s.factor)) }

func usualDelayMs(cluster Cluster) int64 {
	return ofMajority(cluster, func(n Node) int64 { return int64(n.UsualMicros / 1000) })
}
