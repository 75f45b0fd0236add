package ingress

import (
	"context"
	"slices"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/order"
)

// A member's payment waits for every order that is ahead of it in the log, and those who
// send batches can put thousands there. So heavy requests go in only as room comes free in a
// window of one full load, which keeps the log busy when all five nodes have as much in it.
const (
	// requestWork lets one request be checked and synced while another is applied.
	requestWork = fullLoad / 2
	// lightWork is the most that a request can be without counting as heavy.
	lightWork = 64
)

func (o *Orders) isHeavy(orders []*order.Signed) bool {
	work := 0
	for i := 0; i < len(orders) && work <= lightWork; i++ {
		work += o.workOf(orders[i])
	}
	return work > lightWork
}

// lane sends a request that is slow to apply the way of imports. Five full windows of
// those would keep the quickest nodes applying without a pause, and leave the others,
// and the members who pay through them, ever further behind. A node that is behind
// already must say busy at once, and only the urgent lane does.
func (r *request) lane(status func() consensus.Status) consensus.Lane {
	if !r.urgent && r.work > requestWork/2 && status().Ready {
		return consensus.Bulk
	}
	return consensus.Urgent
}

func (o *Orders) proposeHeavy(ctx context.Context, r *request) {
	job := schedule.Job{Class: schedule.Batch, Sender: claimant(ctx, r.payerOf(0))}
	job.MayBorrow = schedule.HasSpareThreads() && !o.signatures.metForgeries()
	o.proposeThrough(ctx, o.window, job, r)
}

// proposeForPurses takes a request that is light but for the purses that must be told of it.
// It may be the one that stops a thief, so it shares no class, window or lane with batches.
func (o *Orders) proposeForPurses(ctx context.Context, r *request) {
	r.urgent = true
	o.proposeThrough(ctx, o.purseWindow, schedule.Job{Class: schedule.Payment, Sender: claimant(ctx, r.payerOf(0))}, r)
}

// proposeThrough waits for a job's turn at a core, and then for room in a window, which is given back with
// the request's answers. If time is up first, or the node stops, the request is answered busy.
func (o *Orders) proposeThrough(ctx context.Context, window *schedule.Turns, job schedule.Job, r *request) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(o.life, cancel)()
	requests := []*request{r}
	verdicts, err := o.verify(ctx, job, requests)
	if genuine := slices.Index(verdicts, nil); genuine >= 0 {
		// A copy of another's order is genuine too, so callers take turns within a payer's.
		sender := schedule.Sender{Group: r.payerOf(genuine), Member: ctx.Value(callerKey{})}
		r.window, err = window.Acquire(ctx, schedule.Job{Class: schedule.Batch, Sender: sender, Size: r.work})
	}
	if err != nil {
		o.shed(r)
		return
	}
	o.proposeGenuine(requests, verdicts)
}
