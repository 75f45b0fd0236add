package node

import (
	"context"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/lobby"
	"kestrelsound.coop/islandline/order"
)

// A member's payment waits for every order that is ahead of it, and those who send
// batches can put thousands there. So heavy requests have a queue of their own for
// their signatures, and may join it only as room comes free in a small window.
const (
	// The window is a few milliseconds of applying, which keeps the log busy when
	// all five nodes have as much in it.
	heavyWindow = 256 * exportWork
	// requestWork lets one request be checked and synced while another is applied.
	requestWork = heavyWindow / 2
	// lightWork is the most that a request can be without counting as heavy.
	lightWork = 64

	// A local payment counts for little: it is applied faster than a region can
	// check signatures, so it does not pile up in the log.
	paymentWork = 1
	exportWork  = 16 // It writes rows.
	cancelWork  = 48 // It reads them too, and works out an old root. A refund reads as much.
	// A payroll, or an order that opens many accounts, is as much work as it is long.
	shortOrderBytes, bytesPerWork = 512, 32
)

func (n *Node) workOf(signed *order.Signed) int {
	work := paymentWork
	switch body := signed.Body.(type) {
	case order.Pay:
		if body.To.Region != n.region {
			work = exportWork
		}
	case order.Cancel, order.Refund:
		work = cancelWork
	case order.AddKey, order.RevokeKey, order.LoadPurse, order.SendHome, order.Standing, order.EndStanding:
		work = exportWork
	}
	return min(max(work, (signed.Size()-shortOrderBytes)/bytesPerWork), requestWork)
}

func (n *Node) isHeavy(orders []*order.Signed) bool {
	work := 0
	for i := 0; i < len(orders) && work <= lightWork; i++ {
		work += n.workOf(orders[i])
	}
	return work > lightWork
}

// lane sends a request that is slow to apply the way of imports. Five full windows of
// those would keep the quickest nodes applying without a pause, and leave the others,
// and the members who pay through them, ever further behind. A node that is behind
// already must say busy at once, and only the urgent lane does.
func (r *request) lane(status func() consensus.Status) consensus.Lane {
	if r.work > requestWork/2 && status().Ready {
		return consensus.Bulk
	}
	return consensus.Urgent
}

// queueHeavy waits its turn for room in the window, which is given back with the
// request's answers. Payers share the window fairly, and a batch counts as its first
// order's payer. If time is up first, or the node stops, the request is answered busy.
func (n *Node) queueHeavy(ctx context.Context, r *request) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.life, cancel)()
	sender := lobby.Sender{Group: r.tickets[r.places[0]].payer}
	if release, err := n.window.Acquire(ctx, sender, r.work); err == nil {
		r.release = release
		n.heavy <- r // It has a place for each unit of the window.
		return
	}
	answers := make([]Answer, len(r.orders))
	for i := range answers {
		answers[i].Err = ErrBusy
	}
	n.counts.busy.Add(uint64(len(answers)))
	n.answer([]*request{r}, answers)
}
