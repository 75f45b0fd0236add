package order

import "kestrelsound.coop/islandline/charter"

// Verify checks that the order is signed, and that each signature is its key's.
// Whether those keys may give the order is for the ledger to say.
func (s *Signed) Verify() error {
	if !s.plausible() {
		return ErrSignature
	}
	for i := range s.Signers {
		if !s.Signers[i].Key.Verify(s.content, s.Signers[i].Signature[:]) {
			return ErrSignature
		}
	}
	return nil
}

func (s *Signed) plausible() bool { return len(s.Signers) > 0 && len(s.Signers) <= MaxSigners }

// VerifyAll returns what Verify would for each order, at about half the cost
// when they are many and all are genuine.
func VerifyAll(orders []*Signed) []error {
	verdicts := make([]error, len(orders))
	if len(orders) > 1 && allGenuine(orders) {
		return verdicts
	}
	for i, signed := range orders {
		verdicts[i] = signed.Verify()
	}
	return verdicts
}

func allGenuine(orders []*Signed) bool {
	batch := charter.NewSignatureBatch(len(orders))
	for _, signed := range orders {
		if !signed.plausible() {
			return false
		}
		for i := range signed.Signers {
			signer := &signed.Signers[i]
			batch.Add(&signer.Key, signed.content, signer.Signature[:])
		}
	}
	return batch.AllGenuine()
}
