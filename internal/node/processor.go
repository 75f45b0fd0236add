package node

import (
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/consensus/flow"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/sys/timing"
)

// HasMembers reports whether the node has lately served any.
func (n *Node) HasMembers() bool { return n.runner.Demand() != flow.Idle }

// Timing returns what measures where the node's time goes.
func (n *Node) Timing() *timing.Meter { return n.timing }

// processor tells consensus how members fare, so that the background makes way as soon as they queue.
func (n *Node) processor() consensus.Processor {
	processor := n.config.Processor
	var turns memberTurns
	processor.Members = func() (served bool, wait time.Duration) { return turns.since(n.Cores.Totals) }
	return processor
}

// memberTurns are the totals of the classes that a payment needs, as they were last read.
type memberTurns [schedule.Read]schedule.Totals

// since reports whether there has been a turn since the last call, and the mean wait in the class where that
// is longest. One mean for all would hide a queue of handshakes among the many turns that go ahead of it.
// A handshake's wait includes its dial's wait at the door.
func (m *memberTurns) since(totalsOf func(schedule.Class) schedule.Totals) (served bool, longest time.Duration) {
	for class := range schedule.Read {
		earlier := m[class]
		m[class] = totalsOf(class)
		if turns := m[class].Done - earlier.Done; turns > 0 {
			served, longest = true, max(longest, (m[class].Waited-earlier.Waited)/time.Duration(turns))
		}
	}
	return served, longest
}
