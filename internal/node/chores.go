package node

import (
	"context"
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node/agreement"
)

// every runs a chore at intervals until the node stops. A chore that fails is
// simply due again.
func (n *Node) every(interval time.Duration, chore func(context.Context)) {
	n.workers.Go(func() {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				ctx, cancel := context.WithTimeout(n.life, 10*time.Second)
				chore(ctx)
				cancel()
			case <-n.life.Done():
				return
			}
		}
	})
}

func (n *Node) startChores() {
	n.every(time.Second, func(context.Context) { n.admission.endSieges(time.Second) })
	n.every(time.Second, n.checkFiles)
	n.every(programTimeout, n.comparePrograms)
	n.every(100*time.Millisecond, n.checkRoom)
	n.every(time.Second, n.noteGrowth)
	n.every(time.Second, n.gossipBackupNotes)
	n.every(100*time.Millisecond, n.tellOfFollower)
	n.every(500*time.Millisecond, n.mendStore)
	n.every(250*time.Millisecond, func(ctx context.Context) { _ = n.answerLeftParts(ctx) })
	n.every(loanLife, func(context.Context) { n.Store.ExpireLoans() })
	n.every(250*time.Millisecond, n.lead)
	n.every(250*time.Millisecond, n.closeFullVolume)
	n.every(500*time.Millisecond, n.sealVolume)
	n.every(500*time.Millisecond, n.compareSeal)
	n.every(maxStaleness/4, n.stayCurrent)
	n.every(time.Second, n.keepInTouch)
	n.every(250*time.Millisecond, n.reportHandicap)
	n.every(agreement.JudgeMs*time.Millisecond, n.compareDigests)
	n.every(agreement.JudgeMs*time.Millisecond, n.keepVerdict)
}

// lead does what the ledger needs done by some node: it restates what a new
// generation has lost, and lets in imports that a cap held back.
func (n *Node) lead(ctx context.Context) {
	if !n.Leads() {
		n.heldUp.lacked = 0 // Another leader may pass over what this node can read.
		return
	}
	if n.fence.Load().Unnumbered() {
		_, _ = n.runner.Propose(ctx, ProposeFence(n.runner.Status().Lineage), consensus.Urgent)
	}
	n.release(ctx)
}
