package node

import (
	"context"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
)

// Reopen takes an officer's word that the region has not been restored on other
// machines during a long outage. It does nothing to a region that is not held.
func (n *Node) Reopen(ctx context.Context) error {
	if err := n.CatchUp(ctx); err != nil {
		return err
	}
	hold := n.Fence().Hold
	if !hold.On() {
		return nil
	}
	if _, err := n.runner.Propose(ctx, replica.ProposeReopen(hold), consensus.Urgent); err != nil {
		return replica.ErrUnknown
	}
	return nil
}
