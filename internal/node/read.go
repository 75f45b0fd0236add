package node

import (
	"context"
	"fmt"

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
