package load

import (
	"cmp"
	"context"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/order"
)

const (
	// briefPatience bounds a read, and the one attempt at a node that may be down.
	briefPatience = 5 * time.Second
	// Every waiting call costs the drill some work, and on a starved machine that
	// can feed on itself. So only this many may wait in the Go client, and a
	// payment beyond that is recorded as never answered.
	maxInFlight = 20_000
)

func (r *Run) dispatch(ctx context.Context, m *move) {
	if record.Now().Sub(r.Start.Add(m.at)) > record.MaxLateness {
		m.pace = record.Late
	}
	switch {
	case m.act == pay && r.spec.onPhones():
		r.ring(m)
	case r.spec.Batch > 1 && m.act <= retry:
		if r.batch = append(r.batch, m); len(r.batch) == r.spec.Batch {
			r.flush(ctx)
		}
	case r.queue != nil && m.act <= forge:
		select {
		case r.queue <- m:
		default:
			r.drop(m)
		}
	default:
		r.launch(ctx, m)
	}
}

// launch makes a move through the Go client. A drill that carries the nodes'
// wires sends nothing late, since it is delaying their heartbeats as much.
func (r *Run) launch(ctx context.Context, m *move) {
	if r.inFlight.Load() >= maxInFlight || r.turns != nil && m.pace == record.Late {
		r.drop(m)
		return
	}
	r.inFlight.Add(1)
	r.calls.Go(func() {
		defer r.inFlight.Add(-1)
		if r.turns != nil {
			r.turns <- struct{}{}
			defer func() { <-r.turns }()
		}
		r.play(ctx, m)
	})
}

// drop records a payment or a read that the drill gave up without sending.
func (r *Run) drop(m *move) {
	switch m.act {
	case lookUp, readPayer, readPayee, readPage:
		r.noteRead(m, record.Now(), false)
	case pay, retry:
		unsent := r.orderOf(m)
		unsent.Sent, unsent.Done, unsent.Answer, unsent.Pace = unsent.Due, record.Now(), record.Busy, record.Unsent
		r.crowd.recorder.AddOrder(unsent)
		r.dropped.Add(1)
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
		ctx, cancel := r.patient(ctx, false)
		defer cancel()
		orders, signed := make([]*record.Order, len(moves)), make([]*order.Signed, len(moves))
		for i, m := range moves {
			orders[i], signed[i] = new(r.orderOf(m)), r.crowd.signed(m.content, m.signature)
		}
		r.crowd.sendBatch(ctx, orders, signed, record.Call{Due: r.Start.Add(moves[len(moves)-1].at)})
	})
}

func (r *Run) patience() time.Duration { return cmp.Or(r.spec.Patience, time.Minute) }

func (r *Run) patient(ctx context.Context, brief bool) (context.Context, context.CancelFunc) {
	patience := r.patience()
	if brief {
		patience = min(patience, briefPatience)
	}
	return context.WithTimeout(ctx, patience)
}

func (r *Run) orderOf(m *move) record.Order {
	return record.Order{
		Content: m.content, Call: record.Call{Due: r.Start.Add(m.at)}, Pace: m.pace,
		Timed: !r.spec.Untimed && m.act != forge, Retry: m.act == retry || r.spec.Again,
	}
}

// play makes one move.
func (r *Run) play(parent context.Context, m *move) {
	if m.act == trick {
		r.playTrick(parent, m.content)
		return
	}
	ctx, cancel := r.patient(parent, m.via != record.AnyNode || m.act > retry)
	defer cancel()
	c := r.crowd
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
		c.send(ctx, r.orderOf(m), m.signature)
	default:
		sent := record.Now()
		r.noteRead(m, sent, r.read(ctx, m))
	}
}

// read makes a move that is a read, and reports whether it was answered.
func (r *Run) read(ctx context.Context, m *move) bool {
	c := r.crowd
	call := record.Call{Due: r.Start.Add(m.at), Via: m.via}
	var err error
	switch m.act {
	case lookUp:
		lookup := record.Content{Kind: record.Lookup, Payer: m.content.Payer, ID: m.content.ID}
		reply := c.Submit(ctx, record.Order{Content: lookup, Call: call}).Reply
		return reply.Answer.Decided() || reply.Code == record.NotFound
	case readPage:
		_, err = c.ReadPage(ctx, record.Page{Account: m.reader(), Call: call, NewestFirst: true, Limit: 10})
	default:
		_, err = c.readAccount(ctx, record.AccountRead{Account: m.reader(), Call: call})
	}
	return err == nil
}

// reader returns the account that a read is about. It is never in another region,
// which this machine may be unable to reach.
func (m *move) reader() record.Account {
	if m.act == lookUp || m.act == readPayer || m.content.Crosses() {
		return m.content.Payer
	}
	return m.content.Payee
}

// noteRead passes over a single attempt at one node, which may well be down.
func (r *Run) noteRead(m *move, sent record.Time, answered bool) {
	if m.via == record.AnyNode {
		call := record.Call{Due: r.Start.Add(m.at), Sent: sent, Done: record.Now()}
		r.crowd.recorder.AddRead(record.Read{Call: call, Account: m.reader(), Answered: answered, Timed: !r.spec.Untimed})
	}
}
