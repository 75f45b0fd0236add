package node

import (
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
)

func TestOutcomesShareAProposalOnlyIfTheySettleLittle(t *testing.T) {
	for settled, want := range map[uint64]int{10: 3, certificate.MaxJudged: 1} {
		source := certificatetest.NewSource(fuzzed, 2, 1, certificate.Controls)
		source.Control(certificate.Outcome{Judged: certificate.Head{Size: settled}, Runs: []certificate.Run{{Count: settled}}})
		parts, _, err := loneReplica(t).Screen(source.Slice(0, 1))
		if err != nil || len(parts) != 1 {
			t.Fatalf("%d parts, and %v", len(parts), err)
		}
		n, slice := &Node{importing: make(chan queuedSlice, 2)}, queuedSlice{Part: parts[0]}
		n.importing <- slice
		n.importing <- slice
		if got := len(n.loadUp(slice)); got != want {
			t.Errorf("%d outcomes of %d exports each share a proposal, and not %d", got, settled, want)
		}
	}
}

func TestTwoFullSlicesShareAProposalUnlessTheirMemosAreLong(t *testing.T) {
	for memo, want := range map[int]int{0: 2, 16: 2, certificate.MaxMemo: 1} {
		source := certificatetest.NewSource(fuzzed, 2, 1, certificate.Exports)
		count := min(certificate.MaxRecords, 256<<10/(memo+20))
		for range count {
			source.Export(certificate.Export{Amount: 1, Memo: strings.Repeat("m", memo)})
		}
		parts, _, err := loneReplica(t).Screen(source.Slice(0, uint64(count)))
		if err != nil || len(parts) != 1 {
			t.Fatalf("%d parts, and %v", len(parts), err)
		}
		n, slice := &Node{importing: make(chan queuedSlice, 2)}, queuedSlice{Part: parts[0]}
		n.importing <- slice
		n.importing <- slice
		if got := len(n.loadUp(slice)); got != want {
			t.Errorf("%d slices with memos of %d bytes share a proposal, and not %d", got, memo, want)
		}
	}
}
