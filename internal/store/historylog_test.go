package store

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/wire"
)

func TestALineKeepsItsMeaningAndAPlainOneTakesNoMoreRoomForThat(t *testing.T) {
	const at = historyStart + 9
	older := ledger.Posting{Account: 7, Kind: ledger.Imported, Amount: 5, Balance: 6, Index: 8}
	plain, load := older, older
	plain.Explain(ledger.Meaning{})
	load.Explain(ledger.Meaning{Purpose: certificate.Purse})
	var read link // One serves for a whole page.
	var sizes []int
	for _, line := range []ledger.Posting{load, plain, older} {
		record := appendLink(nil, at, &line, historyStart, 0)
		in := wire.NewReader(record)
		if read.read(in, at); in.Close() != nil || read.Posting != line {
			t.Errorf("%+v reads as %+v", line, read.Posting)
		}
		sizes = append(sizes, len(record))
	}
	if sizes[1] != sizes[2] {
		t.Errorf("a plain line takes %d bytes, and took %d", sizes[1], sizes[2])
	}
}
