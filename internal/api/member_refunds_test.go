package api

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/payback"
	"kestrelsound.coop/islandline/order"
)

// countedLines are one account's, and count how many are read.
type countedLines struct {
	all  []ledger.Posting
	read int
}

func (c *countedLines) add(p ledger.Posting) uint64 {
	p.Seq = uint64(len(c.all) + 1)
	c.all = append(c.all, p)
	return p.Seq
}

func (c *countedLines) After(_ charter.AccountID, seq uint64, limit int) []ledger.Posting {
	page := c.all[seq:min(int(seq)+limit, len(c.all))]
	c.read += len(page)
	return page
}

func (c *countedLines) Between(_ charter.AccountID, from, to charter.Time) (first, last uint64) {
	for _, p := range c.all {
		if from <= p.Time && p.Time < to {
			if last = p.Seq; first == 0 {
				first = p.Seq
			}
		}
	}
	return first, last
}

func TestRefundsOfOneOrdersRowsAreNamedWithoutReadingItAgainAndAgain(t *testing.T) {
	payer, payee := charter.Address{Region: 1, Account: 1}, charter.Address{Region: 1, Account: 2}
	lines, paid := new(countedLines), order.ID{0: 9}
	var rows []uint64
	for i := range order.MaxList {
		rows = append(rows, lines.add(ledger.Posting{Account: payee.Account, Kind: ledger.Received, Amount: charter.Amount(5 + i%2), Counterparty: payer, Order: paid, Time: 1}))
		if i%100 == 0 {
			lines.add(ledger.Posting{Account: payee.Account, Kind: ledger.Corrected, Amount: 5, Time: 1})
		}
	}
	var refunds []ledger.Posting
	want := map[order.ID]client.About{}
	for i, row := range rows {
		id := order.ID{1: byte(i), 2: byte(i >> 8)}
		lines.add(ledger.Posting{Account: payee.Account, Kind: ledger.RefundSent, Amount: -1, Counterparty: payer, Order: id, Index: row, Time: 2})
		refunds = append(refunds, ledger.Posting{Account: payer.Account, Kind: ledger.RefundReceived, Amount: 1, Counterparty: payee, Order: id, Time: 2})
		want[id] = client.About{Payment: payback.Name(paid, (len(rows)-1-i)/2), Amount: charter.Amount(5 + i%2)}
	}
	for _, direction := range []string{"oldest first", "newest first"} {
		var known memory[refundKey, client.About]
		for reader, most := range []int{8 * len(refunds), 0} {
			lines.read = 0
			r := refundReader{lines: lines, known: &known}
			for i := range refunds {
				if got := r.about(&refunds[i]); got != want[refunds[i].Order] {
					t.Fatalf("%s, refund %d is about %+v, want %+v", direction, i, got, want[refunds[i].Order])
				}
			}
			if lines.read > most {
				t.Errorf("%s, reader %d read %d lines for %d refunds, want at most %d", direction, reader, lines.read, len(refunds), most)
			}
		}
		slices.Reverse(refunds)
	}
}
