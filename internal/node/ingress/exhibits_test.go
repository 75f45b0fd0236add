package ingress

import (
	"sync"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/replica/replicatest"
	"kestrelsound.coop/islandline/order"
)

// days is how many small slices arrive late, each under a checkpoint of its own day.
const days = 4

// lateDays returns a replica that holds two slices, and earlier ones whose checkpoints lie in those two by turns.
func lateDays(t *testing.T) (local *replica.Replica, held, late [][]byte) {
	source := certificatetest.NewSource(replicatest.Network, 2, 1, certificate.Exports)
	for range 300 {
		source.Export(certificate.Export{Amount: 1})
	}
	local, held = replicatest.Lone(t), [][]byte{source.Slice(100, 200), source.Slice(200, 300)}
	if err := replicatest.ApplyNext(local, replica.ProposeSlices(held...)); err != nil {
		t.Fatal(err)
	}
	for day := range uint64(days) {
		late = append(late, source.SliceUnder(source.Checkpoint(150+day%2*100+day), 10*day, 10*day+10))
	}
	return local, held, late
}

func closeVolume(t *testing.T, local *replica.Replica) {
	number, _ := local.Store.OpenVolumeBytes()
	if err := replicatest.ApplyNext(local, replica.ProposeCloseVolume(number)); err != nil {
		t.Fatal(err)
	}
}

// importTogether imports slices at once, and returns the proposals that took. It stands in for
// the log, and for a batch that is slow to leave. It calls meanwhile once all have been screened.
func importTogether(t *testing.T, local *replica.Replica, raws [][]byte, meanwhile func()) (proposals [][]byte) {
	n := NewImports(configFor(t, local))
	var importers sync.WaitGroup
	for _, raw := range raws {
		importers.Go(func() {
			if counts, err := n.Import(t.Context(), raw); err != nil || counts.Credited+counts.Refused+counts.Control == 0 {
				t.Errorf("a slice came to %+v, and %v", counts, err)
			}
		})
	}
	for left := len(raws); left > 0; {
		var batch importBatch
		for len(batch.slices) < left && !batch.full() {
			batch.add(<-n.importing)
		}
		if len(proposals) == 0 {
			meanwhile()
		}
		proposals = append(proposals, batch.proposal())
		results := applyPrepared(t, local, batch.proposal())
		for i := range results {
			if replica.WantedBy(results[i:]) == nil {
				left--
			}
		}
		batch.answer(results, nil)
	}
	importers.Wait()
	return proposals
}

func applyPrepared(t *testing.T, local *replica.Replica, proposal []byte) []replica.Imported {
	entry := consensus.Entry{Index: local.Store.Applied().Index + 1, Proposals: [][]byte{proposal}, Prepared: []any{local.Prepare(proposal)}}
	results, err := local.Apply(consensus.Run{Entries: []consensus.Entry{entry}, Index: entry.Index})
	if err != nil {
		t.Fatal(err)
	}
	return results[0].([]replica.Imported)
}

func TestSlicesThatWantExhibitsBringThemAtOnceAndShareAProposal(t *testing.T) {
	local, held, late := lateDays(t)
	closeVolume(t, local)
	proposals := importTogether(t, local, late, func() {})
	if len(proposals) != 1 {
		t.Fatalf("%d slices took %d proposals", days, len(proposals))
	}
	if shown, _, _ := replica.SplitExhibits(proposals[0]); shown.SliceBytes() != uint64(len(held[0])+len(held[1])) {
		t.Errorf("exhibits of %d and %d bytes, each wanted twice, came to %d", len(held[0]), len(held[1]), shown.SliceBytes())
	}
}

func TestSlicesBringNoExhibitsOfTheOpenVolume(t *testing.T) {
	local, _, late := lateDays(t)
	proposals := importTogether(t, local, late, func() {})
	if shown, _, _ := replica.SplitExhibits(proposals[0]); len(proposals) != 1 || shown != nil {
		t.Errorf("%d slices took %d proposals, the first with exhibits: %t", days, len(proposals), shown != nil)
	}
}

func TestSlicesGoAgainTogetherIfAVolumeClosesAfterTheyWereScreened(t *testing.T) {
	local, _, late := lateDays(t)
	if proposals := importTogether(t, local, late, func() { closeVolume(t, local) }); len(proposals) != 2 {
		t.Errorf("%d slices took %d proposals", days, len(proposals))
	}
}

func TestPlainCancelRequestsShareAProposal(t *testing.T) {
	source := certificatetest.NewSource(replicatest.Network, 2, 1, certificate.Controls)
	for index := range uint64(100) {
		source.Control(certificate.CancelRequest{Index: index, Amount: 1})
	}
	parts, _, err := replicatest.Lone(t).Screen(source.Slice(0, source.Size()))
	if err != nil || len(parts) != 1 {
		t.Fatalf("%d parts, and %v", len(parts), err)
	}
	if got := sharing(parts[0]); got != 3 {
		t.Errorf("%d slices of a hundred plain requests share a proposal", got)
	}
}

func TestRequestsAboutStrandedExportsBringTheirSliceAtOnce(t *testing.T) {
	const stranded = 100
	network := ledgertest.Found(chartertest.New("fuzz", 2)) // It is that of replicatest, and may be amended.
	here, there, local := network.Ledgers[0], network.Ledgers[1], replicatest.Lone(t)
	payer := there.Member("payer", stranded)
	for range stranded {
		payer.Order(order.Pay{To: charter.Address{Region: here.ID}, Amount: 1})
	}
	credited, restart := there.Slice(here, certificate.Exports, 0, stranded), network.NewGeneration(there.ID)
	if err := replicatest.ApplyNext(local, replica.ProposeSlices(credited), local.WithEntropy(replica.ProposeNotice(restart))); err != nil {
		t.Fatal(err)
	}
	closeVolume(t, local)
	there.Unload([][]byte{restart})
	parts, _, err := local.Screen(there.Load(here, certificate.Controls)[0])
	if err != nil || len(parts) != 1 || parts[0].Wants == nil {
		t.Fatalf("%d parts, which may want nothing, and %v", len(parts), err)
	}
	proposals := importTogether(t, local, [][]byte{parts[0].Raw}, func() {})
	if shown, _, _ := replica.SplitExhibits(proposals[0]); len(proposals) != 1 || shown.SliceBytes() != uint64(len(credited)) {
		t.Errorf("it took %d proposals, the first with %d bytes of exhibits", len(proposals), shown.SliceBytes())
	}
}
