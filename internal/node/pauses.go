package node

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/wire"
)

// ErrNoSuchPeer means that a region is this one, or is not in the charter.
var ErrNoSuchPeer = errors.New("no such peer")

// SetPaused pauses or resumes the region's links to the peers named, or else all.
func (n *Node) SetPaused(ctx context.Context, paused bool, peers ...charter.RegionID) error {
	if err := n.CatchUp(ctx); err != nil {
		return err
	}
	for _, peer := range peers {
		if peer == n.region || n.Charter().Region(peer) == nil {
			return fmt.Errorf("%w: region %d", ErrNoSuchPeer, peer)
		}
	}
	for {
		result, err := n.runner.Propose(ctx, proposePause(n.Pauses().Changes, paused, peers), consensus.Urgent)
		if err != nil {
			return ErrUnknown
		} else if result.(bool) {
			return nil
		}
	}
}

// Pauses returns which links are paused, as far as this replica has applied.
// With its store stopped, all are.
func (r *Replica) Pauses() ledger.Pauses {
	pauses := ledger.Pauses{All: true}
	_ = r.Store.Read(func(l *ledger.Ledger) { pauses = l.Pauses() })
	return pauses
}

func proposePause(afterChanges uint64, paused bool, peers []charter.RegionID) []byte {
	proposal := wire.AppendBool(binary.AppendUvarint([]byte{kindPause}, afterChanges), paused)
	for _, peer := range peers {
		proposal = binary.BigEndian.AppendUint16(proposal, uint16(peer))
	}
	return proposal
}

func preparePause(payload []byte) (step, error) {
	in := wire.NewReader(payload)
	afterChanges, paused := in.Uvarint(), in.Bool()
	var peers []charter.RegionID
	for in.Len() > 0 {
		peers = append(peers, charter.RegionID(in.Uint16()))
	}
	if in.Err() != nil {
		return nil, fmt.Errorf("a pause: %w", in.Err())
	}
	return func(l *ledger.Ledger) any { return l.SetPaused(afterChanges, paused, peers) }, nil
}

// Fenced reports whether the region skips all cargo for now, behind a fence or on hold.
func (r *Replica) Fenced() (fenced bool) {
	_ = r.Store.Read(func(l *ledger.Ledger) { // A node that cannot read has paused its links.
		fence := l.Fence()
		fenced = fence.Up || fence.Hold.On()
	})
	return fenced
}
