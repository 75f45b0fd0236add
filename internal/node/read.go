package node

import (
	"context"
	"fmt"
	"time"

	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

// Read runs read on a view that holds all that any node had acknowledged before
// the call. It returns ErrBusy if no quorum confirms that in time, or the view is not seconded.
func (n *Node) Read(ctx context.Context, read func(*store.View) error) error {
	since := n.Standing()
	if err := n.CatchUp(ctx); err != nil {
		return err
	}
	err := n.Store.View(read)
	if !n.AwaitSecond(ctx, since) {
		return errUnseconded
	}
	return err
}

// CatchUp returns once this node has applied all that any node had acknowledged
// before the call, or ErrBusy.
func (n *Node) CatchUp(ctx context.Context) error {
	if err := n.runner.Barrier(ctx); err != nil {
		return fmt.Errorf("%w: no quorum confirmed that this node is up to date", replica.ErrBusy)
	}
	return nil
}

// CurrentWithin reports whether the node holds all that any node had acknowledged so long ago, and was seconded in it.
// It asks nobody, and may say no for a quarter of a second more than it need. Time spent suspended counts.
func (n *Node) CurrentWithin(age time.Duration) bool { return n.freshness.CurrentWithin(age) }
