package replica

import (
	"errors"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

func FuzzNoProposalBreaksTheLedgerOrIssuesSupply(f *testing.F) {
	source := certificatetest.NewSource(fuzzed, 2, 1, certificate.Exports)
	source.Export(certificate.Export{Payer: 1, Amount: 3})
	unapproved, _ := inTreasury(3, order.Issue{Number: 2, Amount: 1}).With(
		order.Signer{Key: fuzzed.Trustees[0].Key()}, order.Signer{Key: fuzzed.Trustees[1].Key()})
	f.Add(ProposeSlices(source.Slice(0, 1)))
	f.Add(ProposeOrders(unapproved))
	for _, body := range []order.Body{
		order.Pay{To: charter.Address{Region: 2}, Amount: 1}, order.Cancel{Destination: 2}, order.Refund{Posting: 1, Amount: 1},
		order.PayMany{Shares: []order.Share{{Amount: 1}}}, order.Standing{Region: 2, Cap: 1, Low: 1, High: 1}, order.SendHome{Region: 2},
		order.Open{Members: []order.Member{{}}}, order.Recover{Account: 1}, order.Close{Account: 1}, order.RevokeKey{},
	} {
		f.Add(ProposeOrders(inTreasury(3, body, append([]*charter.Secret{fuzzed.Regions[1].Treasurer}, fuzzed.Regions[1].Registrars...)...)))
	}
	f.Fuzz(func(t *testing.T, proposal []byte) {
		r := loneReplica(t)
		if err := applyNext(r, proposal, proposal, ProposeStatement()); err != nil && !errors.Is(err, errNewerProposal) {
			t.Fatal(err)
		}
		err := r.Store.View(func(view *store.View) error {
			if totals := view.Totals(); totals.Issued != 100 || totals.Balances+totals.Pending > 103 {
				t.Errorf("the totals are %+v", totals)
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}
