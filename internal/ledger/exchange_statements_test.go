package ledger_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

// Whoever holds lone certificates chooses which to hand in, and so how many gaps there are.
func TestAStatementStaysSmallHoweverManyGapsThereAre(t *testing.T) {
	const gaps = 1500
	network := ledgertest.New(40)
	home := network.Ledgers[1]
	source := certificatetest.NewSource(network.Network, 1, home.ID, exports)
	for range 2 * gaps {
		source.Export(certificate.Export{Payer: 1, Payee: charter.Treasury, Amount: 1})
	}
	under := source.Checkpoint(source.Size())
	for gap := range uint64(gaps) {
		home.Unload([][]byte{source.SliceUnder(under, 2*gap+1, 2*gap+2)})
	}
	pair := home.Statement(network.Now).Pair(1)
	listed := pair.ExportsReceived
	if listed.Len()*2*39 > 1<<16 || !listed.Contains(1) || !listed.Contains(2*gaps-1) {
		t.Errorf("it lists %d intervals: too many for every stream to have, or not the oldest and the newest", listed.Len())
	}
	for in := range listed.All() {
		if in.Len() != 1 || in.First%2 == 0 {
			t.Fatalf("it acknowledges %v, which never came", in)
		}
	}
	if pair.Imported.Count != gaps || listed.Count()+pair.RefusedEarly != gaps {
		t.Errorf("%d were imported, %d are listed, and %d are said not to be", pair.Imported.Count, listed.Count(), pair.RefusedEarly)
	}
}
