package node

import (
	"context"
	"slices"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/schedule"
	"kestrelsound.coop/islandline/order"
)

// A request is admitted orders on their way to the log.
type request struct {
	orders  []*order.Signed
	places  []int    // of each order among the caller's
	tickets []ticket // by those places
	bytes   int
	work    int
	job     schedule.Job   // of a light request, in the queue
	window  *schedule.Turn // of a heavy one
	answers []Answer
	done    chan struct{}
}

func (r *request) payerOf(i int) payer { return r.tickets[r.places[i]].payer }

// Submit carries out orders, each at most once however often it is sent, and
// returns when their outcomes are on a majority of the region's disks.
func (n *Node) Submit(ctx context.Context, orders ...*order.Signed) []Answer {
	if n.Disputed() {
		return slices.Repeat([]Answer{{Err: ErrBusy}}, len(orders))
	}
	answers := make([]Answer, len(orders))
	tickets := n.issueTickets(ctx, orders, answers)
	n.findSpent(ctx, orders, tickets, answers)
	n.vet(ctx, orders, tickets, answers)
	n.turnAwayOverBudget(orders, tickets, answers)
	n.turnAwayIfFull(ctx, orders, answers)
	heavy := n.isHeavy(orders)
	requests := n.admit(orders, tickets, heavy, answers)
	for _, request := range requests {
		if heavy {
			n.proposeHeavy(ctx, request)
		} else {
			n.queue.put(ctx, request)
		}
	}
	for _, request := range requests {
		answered := n.await(ctx, request.done)
		for i, place := range request.places {
			if answered {
				answers[place] = n.recallInTurn(ctx, orders[place], n.finishOrder(ctx, orders[place], request.answers[i]))
			} else {
				answers[place].Err = ErrUnknown
			}
		}
	}
	n.secondRefusals(ctx, requests, answers)
	return answers
}

func (n *Node) await(ctx context.Context, done <-chan struct{}) bool {
	select {
	case <-done:
	case <-ctx.Done():
	case <-n.life.Done():
	}
	select {
	case <-done: // It counts even if time is up too.
		return true
	default:
		return false
	}
}

// issueTickets turns away, before any signature is checked, orders whose signers have no
// standing here. The rest get a ticket.
func (n *Node) issueTickets(ctx context.Context, orders []*order.Signed, answers []Answer) []ticket {
	tickets := make([]ticket, len(orders))
	stale := n.isStale() // Asked first, so that it speaks for what is read below.
	look := func() (allEntitled bool) {
		allEntitled = true
		err := n.Store.Read(func(l *ledger.Ledger) {
			for i, signed := range orders {
				answers[i].Err = l.Entitled(signed)
				if answers[i].Err != nil {
					allEntitled = false
					continue
				}
				unsure := stale || n.nearLimit(l, signed.Account) || l.Lapsed(signed) != nil || n.checkEra(l, signed) != nil
				tickets[i] = ticket{payer: payerOf(l, signed), unsure: unsure}
			}
		})
		if err != nil {
			for i := range answers {
				answers[i].Err = ErrBusy
			}
		}
		return allEntitled
	}
	if look() {
		return tickets
	}
	// This node may only be behind, and not know the account or the key yet.
	if n.runner.Barrier(ctx) == nil {
		look()
		return tickets
	}
	for i, signed := range orders {
		if answers[i].Err != nil && signed.CheckFor(n.Charter().Network, n.region) == nil {
			answers[i].Err = ErrBusy
		}
	}
	return tickets
}

// admit gathers the remaining orders that there is room for into requests.
func (n *Node) admit(orders []*order.Signed, tickets []ticket, heavy bool, answers []Answer) (requests []*request) {
	var open *request
	for place, signed := range orders {
		if answers[place].Err != nil || answers[place].Replayed {
			continue
		}
		if !n.admission.enter(signed, tickets[place], heavy) {
			answers[place].Err = ErrBusy
			n.counts.busy.Add(1)
			continue
		}
		work := n.workOf(signed)
		if open == nil || len(open.orders) >= proposalOrders || open.bytes >= proposalBytes || open.work+work > requestWork {
			open = &request{tickets: tickets, done: make(chan struct{})}
			requests = append(requests, open)
		}
		open.orders, open.places = append(open.orders, signed), append(open.places, place)
		open.bytes, open.work = open.bytes+signed.Size(), open.work+work
	}
	return requests
}
