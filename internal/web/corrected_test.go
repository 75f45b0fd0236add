package web_test

import (
	"context"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// settlesAt waits until a member's account has this balance and nothing on its way.
func (m member) settlesAt(balance charter.Amount) {
	m.Helper()
	nodetest.Eventually(m.T, "the account settles", func(ctx context.Context) bool {
		account, err := m.ledger.Account(ctx, m.account)
		return err == nil && account.Balance == balance && len(account.Pending) == 0
	})
}

func (m member) newestLine() uint64 { return must(m.ledger.Account(m.Context(), m.account))(m.T).Seq }

func TestThePagesReadWhatACorrectionBooks(t *testing.T) {
	w := must(newWorld())(t)
	t.Cleanup(func() { w.Close() })
	ada, bram, cai := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram"), w.enrol(t, w.holm, "Cai")
	ada.canTravel()
	ada.loadPurse(w.holm, "50.00")
	ada.leave(nil)
	ada.see("Ready to spend there 50.00")
	ada.settlesAt(50_00)
	ada.open("about:blank")
	till := bram.till()
	w.pays(cai, bram, 20_00, "nets")
	till.see("nets")
	nets := bram.newestLine()
	cai.settlesAt(80_00)
	w.run(t, "backup", "make", "--allow-own-disk", "--region", "skerry", "backup")

	ada.orders(order.SendHome{Region: w.holm.ID})
	ada.settlesAt(100_00) // Holm hears of that no later than of Cai's next payment.
	till.charge("30", "Rope")
	memo := till.memo()
	till.press("The money is coming by boat")
	till.see("Not here yet")
	w.pays(cai, bram, 30_00, memo)
	till.see("Arrived")
	bram.orders(order.Refund{Posting: nets, Amount: 5_00})
	till.closeDay(bram.origin, "2 payments 50.00 KSD Refunded 5.00", "Closing 1")
	bram.orders(order.Refund{Posting: nets, Amount: 15_00})
	bram.settlesAt(130_00)
	cai.settlesAt(70_00)

	fence := w.restoreSkerry(t, "backup")
	w.decree(t, "amend", "skerry", "--restart", "--fence", fence, "--destroyed")
	w.decree(t, "reconcile", "skerry", "--fence", fence)
	till.open(bram.origin + "/till#awaited")
	till.see("Ledger restored")
	w.correctSkerry(t)
	till.see("May have arrived", "Ask before you charge again")

	till.open(bram.origin + "/till")
	till.see("2 payments: 50.00", "Refunded: 20.00", "1 in doubt")
	till.lacks("Corrections have charged")
	till.closeDay(bram.origin, "0 payments 0.00 KSD Refunded 15.00", "Closing 2")
	till.press("Back to the till")

	w.cutOff(w.skerry)
	till.press("Refund")
	till.see("Was paid 30.00")
	till.press("Give the refund")
	till.see("On its way 30.00")

	ada.open(ada.origin + "/")
	ada.leave(w.holm)
	ada.see("Came home")
	ada.sumsAre("100.00", "0.00")
}

func TestASaleThatIsUnloadedAgainIsInOneClosing(t *testing.T) {
	unloadsAClosedSaleAgain(t, func(tab, member) {})
}

func TestASaleThatTheLastReleaseClosedIsInOneClosingThoughUnloadedAgain(t *testing.T) {
	if knownbug.StillFails(t, "an-old-closings-sale-counts-again-when-unloaded-again", "the wool is in two closings") {
		return
	}
	unloadsAClosedSaleAgain(t, tab.keepsClosingsAsOfOld)
}

func unloadsAClosedSaleAgain(t *testing.T, afterClosing func(till tab, stall member)) {
	w := must(newWorld())(t)
	t.Cleanup(func() { w.Close() })
	bram, cai := w.enrol(t, w.skerry, "Bram"), w.enrol(t, w.holm, "Cai")
	till := bram.till()
	w.cutOff(w.skerry)
	rollBack := w.snapshotSkerry(t)
	w.pays(cai, bram, 70_00, "wool")
	sail(t, w.holm, w.skerry)
	bram.settlesAt(170_00)
	till.closeDay(bram.origin, "1 payment 70.00", "Closing 1")
	afterClosing(till, bram)
	rollBack()
	w.treasuryPays(bram, 1_00, "a grant") // It takes the wool's number.
	w.pays(cai, bram, 5_00, "yarn")
	sail(t, w.holm, w.skerry)
	bram.settlesAt(176_00)
	till.open(bram.origin + "/till#close")
	till.see("Close it now")
	if strings.Contains(till.text(), "Takings 75.00") {
		t.Fatal("the wool is in two closings")
	}
	till.see("1 payment 5.00 KSD Refunded 0.00 KSD Takings 5.00 KSD Other money in or out 71.00")
}
