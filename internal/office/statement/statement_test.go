package statement

import (
	"bytes"
	"encoding/csv"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

const day = 86_400_000

// awkwardLines start in mid-history, and their clock steps back across midnight.
var awkwardLines = []client.Line{
	{Seq: 7, Time: 20_000 * day, Kind: "received", Amount: 1_500, Balance: 2_500, Counterparty: "holm-1-abcd", Memo: "=1+1"},
	{Seq: 8, Time: 19_990 * day, Kind: "paid", Amount: -2_000, Balance: 500, Counterparty: "holm-1-abcd", Memo: " -2;+cmd|' /C calc'"},
	{Seq: 9, Time: 20_001 * day, Kind: "key_added", Balance: 500},
	{Seq: 10, Time: 20_001 * day, Kind: "corrected", Amount: 1, Balance: 501, Memo: "x  ; date:1999-01-01 [1999/1/1]"},
}

func TestHledgerAcceptsAJournalAndWouldCatchAWrongOne(t *testing.T) {
	for _, decimals := range []int{0, 2, 3} {
		for _, lines := range [][]client.Line{awkwardLines, slices.Delete(slices.Clone(awkwardLines), 1, 2)} {
			var journal bytes.Buffer
			WriteJournal(&journal, charter.Currency{Code: "KSD", Decimals: decimals}, "skerry-1-abcd", slices.Values(lines), func(client.Line) bool { return false }, true)
			hledger := exec.Command("hledger", "-f", "-", "check", "ordereddates")
			hledger.Stdin = bytes.NewReader(journal.Bytes())
			output, err := hledger.CombinedOutput()
			whole := len(lines) == len(awkwardLines)
			if whole && err != nil || !whole && !bytes.Contains(bytes.ToLower(output), []byte("assertion")) {
				t.Errorf("hledger (make test installs it): %v\n%s\n%s", err, output, &journal)
			}
		}
	}
}

func TestNoMemoBecomesAFormula(t *testing.T) {
	var text bytes.Buffer
	WriteCSV(&text, charter.Currency{Code: "KSD", Decimals: 2}, slices.Values(awkwardLines))
	rows, err := csv.NewReader(&text).ReadAll()
	if err != nil || len(rows) != 1+len(awkwardLines) {
		t.Fatalf("%d rows: %v", len(rows), err)
	}
	for _, row := range rows {
		for cell := range strings.SplitSeq(row[len(row)-1], ";") {
			if strings.IndexAny(strings.TrimSpace(cell), "=+-@") == 0 {
				t.Errorf("a spreadsheet would run %q", cell)
			}
		}
	}
}
