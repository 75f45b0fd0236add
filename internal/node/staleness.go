package node

import (
	"context"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A node judges budgets by what it has applied, and to catch up before every order would
// add a round trip to each payment. So it reads with bounded staleness: it catches up in
// the background, and an order waits for that only if the node has not managed to lately,
// or if the account is so near its limit that it could have reached it since.

// maxStaleness is too short for an account to use up the margin of [budget.Meter.NearLimit].
const maxStaleness = time.Second

// stayCurrent is a chore. To hear from a leader would not do: a node that was paused
// finds old heartbeats waiting for it.
func (n *Node) stayCurrent(ctx context.Context) {
	asked := n.config.uptime()
	if n.CatchUp(ctx) == nil {
		n.currentAt.Store(&asked)
	}
}

// CurrentWithin reports whether the node holds all that any node had acknowledged so long ago.
// It asks nobody, and may say no for a quarter of a second more than it need. Time spent suspended counts.
func (n *Node) CurrentWithin(age time.Duration) bool {
	at := n.currentAt.Load()
	return at != nil && n.config.uptime()-*at <= age && !n.Disputed()
}

func (n *Node) isStale() bool { return !n.CurrentWithin(maxStaleness) }

func (r *Replica) nearLimit(l *ledger.Ledger, account charter.AccountID) bool {
	pool, pooled := poolOf(l, account)
	return r.budgets.NearLimit(account) || pooled && r.purseBudgets.NearLimit(pool)
}

// findSpent catches up if any ticket is unsure, and marks those whose signers have used up a
// share, or lost their rights. So no order passes for want of news. Nor is one held for want of news: of its
// own receipt, of a raise, or of the export that it cancels.
func (n *Node) findSpent(ctx context.Context, orders []*order.Signed, tickets []ticket, answers []Answer) {
	if !slices.ContainsFunc(tickets, func(t ticket) bool { return t.unsure }) {
		return
	}
	mark := func(l *ledger.Ledger) {
		for i, signed := range orders {
			if tickets[i].unsure {
				tickets[i].lapsed = l.Lapsed(signed)
				tickets[i].needsEra = n.checkEra(l, signed)
				tickets[i].spent = n.hasSpent(l, signed)
			}
		}
	}
	err := n.CatchUp(ctx)
	if err == nil && n.Store.Read(mark) != nil {
		err = ErrBusy
	}
	for i := range tickets {
		if tickets[i].unsure && answers[i].Err == nil {
			answers[i].Err = err
		}
	}
}
