package node

import (
	"context"
	"errors"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
)

// sealVolume is every node's task, since a leader that has restarted may not know the state.
// The leader goes first, and the others only if a seal has been due for a while.
func (n *Node) sealVolume(ctx context.Context) {
	seal, due := n.Unsealed()
	if !due {
		n.sealOverdue = 0
		return
	}
	n.sealOverdue++
	if !n.Leads() && n.sealOverdue%followersSealEvery != 0 {
		return
	}
	if quorums, err := n.gatherSignatures(ctx, []certificate.Note{seal}); err == nil {
		_, _ = n.runner.Propose(ctx, replica.ProposeSeal(seal.Seal(quorums[0])), consensus.Urgent) // If that fails, it is soon due again.
	}
}

// followersSealEvery counts runs of the task.
const followersSealEvery = 10

// compareSeal is a task. It looks once at each seal for which this node knows what it would have signed.
func (n *Node) compareSeal(context.Context) {
	held := n.Charter()
	own, known := n.Store.OwnSeal(held)
	if !known || own == n.comparing.soundSeal || n.Disputed() {
		return
	}
	_ = n.Store.View(func(view *store.View) error { // If that fails, it is soon due again.
		signed, err := view.VerifiedSeal(held, own.Number)
		if err == nil && signed.State == own.State {
			n.comparing.soundSeal = own
		} else if err == nil {
			n.Agreement.OutvotedBySeal()
		}
		return err
	})
}

func (n *Node) sealAlarms(raise func(code, format string, args ...any)) {
	if err := n.Store.CheckSeal(); errors.Is(err, store.ErrBrokenSeal) {
		raise("replicas_differ", "this node's ledger is not what three nodes signed: %v", err)
	}
}
