package courier

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// A fairQueue shares a link among sources by start-time fair queueing: whoever has
// been served least goes next, and nobody saves up turns by being idle.
type fairQueue struct {
	now    int // the start of the last turn
	served map[charter.RegionID]int
}

func (q *fairQueue) start(source charter.RegionID) int { return max(q.served[source], q.now) }

// inOrder sorts the sources by whose turn comes first.
func (q *fairQueue) inOrder(sources []charter.RegionID) []charter.RegionID {
	slices.SortStableFunc(sources, func(a, b charter.RegionID) int { return cmp.Compare(q.start(a), q.start(b)) })
	return sources
}

func (q *fairQueue) charge(source charter.RegionID, cost int) {
	if q.served == nil {
		q.served = make(map[charter.RegionID]int)
	}
	q.now = q.start(source)
	q.served[source] = q.now + cost
}
