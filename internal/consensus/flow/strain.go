package flow

import "time"

const (
	// strainedWait is when a phone dials another node, so that waiting begins to make more work.
	strainedWait = 80 * time.Millisecond
	// With a node away, the others' cores must hold its members' second dials too.
	strainedPercent = 70
	// strainMs outlasts the full entries that were on their way when it began.
	strainMs = 3000
)

// A Strain finds when a node cannot spare even the trickle, whose entries should then be small.
// They cannot be fewer, since nobody may be able to stop a flood.
type Strain struct {
	until int64
	holds bool
}

// Tick is due at every tick, with the wait that has stood since the last.
func (s *Strain) Tick(cluster Cluster, wait time.Duration, now int64) {
	// A follower hears the others too seldom to go by Serving.
	someAway := countVoters(cluster, func(n Node) bool { return !n.Present || n.Load == Load{} }) > 0
	if own := cluster.Self().Load; wait > strainedWait || someAway && own.Demand != Idle && own.busyPercent > strainedPercent {
		s.until = now + strainMs
	}
	s.holds = now < s.until
}

// Holds reports whether the node was strained at the last tick.
func (s *Strain) Holds() bool { return s.holds }
