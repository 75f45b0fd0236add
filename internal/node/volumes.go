package node

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
)

// ProposeCloseVolume returns a proposal that closes a volume, if that is still open.
func ProposeCloseVolume(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{kindCloseVolume}, number)
}

func prepareCloseVolume(payload []byte) (step, error) {
	if len(payload) != 8 {
		return nil, errors.New("the close of a volume without its number")
	}
	return func(l *ledger.Ledger) any {
		l.CloseVolume(binary.BigEndian.Uint64(payload))
		return nil
	}, nil
}

// closeFullVolume leaves the cut to the log, so nodes need not agree on when a volume is full.
func (n *Node) closeFullVolume(ctx context.Context) {
	if !n.Leads() {
		return
	}
	if number, bytes := n.Store.OpenVolumeBytes(); bytes >= cmp.Or(n.config.VolumeBytes, store.VolumeBytes) {
		_, _ = n.runner.Propose(ctx, ProposeCloseVolume(number), consensus.Urgent) // If that fails, it is soon due again.
	}
}
