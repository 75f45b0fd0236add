package flow

import "slices"

// A follower is far behind after maxLagTicks, or sooner if it has so much to apply that there
// is no need to wait and see.
const (
	maxLagTicks = 10
	// MaxLagEntries may be left to apply.
	MaxLagEntries = 2000
	// MaxMissedEntries may have yet to arrive. They are fewer because of the CatchUpLimit.
	MaxMissedEntries = 32
	// MaxLagBulk is more bulk entries than the leader's window holds, so beyond it a majority is ahead.
	MaxLagBulk = 8
)

// Lag times how long a follower takes to apply what the leader had applied. A follower answers only
// what it has itself applied, so one that is far behind sheds its load, and its clients go elsewhere.
//
// In its methods, gap is how many more entries the leader has applied than the follower.
type Lag struct {
	target uint64
	since  int64
	late   bool
	bulk   []uint64 // the indexes of the bulk entries that have come, until they are applied
}

// FarBehind is given the follower's applied index, and the last in its log.
func (l *Lag) FarBehind(applied, last, gap uint64) bool {
	backlogged := applied+gap > last+MaxMissedEntries
	return gap > MaxLagEntries || gap > 0 && (backlogged || l.late || len(l.bulk) > MaxLagBulk)
}

// Late reports whether the follower last took more than maxLagTicks to catch up.
func (l *Lag) Late() bool { return l.late }

// Truncate notes that the log is being replaced from an index on.
func (l *Lag) Truncate(from uint64) {
	kept, _ := slices.BinarySearch(l.bulk, from)
	l.bulk = l.bulk[:kept]
}

// AppendedBulk notes a bulk entry.
func (l *Lag) AppendedBulk(index uint64) { l.bulk = append(l.bulk, index) }

// Applied notes that the log has been applied up to an index.
func (l *Lag) Applied(upTo uint64) { l.bulk = dropUpTo(l.bulk, upTo) }

// Tick is due at every tick.
func (l *Lag) Tick(tick int64, applied, gap uint64, slowdown Slowdown) {
	late := tick-l.since > slowdown.Stretch(maxLagTicks)
	if applied >= l.target {
		l.target, l.since, l.late = applied+gap, tick, late
	} else if late {
		l.late = true
	}
}
