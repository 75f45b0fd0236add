package web_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

func (b tab) onAPhone() { b.do(chromedp.EmulateViewport(360, 740)) }

func TestATraderFindsAnySaleAndRefundsWhatIsLeftOfIt(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	w.pays(ada, bram, 12_40, "herring")
	for range 200 { // It is no longer on the first screen.
		w.pays(ada, bram, 1, "a sweet")
	}
	till := bram.till()
	till.onAPhone()
	till.see("201 payments")
	till.lacks("herring")
	till.press("Past sales")
	till.see("0 sales found", "Closing balance 0.00")
	till.look("past-none")
	find := func() {
		till.open(bram.origin + "/till#past?first=2020-01-01&last=2100-01-01")
		till.see("201 payments 14.40")
		till.fill("Name, memo", "ada herring")
		till.press("Show")
		till.see("1 sale found")
	}
	find()
	till.look("past")
	till.press("Refund")
	till.see("Left to refund 12.40")
	till.fill("Amount", "2.40")
	till.press("Give the refund")
	till.see("Refunded 2.40")
	find()
	till.see("2.40 refunded")
	till.press("Refund")
	till.see("Left to refund 10.00")
	till.look("refund")
	till.press("Give the refund")
	till.see("Refunded 10.00")
	ada.has(98_00)

	till.open(bram.origin + "/till#past?first=2020-01-01")
	till.see("Refunded 12.40", "Takings 2.00", "Other money in or out 100.00", "Closing balance 102.00")
	if rows := till.download(); len(rows) != 1+1+201+2 {
		t.Errorf("the download has %d rows", len(rows))
	}
}

func TestEachSaleIsInOneClosing(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.onAPhone()
	till.look("counter")
	w.pays(ada, bram, 12_40, "herring")
	till.press("Close the day")
	till.see("1 payment 12.40")
	w.pays(ada, bram, 3_00, "late")
	till.press("Close it now")
	till.see("Closing 1", "Takings 12.40", "Closing balance 112.40")
	till.look("closing")

	till.open(bram.origin + "/till#close")
	till.see("1 payment 3.00", "Opening balance 112.40", "Earlier closings")
	till.look("close")
	till.press("Close it now")
	till.see("Closing 2")
	if rows := till.download(); !slices.Equal(column(rows, "takings"), []string{"3.00"}) {
		t.Errorf("the second closing has %q", rows)
	}
}

func closingsOutlastARestore(t *testing.T, w *world, backup, restore func()) {
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	closeDay := func(sales, title string) {
		till.open(bram.origin + "/till#close")
		till.see("Close it now", sales)
		till.press("Close it now")
		till.see(title)
	}
	w.pays(ada, bram, 12_40, "kept")
	closeDay("1 payment 12.40", "Closing 1")
	backup()
	w.pays(ada, bram, 3_00, "forgotten")
	closeDay("1 payment 3.00", "Closing 2")
	ada.open("about:blank")
	restore()

	till.press("Download")
	till.see("A restore has forgotten")
	ada.review(bram.address, "5", "takes the forgotten line's number")
	ada.press("Pay 5.00")
	ada.see("Paid 5.00")
	closeDay("1 payment 5.00", "Closing 3")
	till.open(bram.origin + "/till#closing?number=1")
	till.see("Closing 1")
	if rows := till.download(); !slices.Equal(column(rows, "takings"), []string{"0.00", "12.40"}) { // His first money is no sale.
		t.Errorf("the first closing has %q", rows)
	}
}

func TestASaleThatAwaitsABoatIsListedUntilItArrives(t *testing.T) {
	w := rough(t)
	cai, bram := w.enrol(t, w.holm, "Cai"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.onAPhone()
	_, request, _ := strings.Cut(till.charge("9", "Oars"), "#")
	w.cutOff(w.holm)
	cai.open(cai.origin + "/wallet#" + request)
	cai.press("Pay 9.00")
	cai.await(`return location.hash.startsWith("#export")`)
	till.press("The money is coming by boat")
	till.see("Oars", "Not here yet")
	till.look("awaited")
	till.open(bram.origin + "/till")
	till.press("Awaiting a boat: 1")
	till.see("Not here yet")
	w.HealLinks()
	till.see("Arrived")
	till.press("Oars")
	till.see("Paid 9.00")
	till.open(bram.origin + "/till#awaited")
	till.press("Take off the list")
	till.see("None.")
}

func TestAShortCodePaysItsSaleOnce(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.onAPhone()
	link := till.charge("12.40", "Oars")
	till.look("sale")
	code := till.await(`return document.querySelector(".short").innerText`)
	ada.review(code, "12.30", "")
	ada.see("The code and the amount do not match")
	ada.review(strings.ToUpper(strings.ReplaceAll(code, "-", " ")), "12.40", "")
	ada.see("To Bram")
	ada.press("Pay 12.40")
	till.see("Paid 12.40")

	ada.open(link)
	ada.see("Paid 12.40")
	ada.review(code, "12.40", "")
	ada.see("Paid 12.40")
	ada.has(87_60)
}

func TestASaleThatOneDeviceScansAndAnotherTypesIsPaidOnce(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	tablet := ada.anotherDevice()
	till := bram.till()
	link := till.charge("12.40", "Oars")
	ada.open(link)
	ada.see("Memo Oars #")
	tablet.review(till.await(`return document.querySelector(".short").innerText`), "12.40", "")
	tablet.see("Check and pay")
	ada.press("Pay 12.40")
	till.see("Paid 12.40", "Oars")
	tablet.press("Pay 12.40")
	tablet.see("Paid 12.40")
	ada.has(87_60)
	tablet.see("It was not paid again")
}

// What a sale is for is no part of its id, so a link that misstates it must still settle the sale.
func TestATillKnowsASaleByItsReferenceAndSaysWhenTwoBuyersPaidIt(t *testing.T) {
	w := calm(t)
	ada, bram, cai := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram"), w.enrol(t, w.skerry, "Cai")
	till := bram.till()
	till.onAPhone()
	link := till.charge("12.40", "Oars")
	cai.review(till.await(`return document.querySelector(".short").innerText`), "12.40", "")
	ada.open(strings.Replace(link, "Oars", "Wool", 1))
	ada.press("Pay 12.40")
	till.see("Paid 12.40")
	till.lacks("overpaid")
	cai.press("Pay 12.40")
	till.see("overpaid by 12.40")
}
