package load

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

const (
	stretchPayments = 256
	// signAhead is how much of a schedule is signed before its clock starts.
	// Signing the rest competes with sending it.
	signAhead = time.Minute
)

// A Run is load being offered. It is open-loop: each call leaves when it is due,
// however many are still unanswered.
type Run struct {
	// Start is when its clock started.
	Start record.Time

	crowd     *Crowd
	spec      Spec
	stretches chan chan []move
	stop      context.CancelFunc
	stopped   context.Context
	calls     sync.WaitGroup
	inFlight  atomic.Int64
	dropped   atomic.Int64
	batch     []*move
	turns     chan struct{} // one for each of the Callers that is busy
	tills     []till
	queue     chan *move // of payments that wait for a till
	workers   []*worker  // that play its phones
	rung      int        // phones so far
}

// Offer signs ahead, starts the clock, and returns.
func (c *Crowd) Offer(ctx context.Context, spec Spec) *Run { return c.Prepare(ctx, spec).Begin(ctx) }

// Prepare returns once a run is signed far enough ahead to Begin.
func (c *Crowd) Prepare(ctx context.Context, spec Spec) *Run {
	total := math.MaxInt
	if spec.For > 0 {
		total = int(math.Round(spec.Rate * spec.For.Seconds()))
	}
	ahead := min(total, int(spec.Rate*signAhead.Seconds()))/stretchPayments + 1
	r := &Run{crowd: c, spec: spec, stretches: make(chan chan []move, ahead)}
	r.stopped, r.stop = context.WithCancel(ctx)
	deal := func(first int) []move { return c.newDealer(spec).stretch(first, min(first+stretchPayments, total)) }

	signed := make([][]move, ahead)
	inParallel(runtime.GOMAXPROCS(0), ahead, func(i int) { signed[i] = deal(min(i*stretchPayments, total)) })
	for _, moves := range signed {
		promise := make(chan []move, 1)
		promise <- moves
		r.stretches <- promise
	}
	go r.signOn(ahead*stretchPayments, total, deal)
	if spec.onPhones() {
		if err := r.openPhones(); err != nil {
			c.recorder.AddIncident(err.Error())
		}
	} else if spec.Tills > 0 && spec.Batch <= 1 {
		r.openTills()
	}
	if spec.Callers > 0 {
		r.turns = make(chan struct{}, spec.Callers)
	}
	return r
}

// signOn signs one more stretch whenever one has been taken.
func (r *Run) signOn(first, total int, deal func(first int) []move) {
	defer close(r.stretches)
	for ; first < total; first += stretchPayments {
		promise := make(chan []move, 1)
		select {
		case r.stretches <- promise:
			go func(first int) { promise <- deal(first) }(first)
		case <-r.stopped.Done():
			return
		}
	}
}

// Begin starts the clock.
func (r *Run) Begin(ctx context.Context) *Run {
	for i := range r.tills {
		r.calls.Go(func() { r.tills[i].serve(ctx) })
	}
	r.Start = record.Now()
	r.calls.Go(func() { r.pace(ctx) })
	return r
}

func (r *Run) pace(ctx context.Context) {
	if r.queue != nil {
		defer close(r.queue)
	}
	if r.spec.onPhones() {
		defer r.closePhones(ctx)
	}
	for promise := range r.stretches {
		moves := <-promise
		for i := range moves {
			if !r.waitUntil(r.leaves(&moves[i])) {
				return
			}
			r.dispatch(ctx, &moves[i])
		}
	}
	r.flush(ctx)
}

// leaves returns when a move is dispatched.
func (r *Run) leaves(m *move) record.Time {
	if m.act == pay && r.spec.onPhones() {
		return r.Start.Add(m.at.Truncate(notice) - notice)
	}
	return r.Start.Add(m.at)
}

// Dropped counts the payments that the drill has given up on for want of room.
func (r *Run) Dropped() int { return int(r.dropped.Load()) }

// Wait returns when the schedule has run out and every call has ended.
func (r *Run) Wait() {
	r.calls.Wait()
	r.stop()
}

// Stop sends nothing more, and waits for the calls in flight.
func (r *Run) Stop() {
	r.stop()
	r.calls.Wait()
}

// StopAll stops runs together. One by one, the last would go on while every other's members finished thinking.
func StopAll(runs []*Run) {
	for _, run := range runs {
		run.stop()
	}
	for _, run := range runs {
		run.Stop()
	}
}

// waitUntil sleeps in the kernel. Go's own timers round a short sleep up to a
// millisecond, which would be a large part of every latency.
func (r *Run) waitUntil(due record.Time) bool {
	for r.stopped.Err() == nil {
		left := due.Sub(record.Now())
		if left <= 0 {
			return true
		}
		r.flushCues()
		nap := unix.NsecToTimespec(int64(min(left, 10*time.Millisecond)))
		_ = unix.Nanosleep(&nap, nil) // A signal only ends the nap early.
	}
	return false
}
