package web_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// column returns the cells under a heading.
func column(rows [][]string, heading string) (cells []string) {
	for _, row := range rows[1:] {
		cells = append(cells, row[slices.Index(rows[0], heading)])
	}
	return cells
}

func (b tab) downloadAddsUpTo(takings int) (rows [][]string) {
	b.Helper()
	rows = b.download()
	sum := 0
	for _, cell := range column(rows, "takings") {
		sum += must(strconv.Atoi(strings.Replace(cell, ".", "", 1)))(b.T)
	}
	if sum != takings {
		b.Errorf("the download's takings are %d, and the screen's %d: %q", sum, takings, rows)
	}
	return rows
}

func (w *world) treasuryPays(to member, amount charter.Amount, memo string) {
	pay := order.Pay{To: must(w.Charter.ParseAddress(to.address))(to.T), Amount: amount, Memo: memo}
	must(w.skerry.Client().As(w.skerry.Treasurer).Send(to.Context(), charter.Treasury, order.NewID(), pay))(to.T)
}

func TestTheDownloadCanBeReconciledWithTheScreen(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	// Whichever of the two is further from midnight.
	zone, offset := "Asia/Kathmandu", "UTC+05:45"
	if time.Now().UTC().Hour() >= 14 {
		zone, offset = "Pacific/Marquesas", "UTC-09:30"
	}
	must(chromedp.Call(till.ctx, emulation.SetTimezoneOverride, emulation.SetTimezoneOverrideParams{TimezoneID: zone}))(t)
	till.reload()
	w.pays(ada, bram, 12_40, "herring")
	w.pays(bram, ada, 30_00, "rent")
	w.treasuryPays(bram, 1000_00, "a grant")
	till.press("Refund")
	till.see("Was paid") // The counter has an amount too.
	till.fill("Amount", "0.40")
	till.press("Give the refund")
	till.see("Refunded 0.40")
	till.press("Close")
	till.see("12.00 KSD", "1 payment: 12.40", "Refunded: 0.40")

	rows := till.downloadAddsUpTo(12_00)
	if got, want := column(rows, "counts_as"), []string{"other", "sale", "other", "other", "refund"}; !slices.Equal(got, want) {
		t.Errorf("the lines count as %q, want %q", got, want)
	}
	sold := must(time.Parse(time.DateTime+"UTC-07:00", column(rows, "time")[1]+column(rows, "time_zone")[1]))(t)
	if column(rows, "time_zone")[1] != offset || time.Since(sold).Abs() > 30*time.Minute {
		t.Errorf("in %s the sale is dated %q", zone, rows[2])
	}
	till.see(sold.Format("15:04") + " · " + ada.address)
}

func TestASaleThatATreasuryPaysIsLikeAnyOther(t *testing.T) {
	w := calm(t)
	bram := w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.charge("12.40", "Tea for the office")
	w.treasuryPays(bram, 12_40, till.memo())
	till.see("Paid 12.40", "1 payment: 12.40")
	till.downloadAddsUpTo(12_40)
	till.press("Refund")
	till.press("Give the refund")
	till.see("Refunded 12.40")
	bram.has(100_00)
}

func TestATillSaysThatItsAccountIsFrozenOrClosed(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	w.register(t, w.skerry, order.Freeze{Account: bram.account, Frozen: true})
	w.pays(ada, bram, 1_00, "")
	till.see("It can be paid, but cannot refund", "1 payment: 1.00")

	till.charge("12.40", "Herring")
	w.register(t, w.skerry, order.Close{Account: bram.account})
	till.see("Closed", "nobody can pay it")
	till.lacks("Live", "Waiting for payment")
	till.await(`return !document.querySelector(".qr")`)
	till.press("Back to the till")
	till.fill("Amount", "5")
	till.press("Show the code")
	till.await(`return document.querySelector(".complaint").innerText.includes("is closed")`)
	bram.see("This account is closed")
	bram.await(`return !document.querySelector("[href='#receive']")`)
}

// The trustees take back one of two payments, by a line that names neither. Here a payment's line is made to look like it.
func TestATillDoesNotAskForARefundThatTheTrusteesMayHaveMade(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.charge("20", "Oars")
	till.await(`const parse = JSON.parse;
		return (JSON.parse = (text) => {
			const data = parse(text);
			return data?.memo === %s ? { ...data, kind: "corrected", amount: -data.amount } : data;
		})`, ledger.SettlementMemo)
	w.pays(ada, bram, 20_00, till.memo())
	w.pays(ada, bram, 20_00, till.memo())
	till.see("overpaid by 20.00")
	w.pays(ada, bram, 20_00, ledger.SettlementMemo)
	till.see("May have been taken back", "Corrections have charged 20.00 KSD today")
	till.lacks("overpaid")
}

func TestMemosThatASpreadsheetKnowsAsValuesStayText(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, strings.Repeat("Bram and daughters ", 4))
	till := bram.tab
	till.open(bram.origin + "/till")
	till.press("Take payments into")
	want := []string{"", "'true", "'FALSE", "'#N/A", "'#DIV/0!", "true cod"}
	for _, memo := range want[1:] {
		w.pays(ada, bram, 1_00, strings.TrimPrefix(memo, "'"))
	}
	till.see("5 payments")
	if got := column(till.download(), "memo"); !slices.Equal(got, want) {
		t.Errorf("the memos are %q, want %q", got, want)
	}
	till.await(`const { scrollWidth, clientWidth } = document.querySelector(".shopfront .badge"); return scrollWidth <= clientWidth`)
}
