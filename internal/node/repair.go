package node

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/store"
)

const (
	// lendBytesPerSecond is what a node reads for all its peers together: half of a slow disk.
	lendBytesPerSecond = 48 << 20
	lendBurstBytes     = 1 << 20
	// borrowTimeout is ample for a part of 4 MiB, from a donor with two borrowers on 100 Mbit/s.
	borrowTimeout = 5 * time.Second
	// loanLife is the least time for which a donor keeps a snapshot that nobody asks for.
	loanLife = 30 * time.Second
)

// lendCall begins a call that is for Store.Lend. The others are appeals, and begin as JSON does.
const lendCall = 0

// repair runs the Repairer until the node stops.
func (n *Node) repair() {
	leftovers := true                                            // of a copy, perhaps by an earlier run
	warnings := rate.Sometimes{First: 10, Interval: time.Minute} // A volume that nobody has is tried for ever.
	defer n.repairer.Close()
	for pause := time.Duration(0); n.sleep(pause); {
		var err error
		if pause, err = n.stepRepair(); err != nil && n.life.Err() == nil {
			warnings.Do(func() { n.log.Warn("a repair is interrupted", "error", err) })
		}
		n.copying.Store(n.repairer.Progress())
		if n.Copying() != nil {
			leftovers = true
		} else if leftovers && n.runner.Status().Ready {
			leftovers = n.Store.DiscardCopy() != nil
		}
	}
}

// stepRepair lets no repair take the disk's last room. What has come is kept until there is more.
func (n *Node) stepRepair() (pause time.Duration, err error) {
	if n.config.measureDisk().room() == consensus.Exhausted {
		return idlePause, nil
	}
	return n.repairer.Step()
}

// sleep reports false if the node stops first.
func (n *Node) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-n.life.Done():
	}
	return n.life.Err() == nil
}

// Copying is nil unless the node is fetching a copy of the ledger.
func (n *Node) Copying() *Progress { return n.copying.Load() }

// liveRegion is a running node's Region.
type liveRegion struct {
	*consensus.Runner
	node *Node
}

func (r liveRegion) Ask(peer consensus.NodeID, request []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(r.node.life, borrowTimeout)
	defer cancel()
	return r.Call(ctx, peer, append([]byte{lendCall}, request...))
}

func (r liveRegion) Together(jobs int, job func(i int)) {
	var running sync.WaitGroup
	for i := range jobs {
		running.Go(func() { job(i) })
	}
	running.Wait()
}

func (r liveRegion) Stock(peer consensus.NodeID) *Stock {
	ctx, cancel := context.WithTimeout(r.node.life, time.Second)
	defer cancel()
	return r.node.ask(ctx, peer, appeal{Stock: true}).Stock
}

func newLendLimit() *rate.Limiter { return rate.NewLimiter(lendBytesPerSecond, lendBurstBytes) }

// Lend is Store.Lend, but that a disputed ledger is not copied by accident.
func (r *Replica) Lend(to []byte, peer consensus.NodeID, request []byte, pace func(bytes int) error) ([]byte, error) {
	if store.BeginsCopy(request) && !r.Agreement.MayLend(peer) {
		return nil, errDisputed
	}
	return r.Store.Lend(to, peer, request, pace)
}

func (n *Node) lend(ctx context.Context, peer consensus.NodeID, request, to []byte) ([]byte, error) {
	return n.Lend(to, peer, request, func(bytes int) error {
		return n.lendLimit.WaitN(ctx, min(bytes, lendBurstBytes))
	})
}
