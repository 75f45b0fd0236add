package web_test

import (
	"fmt"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// yesterday is the query for the day that endDay has ended.
const yesterday = "first=2000-01-01&last=2000-01-01"

// endDay has each later page of a member's till take this moment for midnight.
func (b tab) endDay(m member) {
	b.Helper()
	toSelf := order.Pay{To: must(m.world.Charter.ParseAddress(m.address))(b.T), Amount: 1}
	logTime := func() charter.Time {
		return must(m.ledger.Send(m.Context(), m.account, order.NewID(), toSelf))(b.T).Time
	}
	evening, midnight := logTime(), logTime()
	for midnight <= evening {
		midnight = logTime()
	}
	b.beforeEachPage(fmt.Sprintf(`Date.prototype.setHours = function (hours) {
		return %d + (this.getFullYear() === 2000 ? hours - 24 : hours) * 36e5 }`, midnight))
}

func TestPastSalesShowWhatHasBeenRefundedByNow(t *testing.T) {
	w := rough(t)
	ada, bram, cai := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram"), w.enrol(t, w.holm, "Cai")
	till := bram.till()
	w.pays(ada, bram, 30_00, "oars")
	oars := bram.newestSeq()
	bram.refunds(oars, 10_00)
	w.pays(cai, bram, 7_00, "wool")
	till.see("2 payments")
	w.cutOff(w.skerry)
	sent := must(bram.ledger.Send(t.Context(), bram.account, order.NewID(), nodetest.Dated(t, bram.ledger, bram.account, order.Refund{Posting: bram.newestSeq(), Amount: 7_00})))(t).Export
	till.endDay(bram)
	bram.refunds(oars, 20_00)
	must(bram.ledger.Send(t.Context(), bram.account, order.NewID(), order.Cancel{Destination: sent.Destination, Index: sent.Index}))(t)
	w.HealLinks()

	till.reload()
	till.see("No payments yet today", "Refunded: 13.00")
	till.open(bram.origin + "/till#past?" + yesterday)
	till.see("2 sales found", "oars 30.00 refunded", "Refunded 17.00")
	till.lacks("wool 7.00 refunded")
	till.press("Refund") // Only the wool has the button.
	till.see("Left to refund 7.00")
	till.open(bram.origin + "/till")
	till.see("A refund came back", cai.address+" +7.00")
}

func TestARefundOfAnEarlierDaysSaleHasARow(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	w.pays(ada, bram, 30_00, "oars")
	oars := bram.newestSeq()
	till.endDay(bram)
	bram.refunds(oars, 20_00)
	till.reload()
	till.see("Refunded: 20.00", "Refund of an earlier sale", ada.address+" −20.00")
}

func TestARequestAboutAMistakeIsNoSale(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	id := order.NewID()
	must(ada.ledger.Send(t.Context(), ada.account, id, order.Pay{To: must(w.Charter.ParseAddress(bram.address))(t), Amount: 40_00}))(t)
	w.pays(ada, bram, 1, "Paid by mistake. Please return 40.00 KSD. Ref "+id.String())
	w.pays(ada, bram, 2_00, "tar")
	till.see("2 payments: 42.00")
	till.downloadAddsUpTo(42_00)
	till.closeDay(bram.origin, "2 payments 42.00", "Closing 1")
}

func TestATradersOwnPurseIsNeitherACustomerNorATreasury(t *testing.T) {
	w := calm(t)
	bram := w.enrol(t, w.skerry, "Bram")
	bram.loadPurse(w.holm, "20")
	abroad := w.holm.Client().As(bram.secret)
	home := must(w.Charter.ParseAddress(bram.address))(t)
	purse := must(w.Charter.ParseAddress(must(abroad.FindAccounts(t.Context()))(t)[0]))(t).Account
	must(abroad.Send(t.Context(), purse, order.NewID(), order.Pay{To: home, Amount: 5_00}))(t)
	bram.see("85.00 KSD")
	till := bram.till()
	till.see("Download today")
	rows := till.downloadAddsUpTo(0)
	if got := column(rows, "counterparty"); len(got) != 3 || got[1] != "purse on holm" {
		t.Errorf("the counterparties are %q", got)
	}
	till.see("No payments yet today")
}

func TestGivingBackATreasurysGrantTakesNothingFromTheTakings(t *testing.T) {
	w := calm(t)
	bram := w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	w.treasuryPays(bram, 50_00, "a grant")
	bram.refunds(bram.newestSeq(), 50_00)
	w.treasuryPays(bram, 9_00, "Tea #0123abcd")
	bram.refunds(bram.newestSeq(), 2_00)
	till.see("1 payment: 9.00", "Refunded: 2.00")
	till.downloadAddsUpTo(7_00)
	till.closeDay(bram.origin, "Takings 7.00", "Closing 1")
}

func TestASaleThatIsPaidByShortCodeKeepsItsItem(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.charge("12.40", "Oars")
	memo := till.memo()
	ada.review(till.await(`return document.querySelector(".short").innerText`), "12.40", "")
	ada.press("Pay 12.40")
	till.see("Paid 12.40 KSD " + memo)
	till.open(bram.origin + "/till")
	till.see("1 payment", memo)
	if got := column(till.download(), "memo"); !slices.Contains(got, memo) {
		t.Errorf("the download's memos are %q", got)
	}
	till.open(bram.origin + "/till#past?q=oars")
	till.see("1 sale found", memo)
}

func TestATillPointsOutAPaymentOfItsPriceThatNamesNoSale(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	w.pays(ada, bram, 5_00, "")
	till.see("1 payment")
	till.charge("5", "Oars")
	w.pays(ada, bram, 5_00, "Another sale #0123abcd")
	till.see("2 payments")
	till.lacks("It may be for this sale")
	w.pays(ada, bram, 5_00, "")
	till.see("Ada ("+ada.address+") paid this amount", "It may be for this sale")
	till.lacks("Paid")
}
