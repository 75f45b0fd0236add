package lobby

import "time"

// A flow is one sender in a Queue, or a group of them, or all. It exists while it has
// requests that wait or hold a turn. This is start-time fair queueing, on two levels.
//
// Virtual times only grow, and may wrap around, so only their differences are compared.
type flow struct {
	parent   *flow
	name     any
	children map[any]*flow
	requests []*request // of a sender, oldest first

	waiting, holding int
	// used is the virtual time that it has reached. The child that has used least goes next.
	used time.Duration
	// arrival settles ties: it numbers the request with which it last began to wait.
	arrival uint64
	// clock is the virtual time at which a child begins to wait, so that none can save
	// up turns by being idle.
	clock time.Duration
}

func (f *flow) child(name any) *flow {
	if f.children == nil {
		f.children = map[any]*flow{}
	}
	if f.children[name] == nil {
		f.children[name] = &flow{parent: f, name: name, used: f.clock}
	}
	return f.children[name]
}

// count changes the numbers of a sender's requests, and forgets flows that have none.
func (f *flow) count(waiting, holding int) {
	for ; f != nil; f = f.parent {
		f.waiting += waiting
		f.holding += holding
		if f.parent != nil && f.waiting+f.holding == 0 {
			delete(f.parent.children, f.name)
		}
	}
}

func (f *flow) arrive(arrival uint64) {
	for at := f; at.parent != nil && at.waiting == 0; at = at.parent {
		at.used = later(at.used, at.parent.clock)
		at.arrival = arrival
	}
	f.count(+1, 0)
}

func (f *flow) begin(charge time.Duration) {
	for at := f; at.parent != nil; at = at.parent {
		at.parent.clock = later(at.parent.clock, at.used)
		at.used += charge
	}
	f.count(-1, +1)
}

// end moves the clocks on by a fair share of the cost. If they stood still, a stream
// of new senders would keep an old one waiting for ever.
func (f *flow) end(charged, cost time.Duration) {
	for at := f; at.parent != nil; at = at.parent {
		at.used += cost - charged
		at.parent.clock += cost / time.Duration(len(at.parent.children))
	}
	f.count(0, -1)
}

// next returns the waiting child that has used least.
func (f *flow) next() (best *flow) {
	for _, child := range f.children {
		if child.waiting > 0 && (best == nil || child.goesBefore(best)) {
			best = child
		}
	}
	return best
}

func (f *flow) goesBefore(other *flow) bool {
	if f.used == other.used {
		return f.arrival < other.arrival
	}
	return f.used-other.used < 0
}

// longest returns the child with most waiting, and of those the last to come.
func (f *flow) longest() (most *flow) {
	for _, child := range f.children {
		if most == nil || child.waiting > most.waiting || child.waiting == most.waiting && child.arrival > most.arrival {
			most = child
		}
	}
	return most
}

func later(a, b time.Duration) time.Duration { return a + max(b-a, 0) }
