package replica

import (
	"io"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// WithEntropy returns a proposal as it should go to the log: behind fresh random
// bytes for the secrets of streams, if the ledger needs any. The result is the same.
//
// A ledger needs them before its first order or slice. They ride with the proposal,
// so they cannot be lost without it, and nothing waits for them. They also ride with
// each amendment, so that a stolen disk tells nothing of a generation begun since.
func (r *Replica) WithEntropy(proposal []byte) []byte {
	amends := len(proposal) > 0 && proposal[0] == kindNotice && charter.IsAmendment(proposal[1:])
	if r.hasEntropy.Load() && !amends {
		return proposal
	}
	var entropy ledger.Entropy
	if _, err := io.ReadFull(r.Random, entropy[:]); err != nil {
		panic(err) // As crypto/rand does: no secret may be made of less.
	}
	return slices.Concat([]byte{kindEntropy}, entropy[:], proposal)
}

// SplitEntropy undoes WithEntropy. The entropy is nil if the proposal brings none.
func SplitEntropy(proposal []byte) (entropy *ledger.Entropy, rest []byte) {
	const prefixBytes = 1 + len(ledger.Entropy{})
	if len(proposal) < prefixBytes || proposal[0] != kindEntropy {
		return nil, proposal
	}
	return (*ledger.Entropy)(proposal[1:prefixBytes]), proposal[prefixBytes:]
}

// after returns a step that first gives the ledger entropy, if there is any.
func (s step) after(entropy *ledger.Entropy) step {
	if entropy == nil {
		return s
	}
	return func(l *ledger.Ledger) any {
		l.AddEntropy(*entropy)
		return s(l)
	}
}
