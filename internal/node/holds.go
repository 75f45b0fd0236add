package node

import (
	"context"
	"encoding/binary"
	"errors"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
)

// Reopen takes an operator's word that the region has not been restored on other
// machines during a long outage. It does nothing to a region that is not held.
func (n *Node) Reopen(ctx context.Context) error {
	if err := n.CatchUp(ctx); err != nil {
		return err
	}
	hold := n.fence.Load().Hold
	if !hold.On() {
		return nil
	}
	if _, err := n.runner.Propose(ctx, ProposeReopen(hold), consensus.Urgent); err != nil {
		return ErrUnknown
	}
	return nil
}

// ProposeReopen returns a proposal that ends a hold.
func ProposeReopen(hold ledger.Hold) []byte {
	return binary.BigEndian.AppendUint64([]byte{kindReopen}, uint64(hold.Since))
}

func prepareReopen(payload []byte) (step, error) {
	if len(payload) != 8 {
		return nil, errors.New("a reopening that names no hold")
	}
	return func(l *ledger.Ledger) any {
		l.Reopen(int64(binary.BigEndian.Uint64(payload)))
		return nil
	}, nil
}
