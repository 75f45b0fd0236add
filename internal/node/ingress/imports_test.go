package ingress

import (
	"strings"
	"testing"
	"testing/synctest"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/replica/replicatest"
)

// sharing returns how many of three such parts go in one proposal.
func sharing(part replica.Part) int {
	queue := make(chan queuedSlice, 3)
	for range cap(queue) {
		queue <- queuedSlice{Part: part}
	}
	var load importBatch
	load.fill(queue)
	return len(load.slices)
}

func TestOutcomesShareAProposalOnlyIfTheySettleLittle(t *testing.T) {
	for settled, want := range map[uint64]int{10: 3, certificate.MaxJudged: 1} {
		source := certificatetest.NewSource(replicatest.Network, 2, 1, certificate.Controls)
		source.Control(certificate.Outcome{Judged: certificate.Head{Size: settled}, Runs: []certificate.Run{{Count: settled}}})
		parts, _, err := replicatest.Lone(t).Screen(source.Slice(0, 1))
		if err != nil || len(parts) != 1 {
			t.Fatalf("%d parts, and %v", len(parts), err)
		}
		if got := sharing(parts[0]); got != want {
			t.Errorf("%d outcomes of %d exports each share a proposal, and not %d", got, settled, want)
		}
	}
}

func TestThreeFullSlicesShareAProposalUnlessTheirMemosAreLong(t *testing.T) {
	for memo, want := range map[int]int{0: 3, 16: 3, certificate.MaxMemo: 2} {
		source := certificatetest.NewSource(replicatest.Network, 2, 1, certificate.Exports)
		count := min(certificate.MaxRecords, 256<<10/(memo+20))
		for range count {
			source.Export(certificate.Export{Amount: 1, Memo: strings.Repeat("m", memo)})
		}
		parts, _, err := replicatest.Lone(t).Screen(source.Slice(0, uint64(count)))
		if err != nil || len(parts) != 1 {
			t.Fatalf("%d parts, and %v", len(parts), err)
		}
		if got := sharing(parts[0]); got != want {
			t.Errorf("%d slices with memos of %d bytes share a proposal, and not %d", got, memo, want)
		}
	}
}

func TestASliceWaitsForCompanyOnlyWhileAnotherIsUnderWay(t *testing.T) {
	local := replicatest.Lone(t)
	synctest.Test(t, func(t *testing.T) {
		n := NewImports(configFor(t, local))
		proposed := make(chan func(any, error), 2*maxImportBatches)
		go n.proposeBatches(func(_ []byte, _ consensus.Lane, done func(any, error)) { proposed <- done })
		answers := make(chan replica.Imported, 100)
		offer := func(slices, wantUnderWay int) {
			t.Helper()
			for range slices {
				n.importing <- queuedSlice{Part: replica.Part{Weight: fullLoad / 2}, done: answers}
			}
			if synctest.Wait(); len(proposed) != wantUnderWay {
				t.Fatalf("%d proposals are under way, and not %d", len(proposed), wantUnderWay)
			}
		}
		offer(1, 1)
		offer(1, 1) // It waits,
		offer(1, 2) // until its load is full,
		offer(1, 2)
		(<-proposed)(nil, consensus.ErrBusy)
		(<-proposed)([]replica.Imported{{}, {}}, consensus.ErrResent)
		offer(0, 1) // or nothing is ahead of it.
		offer(2*maxImportBatches, maxImportBatches)
		for _, want := range []error{replica.ErrUnknown, nil, nil} {
			if answer := <-answers; answer.Err != want {
				t.Errorf("a slice was answered %v, and not %v", answer.Err, want)
			}
		}
	})
}

// A strainedLog is that of a node whose members wait.
type strainedLog struct{ idleLog }

func (strainedLog) Strained() bool { return true }

func TestAStrainedNodeProposesEachFullSliceAlone(t *testing.T) {
	local := replicatest.Lone(t)
	synctest.Test(t, func(t *testing.T) {
		config := configFor(t, local)
		config.Log = strainedLog{}
		n, proposed := NewImports(config), make(chan bool, maxImportBatches)
		go n.proposeBatches(func([]byte, consensus.Lane, func(any, error)) { proposed <- true })
		for range maxImportBatches {
			n.importing <- queuedSlice{Part: replica.Part{Weight: fullLoad / 4}}
		}
		if synctest.Wait(); len(proposed) != maxImportBatches {
			t.Errorf("%d slices went in %d proposals", maxImportBatches, len(proposed))
		}
	})
}
