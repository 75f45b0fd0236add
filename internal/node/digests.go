package node

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/broadcast"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica/agreement"
)

// A node swaps digests with each peer, and does as package agreement decides.

const (
	// swapTimeout only frees a call that hangs. Each peer has a goroutine, so none holds up another.
	swapTimeout = time.Second
	// A node rests for doubtRest between swaps while it looks for a majority, and for refusalRest while a refusal waits.
	doubtRest   = 25 * time.Millisecond
	refusalRest = 2 * time.Millisecond
)

// comparing is the shell around a replica's Tally.
type comparing struct {
	began    time.Time
	swapping sync.Map         // the consensus.NodeIDs that have a goroutine
	refusals atomic.Int64     // requests that wait for a second node
	hurry    broadcast.Signal // when a swap is due early
	heard    broadcast.Signal // after each report

	mu        sync.Mutex
	restraint consensus.Restraint // that consensus has
	logged    *agreement.Verdict

	soundSeal certificate.VolumeSeal // the last that compareSeal passed

	saving sync.Mutex
	saved  *agreement.Verdict
}

// compareDigests is a task.
func (n *Node) compareDigests(context.Context) {
	for _, peer := range n.Members() {
		if _, running := n.comparing.swapping.LoadOrStore(peer, true); !running && peer != consensus.NodeID(n.ID()) {
			n.workers.Go(func() { n.swapDigests(peer) })
		}
	}
	n.judge()
}

// swapDigests runs for as long as the peer is a member.
func (n *Node) swapDigests(peer consensus.NodeID) {
	c := &n.comparing
	defer c.swapping.Delete(peer)
	for n.life.Err() == nil && slices.Contains(n.Members(), peer) {
		if !n.swapOnce(peer) {
			n.sleep(agreement.JudgeMs * time.Millisecond)
			continue
		}
		hurry, rest := c.hurry.Next(), agreement.SwapMs*time.Millisecond
		if c.refusals.Load() > 0 {
			hurry, rest = nil, refusalRest
		} else if n.Agreement.InDoubt() {
			rest = doubtRest
		}
		select {
		case <-time.After(rest):
		case <-hurry:
		case <-n.life.Done():
		}
	}
}

// swapOnce tells as well as asks, so a node that cannot call out is compared all the same.
func (n *Node) swapOnce(peer consensus.NodeID) (answered bool) {
	ctx, cancel := context.WithTimeout(n.life, swapTimeout)
	defer cancel()
	replied, err := n.tryAsk(ctx, peer, peerRequest{Digests: true, Compare: n.Agreement.Report(nil)})
	if err == nil {
		n.hearDigests(peer, *cmp.Or(replied.Compare, &agreement.Report{Digests: replied.Digests}))
	}
	return err == nil
}

func (n *Node) hearDigests(peer consensus.NodeID, report agreement.Report) {
	doubted := n.Agreement.InDoubt()
	n.Agreement.Hear(peer, report)
	n.judge()
	n.comparing.heard.Raise()
	if !doubted && n.Agreement.InDoubt() {
		n.comparing.hurry.Raise()
	}
}

// judge brings the verdict up to date, and has consensus keep to it.
func (n *Node) judge() {
	c := &n.comparing
	c.mu.Lock()
	defer c.mu.Unlock()
	verdict := n.Agreement.Judge(time.Since(c.began).Milliseconds(), n.Members(), n.mayRecopy)
	n.restrain()
	if verdict.Stopped() && verdict != c.logged {
		n.log.Error("replicas differ: this node does not answer, sign or lead", "waiting", verdict.Waiting(consensus.NodeID(n.ID())))
		c.logged = verdict
	} else if !verdict.Stopped() && c.logged != nil {
		n.log.Warn("this node is one of three that agree, and answers again")
		c.logged = nil
	}
}

// restrain needs comparing.mu.
func (n *Node) restrain() {
	if next := n.Restraint(); !next.Equal(n.comparing.restraint) {
		n.comparing.restraint = next
		n.runner.Restrain(next)
		n.NotifyChanged()
		n.comparing.heard.Raise()
	}
}
