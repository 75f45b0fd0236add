package node

import (
	"context"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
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
	n.every(100*time.Millisecond, n.checkRoom)
	n.every(time.Second, n.noteGrowth)
	n.every(500*time.Millisecond, n.mendStore)
	n.every(250*time.Millisecond, n.lead)
	n.every(time.Second, n.keepInTouch)
	n.every(time.Second, n.yieldIfKeyless)
	n.every(10*time.Second, n.compareDigests)
}

// lead does what the ledger needs done by some node: it restates what a new
// generation has lost, and lets in imports that a cap held back.
func (n *Node) lead(ctx context.Context) {
	if !n.Leads() {
		n.unsignedSince.Store(nil)
		return
	}
	if n.fence.Load().Unnumbered() {
		_, _ = n.runner.Propose(ctx, ProposeFence(n.runner.Status().Lineage), consensus.Urgent)
	}
	for n.releasable() {
		if _, err := n.runner.Propose(ctx, ProposeRelease(), consensus.Bulk); err != nil {
			return
		}
	}
}

func (n *Node) releasable() (releasable bool) {
	return n.Store.Read(func(l *ledger.Ledger) { releasable = l.Releasable() }) == nil && releasable
}

// yieldIfKeyless hands the lead to a node that can seal cargo, if this one cannot:
// only the leader keeps links. If none can, a handover would only hold payments up.
func (n *Node) yieldIfKeyless(ctx context.Context) {
	if !n.Leads() || n.CanSeal() {
		return
	}
	var able []consensus.NodeID
	for _, peer := range n.Members() {
		asking, cancel := context.WithTimeout(ctx, time.Second)
		if n.ask(asking, peer, appeal{Applied: n.Store.Applied().Index}).CanSeal {
			able = append(able, peer)
		}
		cancel()
	}
	if len(able) > 0 {
		n.log.Warn("this node hands over, since it lacks the key that the charter names")
		_ = n.runner.HandOverTo(ctx, able) // If that fails, it is soon due again.
	}
}

func (n *Node) compareDigests(ctx context.Context) {
	for _, peer := range n.Members() {
		asking, cancel := context.WithTimeout(ctx, time.Second)
		theirs := n.ask(asking, peer, appeal{Digests: true}).Digests
		cancel()
		if compared, differ := n.Compare(theirs); differ {
			n.dissenters.Store(charter.NodeID(peer), true)
			n.log.Error("replicas differ", "peer", peer)
		} else if compared {
			n.dissenters.Delete(charter.NodeID(peer))
		}
	}
}
