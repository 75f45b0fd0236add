package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A member who is told "nothing was paid" pays again in another way. So a node holds that answer
// until a second has come to the same state, which includes every receipt. See journal/agreement.md.

// refuses reports whether an answer from the log says that the order was not carried out.
func (a Answer) refuses() bool {
	if a.Err == nil {
		return a.Receipt.Refusal != ledger.Accepted
	}
	return !errors.Is(a.Err, ErrBusy) && !errors.Is(a.Err, ErrUnknown) && !errors.Is(a.Err, order.ErrSignature)
}

// secondRefusals makes the refusals among some requests' answers unknown, unless a second node agrees in time.
func (n *Node) secondRefusals(ctx context.Context, requests []*request, answers []Answer) {
	refused := func(place int) bool { return answers[place].refuses() }
	if !slices.ContainsFunc(requests, func(r *request) bool { return slices.ContainsFunc(r.places, refused) }) || n.awaitSecond(ctx) {
		return
	}
	for _, request := range requests {
		for _, place := range request.places {
			if refused(place) {
				answers[place] = Answer{Err: ErrUnknown}
			}
		}
	}
}

// SecondRefusal is for a refusal that has just been read from the ledger. It returns ErrBusy unless a second node agrees in time.
func (n *Node) SecondRefusal(ctx context.Context) error {
	if !n.awaitSecond(ctx) {
		return fmt.Errorf("%w: no second node has confirmed what became of that order", ErrBusy)
	}
	return nil
}

// awaitSecond reports whether another node agrees with all that this one has applied.
func (n *Node) awaitSecond(ctx context.Context) bool {
	c, verdict, index := &n.comparing, n.Agreement.Verdict(), n.Store.Applied().Index
	c.refusals.Add(1)
	defer c.refusals.Add(-1)
	c.hurry.raise()
	for {
		heard := c.heard.next()
		if verdict.Stopped() || n.Agreement.Verdict() != verdict {
			return false
		}
		if n.Agreement.Seconded(index) {
			return true
		}
		if !n.await(ctx, heard) || ctx.Err() != nil {
			return false
		}
	}
}
