package api

import (
	"encoding/json"
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func FuzzAFeedWritesALineJustAsTheHistoryDoes(f *testing.F) {
	skerry := ledgertest.New(2).Ledgers[0]
	payer := skerry.Member(`Zoë "<the baker>"`, 0).Account
	network := skerry.Charter()
	names := new(skerry.Names())
	memos := []string{"", "Paid by mistake. Please return " + network.Currency.Format(500) + ". Ref 1-2-3", "eggs #1a2b", "eggs #00c0ffee", `"<a\b>" & c`, "две рыбы\u2028", "\n\ndata: \x7f\xff"}
	for kind := range uint8(ledger.Inspected + 1) {
		for i, memo := range memos {
			f.Add(kind, uint16(i%4), uint64(i), int64(2-i), memo, i%2 == 0)
		}
	}
	f.Fuzz(func(t *testing.T, kind uint8, region uint16, index uint64, amount int64, memo string, restored bool) {
		posting := ledger.Posting{
			Seq: index + 1, Time: 1_800_000_000_000, Kind: ledger.PostingKind(kind), Amount: charter.Amount(amount), Balance: 7,
			Counterparty: charter.Address{Region: charter.RegionID(region), Account: payer}, Order: order.ID{byte(index)}, Index: index, Memo: memo,
		}
		history := ""
		if restored {
			history = "g2"
		}
		meant := plainGloss(network.Currency, 1, &posting)
		line := lineOf(network, names, 1, history, &posting, meant)
		data, _ := json.Marshal(line)
		var got piece
		got.addLine(network, names, 1, history, &posting, meant)
		if want := fmt.Sprintf("id: %s\ndata: %s\n\n", line.Cursor(), data); string(got.text) != want {
			t.Errorf("got\n%swant\n%s", got.text, want)
		}
	})
}
