package client

import (
	"math"
	"time"
)

const (
	// All delays up to shortDelay count alike, and so do all from longDelay on.
	shortDelay, longDelay = 10 * time.Millisecond, time.Second
	delayHalfLife         = time.Second
)

// A delay is the longest that a node has lately kept an order waiting. A mean
// would hide a node that stalls, since it answers quickly in between. The delay
// fades by the clock, so that a node that is given no orders gets another chance.
type delay struct {
	longest time.Duration
	noted   time.Time
}

func (d *delay) note(took time.Duration, now time.Time) {
	if took > d.at(now) {
		*d = delay{min(took, longDelay), now}
	}
}

func (d *delay) at(now time.Time) time.Duration {
	halvings := float64(now.Sub(d.noted)) / float64(delayHalfLife)
	return max(shortDelay, time.Duration(float64(d.longest)*math.Exp2(-halvings)))
}
