package node

import (
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/limit/schedule"
)

// coveringWeight is how many times over a wait counts while nodes are absent. A phone may
// then have spent 210 of its 300 ms on those, and hedges again if it is not answered in 55.
const coveringWeight = 8

// congestedAfter is four of the poller's beats, each of which brings a few dials at once.
const congestedAfter = 12 * time.Millisecond

// processor tells consensus how much of the node's time goes on all that comes before
// batches and imports. Waiting for a core counts too, so they make way as soon as a queue forms.
func (n *Node) processor() consensus.Processor {
	processor := n.config.Processor
	processor.Serving = func() (serving time.Duration) {
		for class := range schedule.Batch {
			totals := n.Cores.Totals(class)
			serving += totals.Spent + totals.Waited
		}
		return serving
	}
	processor.Congested = func() bool { return n.Cores.Dials.Standing() > congestedAfter }
	var waits memberWaits
	processor.Wait = func() time.Duration {
		wait := waits.longestMean(n.Cores.Totals)
		if n.attendance.isCovering() {
			return wait * coveringWeight
		}
		return wait
	}
	return processor
}

// memberWaits are the totals of the classes that a payment needs, as they were last read.
type memberWaits [schedule.Read]schedule.Totals

// longestMean returns the mean wait since the last call, in the class where that is longest. One
// mean for all would hide a queue of handshakes among the many turns that go ahead of it.
func (w *memberWaits) longestMean(totalsOf func(schedule.Class) schedule.Totals) (longest time.Duration) {
	for class := range schedule.Read {
		earlier := w[class]
		w[class] = totalsOf(class)
		if turns := w[class].Done - earlier.Done; turns > 0 {
			longest = max(longest, (w[class].Waited-earlier.Waited)/time.Duration(turns))
		}
	}
	return longest
}
