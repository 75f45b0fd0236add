package node

import (
	"cmp"
	"context"
	"time"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/consensus/flow"
	"kestrelsound.coop/islandline/internal/node/datadir"
	"kestrelsound.coop/islandline/internal/node/repair"
	"kestrelsound.coop/islandline/internal/replica"
)

// startRepair needs consensus to have started.
func (n *Node) startRepair() {
	region := n.liveRegion()
	n.repairs = repair.NewWorker(repair.New(n.Replica, region), repairHost{n}, n.log)
	n.workers.Go(func() { n.scrubber.ScrubHot(n.life) })
	n.workers.Go(func() { n.scrubber.ScrubHistory(n.life) })
	n.workers.Go(func() { n.scrubber.Patch(n.life, region.Peers) })
	n.workers.Go(func() { n.repairs.Run(n.life) })
	n.Store.YieldTo(func() bool { return n.runner.Demand() == flow.Pressed })
	hasRoom := func() bool { return n.config.FreeSpace().Level() == consensus.Ample }
	n.workers.Go(func() { repair.RenewScreenfuls(n.life, n.Store, n.runner.Demand, hasRoom, n.log) })
	if n.config.archive != nil {
		n.workers.Go(n.tendArchive)
		n.every(archiveRest, func(context.Context) { n.config.archive.Look() })
	}
}

// Copying is nil unless the node is fetching a copy of the ledger.
func (n *Node) Copying() *repair.Progress { return n.repairs.Progress() }

// repairHost is a running node's [repair.Host].
type repairHost struct{ node *Node }

func (h repairHost) Status() consensus.Status { return h.node.runner.Status() }
func (h repairHost) Fail(err error)           { h.node.runner.Fail(err) }
func (h repairHost) Leads() bool              { return h.node.Consensus().Leader == consensus.NodeID(h.node.ID()) }
func (h repairHost) FreeSpace() datadir.Space { return h.node.config.FreeSpace() }

func (h repairHost) PeerHealth(ctx context.Context, peer consensus.NodeID, within time.Duration) repair.Health {
	return h.node.ask(ctx, peer, peerRequest{HealthWithin: within}).Health
}

// liveRegion is a running node's [repair.Region].
type liveRegion struct {
	*consensus.Runner
	repair.Peers
	node *Node
}

func (n *Node) liveRegion() liveRegion {
	return liveRegion{n.runner, repair.Peers{Life: n.life, Send: n.fetchPaced}, n}
}

func (n *Node) fetchPaced(ctx context.Context, peer consensus.NodeID, request []byte, silence time.Duration) ([]byte, error) {
	reply, err := n.runner.Fetch(ctx, peer, request, silence)
	return reply, cmp.Or(err, n.copyPace.rest(ctx, len(reply)))
}

func (r liveRegion) Inventory(peer consensus.NodeID) *replica.Inventory {
	replied, _ := r.node.askBy(r.node.life, peer, peerRequest{Inventory: true}, func(request []byte) ([]byte, error) {
		return r.Fetch(r.node.life, peer, request, time.Second)
	})
	return replied.Inventory
}
