package node

import (
	"context"
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/node/ingress"
	"kestrelsound.coop/islandline/internal/node/repair"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/replica/agreement"
)

const taskTimeout = 10 * time.Second

// every runs a task at intervals until the node stops. A task that fails is
// simply due again.
func (n *Node) every(interval time.Duration, task func(context.Context)) {
	n.workers.Go(func() {
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				ctx, cancel := context.WithTimeout(n.life, taskTimeout)
				task(ctx)
				cancel()
			case <-n.life.Done():
				return
			}
		}
	})
}

func (n *Node) startTasks() {
	n.every(time.Second, func(context.Context) { n.orders.Tick(time.Second) })
	n.every(time.Second, n.checkFiles)
	n.every(programTimeout, n.comparePrograms)
	n.every(100*time.Millisecond, n.checkRoom)
	n.every(time.Second, n.noteGrowth)
	n.every(time.Second, n.SpreadBackupNotes)
	n.every(100*time.Millisecond, n.TellOfFollower)
	n.every(100*time.Millisecond, n.CheckShownEntry)
	n.every(500*time.Millisecond, n.scrubber.GiveUpIfSafe)
	n.every(250*time.Millisecond, func(ctx context.Context) { _ = n.imports.AnswerLeftParts(ctx) })
	n.every(repair.SnapshotLife, func(context.Context) { n.Store.ExpireTransfers() })
	n.every(250*time.Millisecond, n.lead)
	n.every(250*time.Millisecond, n.signSwap)
	n.every(250*time.Millisecond, n.closeFullVolume)
	n.every(500*time.Millisecond, n.sealVolume)
	n.every(500*time.Millisecond, n.compareSeal)
	n.every(ingress.MaxStaleness/4, func(ctx context.Context) { n.freshness.Refresh(ctx, n.catchUpSeconded) })
	n.every(time.Second, n.keepInTouch)
	n.every(250*time.Millisecond, n.reportPenalty)
	n.workers.Go(n.takeAttendance)
	n.every(agreement.JudgeMs*time.Millisecond, n.compareDigests)
	n.every(agreement.JudgeMs*time.Millisecond, n.keepVerdict)
}

// lead does what the ledger needs done by some node: it restates what a new
// generation has lost, and lets in imports that a cap held back.
func (n *Node) lead(ctx context.Context) {
	if !n.Leads() {
		n.imports.NotLeading()
		return
	}
	if n.Fence().Unnumbered() {
		_, _ = n.runner.Propose(ctx, replica.ProposeFence(n.runner.Status().ClusterID), consensus.Urgent)
	}
	n.imports.Release(ctx)
}

// sleep reports false if the node stops first.
func (n *Node) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-n.life.Done():
	}
	return n.life.Err() == nil
}
