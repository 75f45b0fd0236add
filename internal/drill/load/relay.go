package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/drill/phone"
	"kestrelsound.coop/islandline/internal/drill/record"
	"kestrelsound.coop/islandline/order"
)

// With Phones.Relayed, a sale's phone has no network. It shows its order as a code, and
// the till sends that on its own connections. So the sale is played in the till's worker.

// relays are the sales that one run has handed to tills.
type relays struct {
	orders  []order.ID
	workers []*worker // that hold the tills
	lastDue record.Time
}

// workerFor returns the worker that is to play an errand, and marks it if it is relayed.
func (r *Run) workerFor(e *errand) *worker {
	if r.workers == nil {
		return nil
	}
	keeper := r.crowd.regions[r.spec.Region].counters.keepers[e.Content.Payee]
	if !r.spec.Phones.Relayed || e.Content.Memo == 0 || keeper == nil {
		r.rung++
		return r.workers[r.rung%len(r.workers)]
	}
	e.Content.Relayed = true
	r.relays.orders = append(r.relays.orders, e.Content.ID)
	r.relays.lastDue = e.Due
	if !slices.Contains(r.relays.workers, keeper) {
		r.relays.workers = append(r.relays.workers, keeper)
	}
	return keeper
}

// awaitRelays returns the run's relayed sales that were paid, once every one has ended.
func (r *Run) awaitRelays(ctx context.Context) (paid []record.Order) {
	if r.relays.orders == nil {
		return nil
	}
	// A report is heavy work for a till's worker, and must not delay the last sales.
	sleep(ctx, r.relays.lastDue.Add(Thinking+time.Second).Sub(record.Now()))
	// A sale, its lookup and its home screen may each take all of a member's patience.
	ctx, cancel := context.WithTimeout(ctx, 4*r.patience()+HomeStay)
	defer cancel()
	open := &r.crowd.regions[r.spec.Region].counters
	open.mu.Lock()
	defer open.mu.Unlock()
	for pending := r.relays.orders; ; {
		open.gather(r.crowd)
		pending = slices.DeleteFunc(pending, func(id order.ID) bool {
			wasPaid, ended := open.relayed[id]
			if wasPaid {
				paid = append(paid, record.Order{Content: record.Content{ID: id}})
			}
			return ended
		})
		if len(pending) == 0 {
			return paid
		}
		if !sleep(ctx, 100*time.Millisecond) {
			r.crowd.recorder.AddIncident("a till never reported a sale that it was to relay")
			return paid
		}
	}
}

// relay is a visit whose order goes by the till. The member who would have stayed on the
// home screen finds a network just afterwards. The others ask once the load is over.
func (s *shift) relay(ctx context.Context, e errand) {
	v := s.newVisit(e)
	own := v.device
	v.device = s.tills[e.Content.Payee]
	v.times.Relayed = true
	v.times.Tapped = e.Due.Add(Thinking)
	time.Sleep(v.times.Tapped.Sub(record.Now()))
	v.order.Lag = record.Now().Sub(v.times.Tapped)
	v.order.NotAfter = charter.TimeOf(time.Now().Add(phone.OrderLife))

	var again sync.WaitGroup
	if e.Habits.Again > 0 {
		content := v.order.Content
		again.Go(func() { v.sendAgain(ctx, content) })
	}
	before := v.device.RoundTrips()
	v.pay(ctx, &v.order)
	v.times.RoundTrips = v.device.RoundTrips() - before
	if v.order.Answer == record.Applied {
		v.times.Receipted = v.order.Done
	}
	v.recordOrder()
	again.Wait()

	v.device = own
	if e.Habits.GoesHome && v.order.Answer.Decided() {
		v.lookUp(ctx)
		v.goHome(ctx)
	}
	s.recorder.AddVisit(v.times)
}

func (v *visit) lookUp(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, v.Patience)
	defer cancel()
	o := record.Order{Content: lookupOf(v.Content), Call: begin(0, record.AnyNode)}
	o.Reply = v.replyOf(v.device.LookUp(ctx, v.Content.ID))
	o.Done = record.Now()
	v.recorder.AddOrder(o)
}

func lookupOf(c record.Content) record.Content {
	return record.Content{Kind: record.Lookup, Payer: c.Payer, ID: c.ID}
}

// lookUpRelayed has the payer of each relayed order read its whole receipt, if they have
// not yet. Only that tells the checker the balance.
func (c *Crowd) lookUpRelayed(ctx context.Context) {
	orders := c.recorder.Record().Orders
	asked := map[record.Content]bool{}
	for i := range orders {
		if o := &orders[i]; o.Kind == record.Lookup && o.Answer.Decided() {
			asked[o.Content] = true
		}
	}
	var lookups []record.Content
	for i := range orders {
		if o := &orders[i]; o.Relayed && o.Answer.Decided() && !asked[lookupOf(o.Content)] {
			asked[lookupOf(o.Content)] = true
			lookups = append(lookups, lookupOf(o.Content))
		}
	}
	inParallel(readersEach, len(lookups), func(i int) { c.Submit(ctx, record.Order{Content: lookups[i]}) })
}
