package node

import (
	"cmp"
	"context"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

// closeFullVolume leaves the cut to the log, so nodes need not agree on when a volume is full.
func (n *Node) closeFullVolume(ctx context.Context) {
	if !n.Leads() {
		return
	}
	if number, bytes := n.Store.OpenVolumeBytes(); bytes >= cmp.Or(n.config.VolumeBytes, store.VolumeBytes) {
		_, _ = n.runner.Propose(ctx, replica.ProposeCloseVolume(number), consensus.Urgent) // If that fails, it is soon due again.
	}
}
