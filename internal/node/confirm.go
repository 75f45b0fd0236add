package node

import (
	"context"
	"errors"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store/volume"
)

// Confirm returns a page of the region's confirmation to a peer, signed by three nodes.
func (n *Node) Confirm(ctx context.Context, page ledger.Page) (sealed []byte, err error) {
	// An export may settle while the nodes read the page, and then they differ.
	for range signingAttempts {
		if err := n.CatchUp(ctx); err != nil {
			return nil, err
		}
		confirmation, proofs, refused := n.Confirmation(page)
		if (errors.Is(refused, volume.ErrOutOfReach) || n.isBeyondRepair(ctx, refused)) && n.lacksOnlyWhatIsLost(ctx) {
			page.Partial = true
			confirmation, proofs, refused = n.Confirmation(page)
		}
		if refused != nil {
			return nil, refused
		}
		var quorums []certificate.Quorum
		quorums, err = n.signForOthers(ctx, []certificate.Note{confirmation})
		if err == nil {
			return confirmation.Seal(quorums[0], proofs), nil
		}
		if errors.Is(err, replica.ErrNotCopied) {
			break
		}
	}
	return nil, err
}

// lacksOnlyWhatIsLost reports whether no node in reach could make a fuller page.
func (n *Node) lacksOnlyWhatIsLost(ctx context.Context) bool {
	missing, err := n.Store.MissingVolumes()
	if err != nil {
		return false
	}
	lost, err := n.lostForGood(ctx)
	return err == nil && !slices.ContainsFunc(missing, func(label volume.Label) bool { return !lost[label.Root] })
}

// isBeyondRepair reports whether an error is of damage to a closed volume of which no node in reach has a sound copy.
func (n *Node) isBeyondRepair(ctx context.Context, err error) bool {
	damaged, is := errors.AsType[volume.Damaged](err)
	if !is {
		return false
	}
	lost, _ := n.lostForGood(ctx)
	return slices.ContainsFunc(n.Store.Volumes(), func(label volume.Label) bool { return label.Number == damaged.Volume && lost[label.Root] })
}
