package flow

import (
	"math"
	"slices"
)

const (
	// LeastBulkPerSecond is let through whatever a few followers say, so that they
	// cannot stall a flood. It takes in 30 million imports in about a minute and a half.
	LeastBulkPerSecond = 50
	// TricklePerSecond is let through even if members wait at the leader, or at most nodes.
	// It costs a node about a hundredth of its time, and takes some twenty minutes.
	TricklePerSecond = 4
)

// A BulkPacer is the leader's backpressure on the bulk lane. It sets two limits.
//
// Bulk that is in the log and not yet applied stands in the way of the next urgent
// proposal, so only a small window of it may be. The leader waits for itself and a
// majority. A slower node falls behind, and sends its clients to the others until it
// has caught up: see [Lag].
//
// Bulk also takes every node's processor, which members need before their orders ever
// reach the log. So each node reports the rate that it can spare in its [Load], and
// the leader keeps to the lowest.
type BulkPacer struct {
	cluster    Cluster
	windowSize int
	// window has the indexes of the bulk entries that are still waited for.
	window []uint64
	// due is when the next may enter the log, by the monotonic clock.
	due float64
}

// NewBulkPacer returns a pacer for one term.
func NewBulkPacer(cluster Cluster, windowSize int) BulkPacer {
	return BulkPacer{cluster: cluster, windowSize: windowSize}
}

// Admit returns how many of the queued bulk proposals may enter the log now.
// If only the rate holds them all back, waitMs says when to ask again.
func (p *BulkPacer) Admit(queued int, now int64) (admitted int, waitMs int64) {
	if len(p.window) > 0 {
		p.window = dropUpTo(p.window, min(p.cluster.Self().Applied, p.appliedByMajority()))
	}
	room := min(p.windowSize-len(p.window), queued)
	if room == 0 {
		return 0, 0
	}
	gap := p.gapMs()
	if gap == 0 {
		return room, 0
	}
	// One entry may make up for a late start. More would come as a burst.
	p.due = max(p.due, float64(now)-gap)
	if float64(now) < p.due {
		return 0, int64(math.Ceil(p.due)) - now
	}
	return min(room, 1+int((float64(now)-p.due)/gap)), 0
}

// Appended notes that so many entries, up to the index last, are bulk.
func (p *BulkPacer) Appended(entries int, last uint64) {
	for index := last - uint64(entries) + 1; index <= last; index++ {
		p.window = append(p.window, index)
		p.due += p.gapMs()
	}
}

// gapMs returns the time from one bulk entry to the next that suits the most
// pressed node, or zero if no node sets a limit.
func (p *BulkPacer) gapMs() float64 {
	rates := make([]uint64, 0, 8)
	for i := range p.cluster.Nodes() {
		if n := p.cluster.Node(i); n.Active {
			rates = append(rates, n.Load.spare())
		}
	}
	slices.Sort(rates)
	if len(rates) == 0 || rates[0] == unlimited {
		return 0
	}
	least := min(LeastBulkPerSecond, rates[len(rates)/2], p.cluster.Self().Load.spare())
	return 1000 / float64(max(rates[0], least, TricklePerSecond))
}

// appliedByMajority returns how much most voters were last heard to have applied.
func (p *BulkPacer) appliedByMajority() uint64 {
	applied := make([]uint64, 0, 8)
	for i := range p.cluster.Voters() {
		applied = append(applied, p.cluster.Voter(i).Applied)
	}
	slices.Sort(applied)
	return applied[(len(applied)-1)/2]
}
