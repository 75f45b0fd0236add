package web_test

import (
	"strings"
	"testing"
)

// A code's id is the same on every device, so a second phone signs the forgotten payment afresh.
func TestAForgottenSaleAbroadIsNeitherPaidAgainNorCalledUnpaid(t *testing.T) {
	w := must(newWorld())(t) // No other test could share a world that forgets.
	t.Cleanup(func() { w.Close() })
	ada, bram, cai := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram"), w.enrol(t, w.holm, "Cai")
	second, stall, shop := ada.anotherDevice(), bram.till(), cai.till()
	w.pays(cai, bram, 5_00, "rope")
	stall.see("1 payment: 5.00")
	w.run(t, "backup", "make", "--allow-own-disk", "--region", "skerry", "backup")
	_, page, _ := strings.Cut(shop.charge("20", "Oars"), "/wallet")
	link := ada.origin + "/wallet" + page
	ada.open(link)
	ada.press("Pay 20.00")
	shop.see("Paid 20.00")
	ada.open("about:blank")
	second.open("about:blank")
	fence := w.restoreSkerry(t, "backup")
	w.decree(t, "amend", "skerry", "--restart", "--fence", fence, "--destroyed")
	w.decree(t, "reconcile", "skerry", "--fence", fence)

	stall.reload()
	stall.see("Live", "1 payment: 5.00")
	stall.press("Refund")
	stall.press("Give the refund")
	stall.see("Not accepted", "sends no money to holm until")
	second.open(link)
	second.press("Pay 20.00")
	second.see("Not accepted", "sends no money to holm until")

	w.correctSkerry(t)
	second.press("Try again")
	second.press("Pay 20.00")
	second.see("Cannot be confirmed", "Ask whether it arrived")
	ada.open(link)
	ada.see("Cannot be confirmed")
	ada.has(80_00)
}
