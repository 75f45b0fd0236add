package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
)

// ErrNotSwapped is wrapped by the refusal of a swap whose machines are not as the operator takes them to be.
var ErrNotSwapped = errors.New("nothing was swapped")

// swapPatience outlasts the two seconds in which a node that has just died is still taken for running, and a [SpareInterval].
const swapPatience = 3 * time.Second

// SwapIn puts a spare in a dead node's place. It returns once the region has decided that, and may be repeated.
//
// A swap is for good, and a region has only two. So it is not made for a node that runs, or with a spare that cannot both call and be called.
func (n *Node) SwapIn(ctx context.Context, dead, spare charter.NodeID) error {
	if err := n.CatchUp(ctx); err != nil {
		return err
	}
	var made bool
	var refusal error
	if err := n.Store.Read(func(l *ledger.Ledger) { made, refusal = l.CheckSwapIn(dead, spare) }); err != nil {
		return err
	}
	if made || refusal != nil {
		return refusal
	}
	looking, cancel := context.WithTimeout(ctx, swapPatience)
	defer cancel()
	for unfit := n.checkMachines(ctx, dead, spare); unfit != nil; unfit = n.checkMachines(ctx, dead, spare) {
		if n.sleep(100 * time.Millisecond); looking.Err() != nil {
			return unfit
		}
	}
	result, err := n.runner.Propose(ctx, replica.ProposeSwap(dead, spare, n.runner.Status().ClusterID), consensus.Urgent)
	if err != nil {
		return replica.BusyOrUnknown(err)
	}
	return result.(replica.Noticed).Err
}

func (n *Node) checkMachines(ctx context.Context, dead, spare charter.NodeID) error {
	runs := func(p consensus.PeerStatus) bool { return p.ID == consensus.NodeID(dead) && p.Heard }
	switch {
	case dead == n.ID() || slices.ContainsFunc(n.runner.Status().Peers, runs):
		return fmt.Errorf("node %d is running, so %w", dead, ErrNotSwapped)
	case !n.peers.spareCalls.isRecent(spare):
		return fmt.Errorf("spare %d has not been heard from, so %w", spare, ErrNotSwapped)
	}
	if machine := n.Charter().Region(n.Region()).Spare(spare); machine != nil { // Otherwise the ledger has the answer.
		if err := n.config.CallSpare(ctx, machine, n.peers.addressOf(machine)); err != nil {
			return fmt.Errorf("spare %d does not answer node %d at %s (%v), so %w", spare, n.ID(), machine.Peer, err, ErrNotSwapped)
		}
	}
	return nil
}

// signSwap has a leader get the next swap signed. It does not wait for the backup follower, which
// may have stood in the same building: a restart leaves behind any swap that a restore has forgotten.
func (n *Node) signSwap(ctx context.Context) {
	held := n.Charter()
	swap, unsigned := held.UnsignedSwap(n.Region())
	if !unsigned || !n.Leads() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, signingTime)
	defer cancel()
	members, offered := n.Members(), map[charter.NodeID]charter.Signature{}
	replies := n.askAll(ctx, members, peerRequest{Applied: n.Store.Applied().Index, Sign: []signable{{Swap: &swap}}})
	for range members {
		select {
		case replied := <-replies:
			for _, signature := range replied.Signatures {
				offered[signature.Node] = signature.Bytes
			}
		case <-ctx.Done():
			return
		}
		if signed := held.CombineSwap(swap, offered); signed != nil {
			_, _ = n.runner.Propose(ctx, replica.ProposeNotice(signed), consensus.Urgent) // If it fails, it is due again.
			return
		}
	}
}

func (n *Node) swapAlarms(view ledger.View, raise func(code, format string, args ...any)) {
	held := n.Charter()
	if swap, unsigned := held.UnsignedSwap(n.Region()); unsigned {
		raise("swap_unsigned", "no cargo leaves until three nodes from before it have signed the swap of node %d for spare %d", swap.Dead, swap.Spare)
	}
	for _, rival := range view.RivalSwaps(held) {
		raise("swap_forked", "%s has signed a swap of node %d for spare %d that does not fit this region's charter, so it has been rolled back, or its keys are stolen",
			held.RegionName(rival.Region), rival.Dead, rival.Spare)
	}
}
