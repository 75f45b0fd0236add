package replica

import (
	"encoding/binary"
	"errors"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/wire"
)

// ProposeSwap returns a proposal to put a spare in a node's place, whose result is a Noticed.
// Only a charter of level 4 has spares, so check that it names this one.
func ProposeSwap(dead, spare charter.NodeID, lineage consensus.ClusterID) []byte {
	proposal := []byte{kindSwap}
	for _, number := range []uint64{uint64(dead), uint64(spare), uint64(lineage)} {
		proposal = binary.AppendUvarint(proposal, number)
	}
	return proposal
}

func prepareSwap(now charter.Time, payload []byte) (step, error) {
	r := wire.NewReader(payload)
	dead, spare, lineage := charter.NodeID(r.Uvarint()), charter.NodeID(r.Uvarint()), r.Uvarint()
	if err := r.Close(); err != nil {
		return nil, err
	}
	return func(l *ledger.Ledger) any { return Noticed{l.SwapIn(now, dead, spare, lineage)} }, nil
}

// OwnSwaps returns the swaps that this replica has seen its region decide. It never waits for the store.
func (r *Replica) OwnSwaps() []charter.Swap { return *r.ownSwaps.Load() }

// SignSwap signs a swap only if this replica's ledger has decided it, and still awaits signatures.
func (r *Replica) SignSwap(swap charter.Swap) (certificate.Signature, error) {
	held := r.Charter()
	if next, unsigned := held.UnsignedSwap(r.region); !unsigned || next != swap {
		return certificate.Signature{}, errNotApplied
	}
	if r.Disputed() {
		return certificate.Signature{}, errDisputed
	}
	signature, err := held.SignSwap(swap, r.id, r.keys)
	if err != nil {
		return certificate.Signature{}, err
	}
	return certificate.Signature{Node: r.id, Bytes: signature}, nil
}

// errSwapUnsigned keeps anything from being signed in an epoch that nobody else could be shown to have begun.
var errSwapUnsigned = errors.New("three nodes have yet to sign the last swap")

// isNewSwap counts a region's first rival as news, so that every replica keeps it.
func (r *Replica) isNewSwap(raw []byte) (news bool, err error) {
	held := r.Charter()
	_, verdict := ledger.CheckSwap(held, r.region, raw)
	switch {
	case errors.Is(verdict, charter.ErrAlreadySwapped):
		return false, nil
	case !ledger.IsRivalSwap(verdict):
		return verdict == nil, Skipped(verdict)
	}
	rival, _ := charter.ReadSwap(raw) // CheckSwap has read it once.
	if err := r.ViewStale(func(view ledger.View) error { news = view.LacksRivalSwap(held, rival); return nil }); err != nil {
		return false, err
	}
	return news, Skipped(verdict)
}
