package replica

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/limit/budget"
)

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
		r.Budgets.cargo.Charge(peerOf(header.Checkpoint.Checkpoint), written+uint64(len(raw)+result.Counts.Credited*creditBytes))
	}
	return result
}

// CargoMustWait reports whether a region's slices have used up their budget.
func (b *Budgets) CargoMustWait(source budget.Peer) bool { return b.cargo.MustWait(source) }

// CargoSpenders returns the regions whose slices have used most of their budget.
func (b *Budgets) CargoSpenders(held *charter.Charter) []charter.RegionID {
	return b.cargo.Spenders(held)
}
