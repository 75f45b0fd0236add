package node

import (
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/consensus/flow"
	"kestrelsound.coop/islandline/internal/limit/schedule"
)

// dialTime is about what a phone's handshake and first request take, and so what each waiting dial adds to the next one's wait.
const dialTime = 500 * time.Microsecond

// CountDialsWith tells the node how to count the dials that wait for their handshakes. The count must not wait.
func (n *Node) CountDialsWith(count func() int) { n.countDials.Store(&count) }

// HasMembers reports whether the node has lately served any.
func (n *Node) HasMembers() bool { return n.runner.Demand() != flow.Idle }

// processor tells consensus how members fare, so that the background makes way as soon as they queue.
func (n *Node) processor() consensus.Processor {
	processor := n.config.Processor
	var turns memberTurns
	processor.Members = func() (served bool, wait time.Duration) {
		served, wait = turns.since(n.Cores.Totals)
		if count := n.countDials.Load(); count != nil {
			wait = max(wait, time.Duration((*count)())*dialTime)
		}
		return served, wait
	}
	return processor
}

// memberTurns are the totals of the classes that a payment needs, as they were last read.
type memberTurns [schedule.Read]schedule.Totals

// since reports whether there has been a turn since the last call, and the mean wait in the class where that
// is longest. One mean for all would hide a queue of handshakes among the many turns that go ahead of it.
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
