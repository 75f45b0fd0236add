package schedule

import (
	"container/heap"
	"slices"
	"time"
)

// A flow is a class, a group in a class, or a sender in a group. The last two exist while
// they have jobs that wait or hold a turn. This is start-time fair queueing, on each level.
//
// Virtual times only grow, and may wrap around, so only their differences are compared.
type flow struct {
	parent   *flow
	name     any
	children map[any]*flow
	spare    *flow  // the child forgotten last, since most senders come once and alone
	line     line   // the children that have jobs waiting
	place    int    // in its parent's line
	jobs     []*Job // of a sender, oldest first

	waiting, holding int
	// used is the virtual time that it has reached. The child that has used least goes next.
	used time.Duration
	// arrival settles ties: it numbers the job with which it last began to wait.
	arrival uint64
	// clock is the virtual time at which a child begins to wait, so that none can save
	// up turns by being idle.
	clock time.Duration
}

func (f *flow) child(name any) *flow {
	child := f.children[name]
	if child == nil {
		if f.children == nil {
			f.children = map[any]*flow{}
		}
		child, f.spare = f.spare, nil
		if child == nil {
			child = &flow{parent: f}
		}
		child.name = name
		child.used = f.clock
		f.children[name] = child
	}
	return child
}

// first returns the job that goes next in a class.
func (f *flow) first() *Job { return f.line[0].line[0].jobs[0] }

// overtake puts a flow that waits at the head of its line.
func (f *flow) overtake() {
	f.used = f.parent.line[0].used - 1
	heap.Fix(&f.parent.line, f.place)
}

// The rest are for a sender's flow, and keep those above it in step.

func (f *flow) add(job *Job, arrival uint64) {
	f.jobs = append(f.jobs, job)
	for at := f; at.parent != nil && at.waiting == 0; at = at.parent {
		at.used = later(at.used, at.parent.clock)
		at.arrival = arrival
		heap.Push(&at.parent.line, at)
	}
	f.count(+1, 0)
}

func (f *flow) remove(job *Job) {
	i := slices.Index(f.jobs, job)
	f.jobs = slices.Delete(f.jobs, i, i+1)
	f.count(-1, 0)
}

func (f *flow) begin(oldest *Job) {
	f.jobs[0] = nil
	f.jobs = f.jobs[1:]
	for at := f; at.parent != nil; at = at.parent {
		at.parent.clock = later(at.parent.clock, at.used)
		at.used += oldest.charged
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

// count changes the numbers of jobs, puts the lines in order again, and forgets flows
// that have no jobs.
func (f *flow) count(waiting, holding int) {
	for ; f != nil; f = f.parent {
		f.waiting += waiting
		f.holding += holding
		if f.parent == nil {
			return
		}
		if f.waiting > 0 {
			heap.Fix(&f.parent.line, f.place)
		} else if waiting < 0 {
			heap.Remove(&f.parent.line, f.place)
		}
		if f.waiting+f.holding == 0 {
			delete(f.parent.children, f.name)
			f.parent.spare = f
		}
	}
}

func later(a, b time.Duration) time.Duration { return a + max(b-a, 0) }

// A line is a heap for container/heap, with the flow that has used least at its top.
type line []*flow

func (l line) Len() int { return len(l) }

func (l line) Less(i, j int) bool {
	if l[i].used == l[j].used {
		return l[i].arrival < l[j].arrival
	}
	return l[i].used-l[j].used < 0
}

func (l line) Swap(i, j int) {
	l[i], l[j] = l[j], l[i]
	l[i].place = i
	l[j].place = j
}

func (l *line) Push(item any) {
	f := item.(*flow)
	f.place = len(*l)
	*l = append(*l, f)
}

func (l *line) Pop() any {
	last := len(*l) - 1
	f := (*l)[last]
	(*l)[last] = nil
	*l = (*l)[:last]
	return f
}
