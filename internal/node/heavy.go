package node

import (
	"context"

	"kestrelsound.coop/islandline/order"
)

// A member's payment waits for every order that is ahead of it, and those who send
// batches can put thousands there. So a heavy request waits outside for room in a
// small window, and a light one goes straight by. Work is counted in local payments.
const (
	// lightWork is the most that a request can be without waiting.
	lightWork = 16
	// heavyWindow is a few milliseconds of applying, which keeps the log busy when
	// all five nodes have as much.
	heavyWindow = 1024
	// requestWork lets one request be checked and synced while another is applied.
	requestWork = heavyWindow / 2

	exportWork = 4  // It writes rows, as a local payment does not.
	cancelWork = 12 // It reads them too, and works out an old root.
	// A payroll, or an order that opens many accounts, is as much work as it is long.
	bytesPerWork = 256
)

func (n *Node) workOf(signed *order.Signed) int {
	work := 1
	switch body := signed.Body.(type) {
	case order.Pay:
		if body.To.Region != n.region {
			work = exportWork
		}
	case order.Cancel:
		work = cancelWork
	}
	return min(max(work, signed.Size()/bytesPerWork), requestWork)
}

func (n *Node) isHeavy(orders []*order.Signed) bool {
	work := 0
	for i := 0; i < len(orders) && work <= lightWork; i++ {
		work += n.workOf(orders[i])
	}
	return work > lightWork
}

// takeRoom waits its turn for room in the window, which is given back with the
// request's answers. If time is up first, the request is answered busy.
func (n *Node) takeRoom(ctx context.Context, r *request) bool {
	if n.window.Acquire(ctx, int64(r.work)) == nil {
		r.room = r.work
		return true
	}
	answers := make([]Answer, len(r.orders))
	for i := range answers {
		answers[i].Err = ErrBusy
	}
	n.counts.busy.Add(uint64(len(answers)))
	n.answer([]*request{r}, answers)
	return false
}
