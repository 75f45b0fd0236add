package node

import (
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/schedule"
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
	processor.Waited = func() (waited time.Duration, turns uint64) {
		for class := range schedule.Read {
			totals := n.Cores.Totals(class)
			waited += totals.Waited
			turns += totals.Done
		}
		return waited, turns
	}
	return processor
}
