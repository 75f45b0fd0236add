package ingress

import (
	"context"
	"math"
	"sync"
	"time"

	"kestrelsound.coop/islandline/internal/limit/schedule"
)

// queueTimeout is how long an order may wait to have its signature checked. After that
// its sender has tried another node, and "busy" is both true and cheaper.
const queueTimeout = 4 * time.Second

// company is enough orders to check together: more would save little, and make them late for their round.
const enoughOrders = 24

// An orderQueue holds light requests until their signatures are checked. Payers take turns.
type orderQueue struct {
	// filled has a token whenever there may be something to take.
	filled chan struct{}
	began  time.Time
	// batchDelay says how long a request may lie here, so that those of one round share a check and a message.
	batchDelay func() time.Duration

	mu         sync.Mutex
	scheduler  *schedule.Scheduler
	gathered   int         // orders put since one was last taken
	batchTimer *time.Timer // ends the gathering
}

func newOrderQueue(batchDelay func() time.Duration) *orderQueue {
	q := &orderQueue{filled: make(chan struct{}, 1), began: time.Now(), scheduler: schedule.New(math.MaxInt)}
	q.batchDelay = batchDelay
	q.batchTimer = time.AfterFunc(math.MaxInt64, q.wake)
	return q
}

// put never waits: admission has bounded what can be here. A lone order stands in its payer's
// line, so that phones behind one router do not share one. After repeated bad signatures, that
// payer's orders are verified before they are queued.
func (q *orderQueue) put(ctx context.Context, requests ...*request) {
	if len(requests) == 0 {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	first, now := q.gathered == 0, time.Since(q.began)
	for _, r := range requests {
		sender := schedule.Sender{Group: r.payerOf(0)}
		if len(r.orders) > 1 {
			sender = claimant(ctx, r.payerOf(0))
		}
		r.job = schedule.Job{Class: schedule.Payment, Sender: sender, Size: r.work, Patience: queueTimeout, Owner: r}
		q.scheduler.Add(&r.job, now)
		q.gathered += len(r.orders)
	}
	switch wait := q.batchDelay(); {
	case wait == 0 || q.gathered >= enoughOrders:
		q.wake()
	case first:
		q.batchTimer.Reset(wait)
	}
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
	q.gathered = 0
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
