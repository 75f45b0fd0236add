package replica

import (
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica/agreement"
)

// Digest returns what the replica compares with the others.
func (r *Replica) Digest() agreement.Digest {
	return agreement.Digest{Index: r.Store.Applied().Index, State: uint64(r.Store.Digest())}
}

// Restraint returns what consensus must keep to, by what the replica knows of the others' states.
func (r *Replica) Restraint() consensus.Restraint {
	verdict := r.Agreement.Verdict()
	return consensus.Restraint{Barred: verdict.Stopped(), Frozen: verdict.State == agreement.Copying}
}

// Disputed reports whether the replica may not answer, sign or lead, since it differs from
// another and is not one of three that agree. It is cheap, and never waits.
func (r *Replica) Disputed() bool { return r.Agreement.Verdict().Stopped() }
