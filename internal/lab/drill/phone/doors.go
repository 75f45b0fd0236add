package phone

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/client"
)

// A doorQueue is what a page has learned of its region's doors, as in lib/doors.js.
// Of earlier pages it remembers only the waits, so it begins at the front door.
type doorQueue struct {
	// all is the front door, and then each node's.
	all []door

	mu sync.Mutex // guards the rest
	// queue has the most promising first.
	queue []*door
	// favourite is the door that last answered, and since is when it became so.
	favourite  *door
	since      time.Time
	frontKnown bool
	// waits are the latest on new connections, and opened the doors that have answered this page.
	waits       []time.Duration
	opened      []*door
	latestWait  time.Duration
	busyAnswers int
}

func newDoorQueue(all []door, waits []time.Duration) *doorQueue {
	q := &doorQueue{all: all, queue: []*door{&all[0]}}
	for _, visit := range rand.Perm(len(waits)) {
		q.waits = append(q.waits, waits[visit])
	}
	for _, node := range rand.Perm(len(all) - 1) {
		q.queue = append(q.queue, &all[1+node])
	}
	return q
}

func (q *doorQueue) front() *door { return &q.all[0] }

func (q *doorQueue) inOrder() []*door {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.favourite != nil && time.Since(q.since) > longestStay {
		q.favourite = nil
		q.move(q.front(), 0)
	}
	return slices.Clone(q.queue)
}

func (q *doorQueue) isAnonymous(d *door) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return d == q.front() && !q.frontKnown
}

func (q *doorQueue) medianWait() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waits) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(q.waits))[len(q.waits)/2]
}

func (q *doorQueue) usualWait() time.Duration {
	median := q.medianWait()
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waits) == 0 {
		return q.latestWait
	}
	return max(median, q.waits[len(q.waits)-1], q.latestWait)
}

func (q *doorQueue) identify(d *door, node int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if d != q.front() {
		return
	}
	q.frontKnown = true
	if twin := &q.all[1+node]; twin != q.queue[0] {
		q.move(twin, len(q.queue)-1)
	}
}

func (q *doorQueue) answered(d *door, wait time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.move(d, 0)
	q.latestWait = wait
	q.busyAnswers = 0
	if d != q.favourite {
		q.favourite = d
		q.since = time.Now()
	}
	if !slices.Contains(q.opened, d) {
		q.opened = append(q.opened, d)
		q.waits = append(q.waits[max(0, len(q.waits)+1-waitsKept):], wait)
	}
}

func (q *doorQueue) wasBusy(d *door) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.busyAnswers++
	if q.busyAnswers > busyAnswersBorne {
		q.busyAnswers = 0
		q.move(d, len(q.queue)-1)
	}
}

func (q *doorQueue) demote(d *door) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.move(d, len(q.queue)-1)
}

func (q *doorQueue) backToFront() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.move(q.front(), 0)
}

// moveOn leaves the door in favour for the next.
func (q *doorQueue) moveOn() { q.demote(q.inOrder()[0]) }

func (q *doorQueue) move(d *door, to int) {
	from := slices.Index(q.queue, d)
	q.queue = slices.Insert(slices.Delete(q.queue, from, from+1), to, d)
}

// A backoff is that of lib/backoff.js. Its zero value is at the first pause.
type backoff struct{ usual time.Duration }

func (b *backoff) pause() time.Duration {
	usual := max(b.usual, firstPause)
	return usual/2 + rand.N(usual)
}

func (b *backoff) isShort() bool { return b.usual <= firstPause*5/2 }

func (b *backoff) grow() {
	b.usual = min(max(b.usual, firstPause)*5/2, longestPause)
}

// after returns the pause after a failure, which is no shorter than the node has asked for.
func (b *backoff) after(err error) time.Duration {
	pause := b.pause()
	if problem, ok := errors.AsType[*client.Problem](err); ok {
		pause += time.Duration(problem.RetryAfter) * time.Second
	}
	b.grow()
	return pause
}
