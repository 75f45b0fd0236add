package node

import (
	"context"
	"math"
	"sync"
	"time"

	"kestrelsound.coop/islandline/internal/schedule"
)

// orderPatience is how long an order may wait to have its signature checked. After that
// its sender has tried another node, and "busy" is both true and cheaper.
const orderPatience = 4 * time.Second

// An orderQueue holds light requests until their signatures are checked. Payers take turns.
type orderQueue struct {
	// filled has a token whenever there may be something to take.
	filled chan struct{}
	began  time.Time

	mu        sync.Mutex
	scheduler *schedule.Scheduler
}

func newOrderQueue() *orderQueue {
	return &orderQueue{filled: make(chan struct{}, 1), began: time.Now(), scheduler: schedule.New(math.MaxInt)}
}

// put never waits: admission has bounded what can be here. A lone order stands in its payer's
// line, so that phones behind one router do not share one. Forgeries there soon begin a siege.
func (q *orderQueue) put(ctx context.Context, r *request) {
	sender := schedule.Sender{Group: r.payerOf(0)}
	if len(r.orders) > 1 {
		sender = claimant(ctx, r.payerOf(0))
	}
	r.job = schedule.Job{Class: schedule.Payment, Sender: sender, Size: r.work, Patience: orderPatience, Owner: r}
	q.mu.Lock()
	q.scheduler.Add(&r.job, time.Since(q.began))
	q.mu.Unlock()
	q.wake()
}

func (q *orderQueue) wake() {
	select {
	case q.filled <- struct{}{}:
	default:
	}
}

// take returns nil if the queue is empty.
func (q *orderQueue) take() (r *request, shed bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Since(q.began)
	job, shed := q.scheduler.Next(now)
	if job == nil {
		return nil, false
	}
	if !shed {
		q.scheduler.Done(job, now)
	}
	return job.Owner.(*request), shed
}
