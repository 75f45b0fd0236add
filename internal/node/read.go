package node

import (
	"context"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store"
)

// Read runs read on a view that holds all that any node had acknowledged before
// the call. It returns ErrBusy if no quorum confirms that in time.
func (n *Node) Read(ctx context.Context, read func(*store.View) error) error {
	if err := n.CatchUp(ctx); err != nil {
		return err
	}
	return n.Store.View(read)
}

// CatchUp returns once this node has applied all that any node had acknowledged
// before the call, or ErrBusy.
func (n *Node) CatchUp(ctx context.Context) error {
	if err := n.runner.Barrier(ctx); err != nil {
		return fmt.Errorf("%w: no quorum confirmed that this node is up to date", ErrBusy)
	}
	return nil
}

// Await returns once this node has more than seq lines of an account's history.
func (n *Node) Await(ctx context.Context, account charter.AccountID, seq uint64) error {
	posted, stop := n.Store.Watch(account)
	defer stop()
	for {
		var lines uint64
		err := n.Store.View(func(view *store.View) error {
			lines = view.Postings(account)
			return nil
		})
		if err != nil || lines > seq {
			return err
		}
		select {
		case <-posted:
		case <-ctx.Done():
			return ctx.Err()
		case <-n.life.Done():
			return ErrBusy
		}
	}
}
