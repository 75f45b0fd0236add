package ingress

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// A node judges budgets by what it has applied, and to catch up before every order would
// add a round trip to each payment. So it reads with bounded staleness: it catches up in
// the background, and an order waits for that only if the node has not managed to lately,
// or if the account is so near its limit that it could have reached it since.

// MaxStaleness is too short for an account to use up the margin of [replica.Budgets.NearLimit].
const MaxStaleness = time.Second

// Freshness knows how recently a replica held all that its region had acknowledged.
type Freshness struct {
	replica *replica.Replica
	uptime  func() time.Duration
	// currentAt is the last uptime by which it is known to have.
	currentAt atomic.Pointer[time.Duration]
}

// NewFreshness takes the replica to be stale until the first Refresh. Time spent suspended must count in uptime.
func NewFreshness(local *replica.Replica, uptime func() time.Duration) *Freshness {
	return &Freshness{replica: local, uptime: uptime}
}

// Refresh calls catchUp, and notes the time if that succeeds. To hear from a leader would
// not do: a node that was paused finds old heartbeats waiting for it.
func (f *Freshness) Refresh(ctx context.Context, catchUp func(context.Context) error) {
	asked := f.uptime()
	if catchUp(ctx) == nil {
		f.currentAt.Store(&asked)
	}
}

// CurrentWithin reports whether the replica holds all that any node had acknowledged so long ago.
func (f *Freshness) CurrentWithin(age time.Duration) bool {
	at := f.currentAt.Load()
	return at != nil && f.uptime()-*at <= age && !f.replica.Disputed()
}

// Stale reports whether the replica may be more than MaxStaleness behind.
func (f *Freshness) Stale() bool { return !f.CurrentWithin(MaxStaleness) }

// findSpent catches up if any ticket is unsure, and marks those whose signers have used up a
// share, or lost their rights. So no order passes for want of news. Nor is one held for want of news: of its
// own receipt, of a raise, or of the export that it cancels.
func (o *Orders) findSpent(ctx context.Context, orders []*order.Signed, tickets []ticket, answers []replica.Answer) {
	if !slices.ContainsFunc(tickets, func(t ticket) bool { return t.unsure }) {
		return
	}
	mark := func(l *ledger.Ledger) {
		for i, signed := range orders {
			if tickets[i].unsure {
				tickets[i].lapsed = l.Lapsed(signed)
				tickets[i].needsEra = o.checkEra(l, signed)
				tickets[i].spent = o.replica.Budgets.HasSpent(l, signed)
			}
		}
	}
	err := o.host.CatchUp(ctx)
	if err == nil && o.replica.Store.Read(mark) != nil {
		err = replica.ErrBusy
	}
	for i := range tickets {
		if tickets[i].unsure && answers[i].Err == nil {
			answers[i].Err = err
		}
	}
}

// checkEra is the ledger's CheckEra at the present time, which is read only for an order with a deadline.
func (o *Orders) checkEra(l *ledger.Ledger, signed *order.Signed) error {
	if signed.NotAfter == 0 {
		return nil
	}
	return l.CheckEra(o.host.Now(), &signed.Order)
}
