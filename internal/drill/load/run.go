package load

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kestrelsound.coop/islandline/internal/drill/record"
	"kestrelsound.coop/islandline/order"
)

const (
	stretchPayments = 256
	// signAhead is how much of a schedule is signed before its clock starts.
	// Signing the rest competes with sending it.
	signAhead = time.Minute
	// pinnedPatience bounds the one attempt at a node that may well be down.
	pinnedPatience = 2 * time.Second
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
	batch     []*move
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
	r.Start = record.Now()
	r.calls.Go(func() {
		for promise := range r.stretches {
			moves := <-promise
			for i := range moves {
				if !r.waitUntil(r.Start.Add(moves[i].at)) {
					return
				}
				r.dispatch(ctx, &moves[i])
			}
		}
		r.flush(ctx)
	})
	return r
}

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

// waitUntil sleeps in the kernel. Go's own timers round a short sleep up to a
// millisecond, which would be a large part of every latency.
func (r *Run) waitUntil(due record.Time) bool {
	for r.stopped.Err() == nil {
		left := due.Sub(record.Now())
		if left <= 0 {
			return true
		}
		nap := unix.NsecToTimespec(int64(min(left, 10*time.Millisecond)))
		_ = unix.Nanosleep(&nap, nil) // A signal only ends the nap early.
	}
	return false
}

func (r *Run) dispatch(ctx context.Context, m *move) {
	if r.spec.Batch <= 1 || m.act > retry {
		r.calls.Go(func() { r.play(ctx, m) })
	} else if r.batch = append(r.batch, m); len(r.batch) == r.spec.Batch {
		r.flush(ctx)
	}
}

// flush sends a batch, which is due when its last order is.
func (r *Run) flush(ctx context.Context) {
	moves := r.batch
	if len(moves) == 0 {
		return
	}
	r.batch = make([]*move, 0, r.spec.Batch)
	r.calls.Go(func() {
		ctx, cancel := r.patient(ctx, record.AnyNode)
		defer cancel()
		orders, signed := make([]*record.Order, len(moves)), make([]*order.Signed, len(moves))
		for i, m := range moves {
			orders[i], signed[i] = new(r.orderOf(m)), r.crowd.signed(m.content, m.signature)
		}
		r.crowd.sendBatch(ctx, orders, signed, r.Start.Add(moves[len(moves)-1].at))
	})
}

func (r *Run) patient(ctx context.Context, via record.Node) (context.Context, context.CancelFunc) {
	if via != record.AnyNode {
		return context.WithTimeout(ctx, pinnedPatience)
	}
	return context.WithTimeout(ctx, cmp.Or(r.spec.Patience, time.Minute))
}

func (r *Run) orderOf(m *move) record.Order {
	return record.Order{Content: m.content, Call: record.Call{Due: r.Start.Add(m.at)}, Timed: !r.spec.Untimed, Retry: m.act == retry || r.spec.Again}
}

// play makes one move. A read that goes unanswered shows nothing, and is dropped.
func (r *Run) play(parent context.Context, m *move) {
	if m.act == trick {
		r.playTrick(parent, m.content)
		return
	}
	ctx, cancel := r.patient(parent, m.via)
	defer cancel()
	c, call := r.crowd, record.Call{Due: r.Start.Add(m.at), Via: m.via}
	payee := m.content.Payee
	if m.content.Crosses() {
		payee = m.content.Payer // This machine may be unable to reach the other region.
	}
	switch m.act {
	case pay, retry:
		o := r.orderOf(m)
		if m.via == record.AnyNode {
			c.send(ctx, o, m.signature)
			return
		}
		// A payment that one node calls busy is dropped, to see that it left no trace.
		if o.Via, o.Timed = m.via, false; c.send(ctx, o, m.signature).Answer == record.Unknown {
			again := *m
			again.via = record.AnyNode
			r.play(parent, &again)
		}
	case forge:
		c.send(ctx, record.Order{Content: m.content, Call: call}, m.signature)
	case lookUp:
		c.Submit(ctx, record.Order{Content: record.Content{Kind: record.Lookup, Payer: m.content.Payer, ID: m.content.ID}, Call: call})
	case readPayer:
		_, _ = c.readAccount(ctx, record.AccountRead{Account: m.content.Payer, Call: call})
	case readPayee:
		_, _ = c.readAccount(ctx, record.AccountRead{Account: payee, Call: call})
	case readPage:
		_, _ = c.ReadPage(ctx, record.Page{Account: payee, Call: call, NewestFirst: true, Limit: 10})
	}
}
