package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
)

// ErrNoSuchPeer means that a region is this one, or is not in the charter.
var ErrNoSuchPeer = errors.New("no such peer")

// ErrNoOperator means that a key is not that of an operator who serves.
var ErrNoOperator = errors.New("the key is no serving operator's")

// SetPaused pauses or resumes the region's links to the peers named, or else all, on an operator's word. She is judged anew
// with each count of changes that it names. The last operator's suspension is such a change, so no pause of hers can follow it.
func (n *Node) SetPaused(ctx context.Context, by charter.Key, paused bool, peers ...charter.RegionID) error {
	if err := n.CatchUp(ctx); err != nil {
		return err
	}
	for _, peer := range peers {
		if peer == n.Region() || n.Charter().Region(peer) == nil {
			return fmt.Errorf("%w: region %d", ErrNoSuchPeer, peer)
		}
	}
	for {
		changes := n.Pauses().Changes
		if !slices.Contains(n.Charter().Region(n.Region()).Without(n.Suspended()).Operators, by) {
			return ErrNoOperator
		}
		result, err := n.runner.Propose(ctx, replica.ProposePause(changes, paused, peers), consensus.Urgent)
		if err != nil {
			return replica.ErrUnknown
		} else if result.(bool) {
			return nil
		}
	}
}
