package web_test

import (
	"strings"
	"testing"
)

// showCode opens a till's link on a phone that has no network, and returns the code that it then shows.
func (b tab) showCode(link string) string {
	b.Helper()
	b.open(link)
	b.press("Show a code for")
	return b.code()
}

func (b tab) code() string {
	b.Helper()
	return b.await(`return document.querySelector("[data-code]").dataset.code`)
}

// takeCode is a scanner that types.
func (b tab) takeCode(code string) {
	b.Helper()
	b.await(`return (document.querySelector(".scanner").open = true)`)
	b.fill("The buyer's code", code)
	b.press("Take the code")
}

func TestAPhoneWithNoSignalPaysThroughTheTillsCameraAndLearnsOfItLater(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrolFlier(t, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.onAPhone()
	link := till.charge("12.69", "Oars")
	ada.flightMode(true)
	ada.open(link)
	ada.see("Pay by code", bram.address, "has not been checked")
	ada.look("by-code")
	ada.press("Show a code for 12.69")
	ada.see("Show this to the till", "Not confirmed yet")
	ada.look("code")
	ada.has(100_00)

	till.await(`const real = fetch;
		return (window.fetch = (...request) => real(...request).then(async (response) => {
			if (request[1].body) window.told = await response.clone().text();
			return response;
		}))`)
	till.pointCameraAt(ada.tab)
	till.press("The buyer has no signal")
	till.see("Paid 12.69")
	till.await(`return camera.getTracks().every(({ readyState }) => readyState === "ended")`)
	if told := till.await(`return window.told`); strings.Contains(told, `"balance"`) || !strings.Contains(told, "balance_withheld") {
		t.Errorf("the till was told %s", told)
	}
	ada.lacks("Paid")
	ada.flightMode(false)
	ada.see("Paid 12.69")
	ada.lacks("Show this to the till")
	ada.has(87_31)
}

func TestACodePaysOnlyItsOwnSaleAndOnlyOnce(t *testing.T) {
	w := calm(t)
	ada, bram, cai := w.enrolFlier(t, "Ada"), w.enrol(t, w.skerry, "Bram"), w.enrol(t, w.skerry, "Cai")
	till, other := bram.till(), cai.till()
	till.onAPhone()
	link := till.charge("5", "Oars")
	ada.flightMode(true)
	code := ada.showCode(link)

	other.charge("5", "Oars")
	other.takeCode(code)
	other.see("does not pay this sale")
	till.takeCode(code[:200])
	till.see("not all read")
	till.look("scanner")
	forged := []byte(code)
	forged[len(forged)-9] = map[bool]byte{true: 'B', false: 'A'}[forged[len(forged)-9] == 'A']
	till.takeCode(string(forged))
	till.see("Not taken", "Waiting for payment")
	ada.has(100_00)

	till.takeCode(code)
	till.see("Paid 5.00")
	till.press("Next sale")
	till.charge("5", "Oars")
	till.takeCode(code)
	till.see("does not pay this sale", "Waiting for payment")
	ada.open(link)
	ada.see("Not confirmed yet", "Do not do it again")
	ada.has(95_00)
}

func TestATillSaysPaidForNoCodeThatTheRegionRefusedOrNeverHeardOf(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrolFlier(t, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.flakyNetwork()
	till.reload()
	link := till.charge("100.01", "A boat")
	ada.flightMode(true)
	code := ada.showCode(link)
	till.setNetwork("down")
	till.takeCode(code)
	till.see("Not confirmed", "scan the same code again")
	till.setNetwork("")
	till.takeCode(code)
	till.see("Refused", "balance is too small", "Waiting for payment")
	ada.flightMode(false)
	ada.see("Refused", "Nothing was paid")
	ada.has(100_00)
}

func TestACodeThatWasCalledOffPaysNothing(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrolFlier(t, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	link := till.charge("5", "Oars")
	ada.flightMode(true)
	code := ada.showCode(link)
	ada.flightMode(false)
	ada.see("It has not been decided")
	ada.has(100_00) // The phone does not send it.
	ada.press("Call it off")
	ada.see("Not made")
	till.takeCode(code)
	till.await(`return document.querySelector(".scanner .complaint").innerText`)
	till.see("Waiting for payment")
	ada.has(100_00)
}

func TestAPaymentWhoseSignalFailedIsPaidOnceByTheTillAndThePhone(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrolFlier(t, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	ada.open(till.charge("5", "Oars"))
	ada.see("Check and pay")
	ada.flightMode(true)
	ada.press("Pay 5.00")
	ada.press("Show the till a code")
	till.takeCode(ada.code())
	till.see("Paid 5.00")
	ada.flightMode(false)
	ada.see("Paid 5.00")
	ada.lacks("Another of your devices")
	ada.has(95_00)
}

func TestATravellerWithNoSignalPaysFromHerPurseByAWrongClock(t *testing.T) {
	w := calm(t)
	ada, cai := w.enrolFlier(t, "Ada"), w.enrol(t, w.holm, "Cai")
	ada.beforeEachPage(`const now = Date.now; Date.now = () => now() - 3 * 864e5`)
	ada.loadPurse(w.holm, "20")
	ada.see("History", "Ready to spend")
	till := cai.till()
	_, request, _ := strings.Cut(till.charge("5", "Wool"), "#")
	ada.flightMode(true)
	till.takeCode(ada.showCode(ada.origin + "/wallet#" + request))
	till.see("Paid 5.00")
	ada.has(80_00)
}

func TestABuyerWhoseNetworkSwallowsAllNeedNotWaitForItToGiveUp(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	link := till.charge("5", "Oars")
	ada.flakyNetwork()
	ada.beforeEachPage(`window.network = "silent"`)
	ada.open(link)
	ada.press("No signal?")
	ada.press("Show a code for")
	till.takeCode(ada.code())
	till.see("Paid 5.00")
	ada.has(95_00)
}

func TestTheTillsCameraReadsACodeAgainWhenItIsShownAgain(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrolFlier(t, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.flakyNetwork()
	till.reload()
	till.onAPhone()
	link := till.charge("5", "Oars")
	ada.flightMode(true)
	ada.showCode(link)
	till.setNetwork("down")
	till.pointCameraAt(ada.tab)
	till.press("The buyer has no signal")
	till.see("scan the same code again")
	till.look("camera")
	till.setNetwork("")
	// The buyer takes the phone away for as long as the till takes to look twenty times.
	till.await(`const { prototype } = (await import("/third_party/qr.js")).BarcodeDetector, { detect } = prototype;
		let looks = 0;
		return (prototype.detect = function (view) { return looks++ < 20 ? [] : detect.call(this, view) })`)
	till.see("Paid 5.00")
	ada.has(95_00)
}

func TestAPhoneWithNoSignalNamesAShopThatItHasOnlyEverScanned(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrolFlier(t, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	ada.open(till.charge("5", "Oars"))
	ada.press("Pay 5.00")
	ada.see("Paid 5.00")
	till.press("Next sale")
	link := till.charge("6", "Rope")
	ada.flightMode(true)
	ada.open(link)
	ada.see("Pay by code", "To Bram")
	ada.lacks("has not been checked")
}
