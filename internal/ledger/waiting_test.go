package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/order"
)

// On a live link each payment is a slice, and so a run of its own. Here small ones that
// fit come between them, which is the quick way to as many runs.
func TestHoweverManyExportsWaitUnderACapNoneIsRefused(t *testing.T) {
	const runs = 70_000
	s := tell(t)
	s.accepted(s.holm.AsTrustees(order.SetCap{Source: s.skerry.ID, Cap: runs}))
	source := certificatetest.NewSource(s.Network.Network, s.skerry.ID, s.holm.ID, exports)
	for range runs {
		source.Export(certificate.Export{Payer: s.ada.Account, Payee: s.cai.Account, Amount: runs + 1})
		source.Export(certificate.Export{Payer: s.ada.Account, Payee: s.cai.Account, Amount: 1})
	}
	checkpoint := source.Checkpoint(2 * runs)
	for first := uint64(0); first < 2*runs; first += 2000 {
		if _, err := s.holm.Take(source.SliceUnder(checkpoint, first, first+2000)); err != nil {
			t.Fatal(err)
		}
	}
	if peer := peerOf(s.holm, s.skerry); peer.Waiting != runs || peer.Refused.Count > 0 {
		t.Errorf("of %d payments over the cap, %d wait and %d were refused", runs, peer.Waiting, peer.Refused.Count)
	}
}
