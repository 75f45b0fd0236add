package node

import (
	"context"
	"fmt"

	"kestrelsound.coop/islandline/internal/broadcast"
	"kestrelsound.coop/islandline/internal/replica"
)

// A member who is told "nothing was paid" pays again in another way. So a node holds that answer
// until a second has come to the same state, which includes every receipt. See journal/agreement.md.

// SecondRefusal is for a refusal that has just been read from the ledger. It returns ErrBusy unless a second node agrees in time.
func (n *Node) SecondRefusal(ctx context.Context) error {
	if !n.awaitSecond(ctx) {
		return fmt.Errorf("%w: no second node has confirmed what became of that order", replica.ErrBusy)
	}
	return nil
}

// awaitSecond reports whether another node agrees with all that this one has applied.
func (n *Node) awaitSecond(ctx context.Context) bool {
	c, verdict, index := &n.comparing, n.Agreement.Verdict(), n.Store.Applied().Index
	c.refusals.Add(1)
	defer c.refusals.Add(-1)
	c.hurry.Raise()
	for {
		heard := c.heard.Next()
		if verdict.Stopped() || n.Agreement.Verdict() != verdict {
			return false
		}
		if n.Agreement.Seconded(index) {
			return true
		}
		if !broadcast.Await(ctx, n.life, heard) || ctx.Err() != nil {
			return false
		}
	}
}
