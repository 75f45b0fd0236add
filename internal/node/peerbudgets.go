package node

import (
	"fmt"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/budget"
	"kestrelsound.coop/islandline/internal/ledger"
)

// ErrPeerOverBudget is an ErrBusy for the slices of one region, which keeps them meanwhile.
var ErrPeerOverBudget = fmt.Errorf("%w: that region's cargo has taken too much room lately", ErrBusy)

// creditBytes errs high for an import's line, which the ledger's own count leaves out.
const creditBytes = 32

func peerOf(checkpoint certificate.Checkpoint) budget.Peer {
	return budget.Peer{Region: checkpoint.Stream.Source, Epoch: checkpoint.Epoch}
}

// applySlice charges a slice's source for what it wrote, as applyOrder does a signer.
// One that brings nothing new is free, since anyone could have sent it.
func (r *Replica) applySlice(l *ledger.Ledger, now charter.Time, raw []byte, verified *certificate.Slice) (result Imported) {
	before := l.Written()
	if verified != nil {
		result.Counts, result.Err = l.ApplyVerified(now, verified)
	} else {
		// An amendment since then may have made it good, and the verdict must
		// not depend on how early a replica looked.
		result.Counts, result.Err = l.ApplySlice(now, raw)
	}
	if written := l.Written() - before; written > 0 {
		header, _ := certificate.Peek(raw)
		r.peerBudgets.Charge(peerOf(header.Checkpoint.Checkpoint), written+uint64(len(raw)+result.Counts.Credited*creditBytes))
	}
	return result
}

func (n *Node) peerBudgetAlarms(raise func(code, format string, args ...any)) {
	held := n.Charter()
	for _, region := range n.peerBudgets.Spenders(held) {
		raise("over_budget", "cargo from %s has used most of that region's budget for writing here", held.RegionName(region))
	}
}
