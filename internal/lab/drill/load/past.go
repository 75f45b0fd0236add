package load

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
	"kestrelsound.coop/islandline/order"
)

// keptReceipts are those of a past's oldest payments, which are asked for again.
const keptReceipts = 100_000

// A Past is payments that are too many to record. It sums what their receipts say of each
// account, and the checker holds the accounts to that, so one that is lost or doubled shows.
type Past struct {
	crowd *Crowd
	spec  Spec

	mu     sync.Mutex
	sums   []record.Past // by place
	oldest []record.Reply
	err    error
}

// NewPast begins one, of a spec's local payments.
func (c *Crowd) NewPast(spec Spec) *Past {
	return &Past{crowd: c, spec: spec, sums: make([]record.Past, 1+c.Members(spec.Region))}
}

// Sums returns what the payments did, by place.
func (p *Past) Sums() []record.Past { return p.sums }

// Fill is Crowd.Fill, but every payment must be decided, and none is recorded.
func (p *Past) Fill(ctx context.Context, first, end int) error {
	p.oldest = append(p.oldest, make([]record.Reply, max(0, min(end, keptReceipts)-len(p.oldest)))...)
	p.crowd.inBatches(ctx, p.spec, first, end, func(first int, orders []*record.Order, signed []*order.Signed) {
		err := p.decide(ctx, orders, signed)
		p.mu.Lock()
		defer p.mu.Unlock()
		if err != nil {
			p.err = err
			return
		}
		for i, o := range orders {
			p.add(first+i, o)
		}
	})
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return p.err
}

// decide sends orders until each has a receipt.
func (p *Past) decide(ctx context.Context, orders []*record.Order, signed []*order.Signed) error {
	const tries = 20
	orders, signed = slices.Clone(orders), slices.Clone(signed)
	for range tries {
		undecided := 0
		for i, result := range p.crowd.regions[p.spec.Region].client.Load().SubmitBatch(ctx, signed) {
			orders[i].Reply = p.crowd.replyOf(result.Receipt, result.Err)
			if !orders[i].Answer.Decided() {
				orders[undecided] = orders[i]
				signed[undecided] = signed[i]
				undecided++
			}
		}
		orders, signed = orders[:undecided], signed[:undecided]
		if undecided == 0 {
			return nil
		}
		if !sleep(ctx, time.Second) {
			break
		}
	}
	return fmt.Errorf("a payment of the past has no receipt: %v", orders[0])
}

func (p *Past) add(n int, o *record.Order) {
	if n < len(p.oldest) {
		p.oldest[n] = o.Reply
	}
	if o.Answer == record.Applied {
		p.post(o.Payer, -o.Amount)
		p.post(o.Payee, o.Amount)
	}
}

func (p *Past) post(to record.Account, amount charter.Amount) {
	sum := &p.sums[p.crowd.placeOf(to)]
	sum.Lines++
	sum.Change += amount
}

// RetryOldest sends the oldest payments again, at so many a second until ctx ends, and
// returns how many were answered. Any answer but the first receipt is an incident.
func (p *Past) RetryOldest(ctx context.Context, rate float64) (answered int) {
	c, d := p.crowd, p.crowd.newDealer(p.spec)
	for n := 0; sleep(ctx, time.Duration(float64(time.Second)/rate)); n = (n + 1) % len(p.oldest) {
		content, want := d.payment(n), p.oldest[n]
		want.Replayed = true
		got := c.replyOf(c.regions[p.spec.Region].client.Load().Submit(ctx, c.signed(content, c.sign(content))))
		if got == want {
			answered++
		} else if got.Answer != record.Unknown && got.Answer != record.Busy {
			c.recorder.AddIncident(fmt.Sprintf("%v was answered %v, and long afterwards %v", content, p.oldest[n], got))
		}
	}
	return answered
}
