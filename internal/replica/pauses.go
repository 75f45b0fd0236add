package replica

import (
	"encoding/binary"
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/wire"
)

// Pauses returns which links are paused, as far as this replica has applied.
// With its store stopped, all are.
func (r *Replica) Pauses() ledger.Pauses {
	pauses := ledger.Pauses{All: true}
	_ = r.Store.Read(func(l *ledger.Ledger) { pauses = l.Pauses() })
	return pauses
}

// ProposePause returns a proposal to pause or resume links. Its result is a bool,
// which is false if there have been other changes since afterChanges.
func ProposePause(afterChanges uint64, paused bool, peers []charter.RegionID) []byte {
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
