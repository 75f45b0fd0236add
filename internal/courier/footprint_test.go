package courier

import (
	"io"
	"os"
	"regexp"
	"strconv"
	"testing"

	"kestrelsound.coop/islandline/internal/node/nodetest"
)

// documentedBytes returns a figure from the manual's table for sizing a disk.
func documentedBytes(t *testing.T, row string) int64 {
	manual, err := os.ReadFile("../../docs/install.md")
	check(t, err)
	found := regexp.MustCompile(`(?m)^\| ` + regexp.QuoteMeta(row) + ` \| (\d+) \|$`).FindSubmatch(manual)
	if found == nil {
		t.Fatalf("the manual has no figure for %q", row)
	}
	bytes, err := strconv.ParseInt(string(found[1]), 10, 64)
	check(t, err)
	return bytes
}

// storedBytes counts each row and each page of history once, with none of Pebble's garbage.
func (i *island) storedBytes(t *testing.T) int64 {
	nodetest.CatchUp(t, i.Nodes[1])
	snapshot, err := i.Nodes[1].Store.Snapshot()
	check(t, err)
	defer snapshot.Close()
	written, err := snapshot.WriteTo(io.Discard)
	check(t, err)
	return written
}

// While a link is up, ordinary trade crosses one payment to a parcel, and each end keeps every
// slice for ever, with its checkpoint and its proof.
func TestTradeOnALiveLinkTakesNoMoreDiskThanTheManualSays(t *testing.T) {
	const payments = 20
	// A stream of a million records has proofs that are so much longer than this one's.
	const longerProofBytes = 220
	home, away := pair(t)
	window(true, home, away)
	cross := func(count int) {
		for range count {
			before := away.balance()
			home.export(away.ID, 1, noMemo)
			away.awaitBalance(before + 1)
			home.awaitSettled()
		}
	}
	cross(5) // Statements and secrets are in place after this.
	exporter, importer := home.storedBytes(t), away.storedBytes(t)
	cross(payments)
	for row, grown := range map[string]int64{
		"An export that crosses alone, once settled": home.storedBytes(t) - exporter,
		"An import that crosses alone":               away.storedBytes(t) - importer,
	} {
		each, said := grown/payments+longerProofBytes, documentedBytes(t, row)
		t.Logf("%s: %d bytes", row, each)
		if each > said {
			t.Errorf("%s keeps %d bytes, and the manual says %d", row, each, said)
		}
	}
}
