package node

import (
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/limit/schedule"
)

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
	var waits memberWaits
	processor.Wait = func() time.Duration { return waits.longestMean(n.Cores.Totals) }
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
