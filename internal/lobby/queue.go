package lobby

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// ErrFull means that a queue had no place for a request, or gave its place to a
// sender with fewer waiting.
var ErrFull = errors.New("the queue is full")

// longestCharge is the most that one turn counts for. Time is read from the wall clock,
// and whoever held a turn while the process was stalled must not pay for the stall.
const longestCharge = 10 * time.Millisecond

// A Sender is whoever a request is charged to. Time is shared among groups, and then
// among a group's members, so a group gains nothing by inventing members. Both must be
// comparable, and may be nil.
type Sender struct{ Group, Member any }

// A Queue is a weighted semaphore with fair queueing. Senders who wait get equal time
// in it, and not equal turns, so a light user goes next however many dear requests
// came first.
type Queue struct {
	mu          sync.Mutex
	free        int
	mostWaiting int
	all         flow
	arrivals    uint64
	// usual is a running mean of a turn's length. It is charged when a turn begins and
	// corrected when it ends, or one sender would get every turn until its first ended.
	usual time.Duration
}

// A request waits in its sender's flow.
type request struct {
	flow     *flow
	weight   int
	answered chan struct{}
	began    time.Time     // zero unless it got its turn
	charged  time.Duration // in advance
}

// NewQueue returns a queue that lets so much weight in at once, and so many requests wait.
func NewQueue(capacity, mostWaiting int) *Queue {
	return &Queue{free: capacity, mostWaiting: mostWaiting}
}

// Acquire waits for the sender's turn, which lasts until release is called. The weight
// must not exceed the capacity. The error is ErrFull or the context's.
func (q *Queue) Acquire(ctx context.Context, sender Sender, weight int) (release func(), err error) {
	r := q.join(sender, weight)
	select {
	case <-r.answered:
	case <-ctx.Done():
		if q.withdraw(r) {
			return nil, ctx.Err()
		}
	}
	if r.began.IsZero() {
		return nil, ErrFull
	}
	return func() { q.release(r) }, nil
}

func (q *Queue) join(sender Sender, weight int) *request {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.arrivals++
	own := q.all.child(sender.Group).child(sender.Member)
	r := &request{flow: own, weight: weight, answered: make(chan struct{})}
	own.requests = append(own.requests, r)
	own.arrive(q.arrivals)
	q.dispatch()
	if q.all.waiting > q.mostWaiting {
		longest := q.all.longest().longest()
		q.remove(longest.requests[len(longest.requests)-1])
	}
	return r
}

// withdraw reports false if the request has been answered meanwhile.
func (q *Queue) withdraw(r *request) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !slices.Contains(r.flow.requests, r) {
		return false
	}
	q.remove(r)
	q.dispatch() // It may have been too heavy for the room that others can use.
	return true
}

func (q *Queue) remove(r *request) {
	r.flow.requests = slices.DeleteFunc(r.flow.requests, func(other *request) bool { return other == r })
	r.flow.count(-1, 0)
	close(r.answered)
}

// dispatch begins turns until the next does not fit. Nothing overtakes that one for
// being lighter, or a heavy request could wait for ever.
func (q *Queue) dispatch() {
	for q.all.waiting > 0 {
		next := q.all.next().next()
		r := next.requests[0]
		if r.weight > q.free {
			return
		}
		q.free -= r.weight
		r.began = time.Now()
		r.charged = costOf(r.weight, q.usual)
		next.requests = slices.Delete(next.requests, 0, 1)
		next.begin(r.charged)
		close(r.answered)
	}
}

func (q *Queue) release(r *request) {
	q.mu.Lock()
	defer q.mu.Unlock()
	took := min(time.Since(r.began), longestCharge)
	q.usual += (took - q.usual) / 8
	q.free += r.weight
	r.flow.end(r.charged, costOf(r.weight, took))
	q.dispatch()
}

// costOf is never zero, so that turns go round even if the clock cannot time them.
func costOf(weight int, took time.Duration) time.Duration {
	return time.Duration(weight) * max(took, time.Microsecond)
}
