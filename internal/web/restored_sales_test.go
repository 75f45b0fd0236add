package web_test

import (
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/order"
)

// reopenSkerry restores it from a backup, and lifts the fence.
func (w *world) reopenSkerry(t *testing.T, backup string) {
	fence := w.restoreSkerry(t, backup)
	w.decree(t, "amend", "skerry", "--restart", "--fence", fence, "--destroyed")
	w.decree(t, "reconcile", "skerry", "--fence", fence)
}

func TestALocalSaleThatIsPaidAgainAfterARestoreIsInOneClosing(t *testing.T) {
	w := must(newWorld())(t)
	t.Cleanup(func() { w.Close() })
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	w.run(t, "backup", "make", "--allow-own-disk", "--region", "skerry", "backup")
	id, herring := order.NewID(), order.Pay{To: must(w.Charter.ParseAddress(bram.address))(t), Amount: 12_40, Memo: "herring"}
	must(ada.ledger.Send(t.Context(), ada.account, id, herring))(t)
	till.see("herring")
	till.closeDay(bram.origin, "1 payment 12.40 KSD", "Closing 1")

	w.reopenSkerry(t, "backup")
	again := order.Order{Network: w.Charter.Network, Region: w.skerry.ID, Generation: 1, Account: ada.account, ID: id, Body: herring}
	must(ada.ledger.Submit(t.Context(), must(again.Sign(ada.secret))(t)))(t)
	bram.holds(112_40)
	till.closeDay(bram.origin, "0 payments 0.00 KSD", "Closing 2")
}

func TestAPhoneWithNoSignalPaysAfterARestore(t *testing.T) {
	if knownbug.StillFails(t, "a-restore-stops-phones-with-no-signal", "her code did not pay") {
		return
	}
	w := must(newWorld())(t)
	t.Cleanup(func() { w.Close() })
	ada, bram := w.enrolFlier(t, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.flightMode(true)
	w.run(t, "backup", "make", "--allow-own-disk", "--region", "skerry", "backup")
	w.reopenSkerry(t, "backup")
	till := bram.till()
	till.takeCode(ada.showCode(till.charge("5", "Oars")))
	till.await(`return /Paid 5.00|Not confirmed/.test(document.body.innerText)`)
	if !strings.Contains(till.text(), "Paid 5.00") {
		t.Error("her code did not pay")
	}
}
