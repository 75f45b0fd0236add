package node

import (
	"context"
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
)

// ErrNoSuchPeer means that a region is this one, or is not in the charter.
var ErrNoSuchPeer = errors.New("no such peer")

// SetPaused pauses or resumes the region's links to the peers named, or else all.
func (n *Node) SetPaused(ctx context.Context, paused bool, peers ...charter.RegionID) error {
	if err := n.CatchUp(ctx); err != nil {
		return err
	}
	for _, peer := range peers {
		if peer == n.Region() || n.Charter().Region(peer) == nil {
			return fmt.Errorf("%w: region %d", ErrNoSuchPeer, peer)
		}
	}
	for {
		result, err := n.runner.Propose(ctx, replica.ProposePause(n.Pauses().Changes, paused, peers), consensus.Urgent)
		if err != nil {
			return replica.ErrUnknown
		} else if result.(bool) {
			return nil
		}
	}
}
