package web_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// cutFeeds lets each later page's feeds through only to the end of their first event, until it calls mendFeeds.
func (b tab) cutFeeds() {
	b.beforeEachPage(`{ const real = fetch;
		const mended = new Promise((resolve) => (window.mendFeeds = resolve));
		window.fetch = async (url, options) => {
			const response = await real(url, options);
			if (!url.includes("/live") || !response.ok) return response;
			async function transform(text, out) {
				const end = text.includes("\n\n") ? text.indexOf("\n\n") + 2 : text.length;
				out.enqueue(text.slice(0, end));
				if (text.includes("\n\n")) await ((window.feedIsCut = true), mended);
				out.enqueue(text.slice(end));
			}
			const steps = [new TextDecoderStream(), new TransformStream({ transform }), new TextEncoderStream()];
			return new Response(steps.reduce((body, step) => body.pipeThrough(step), response.body), response);
		} }`)
}

func TestATillThatHasHalfOfAFeedsOpeningDoesNotCallAPaidSaleUnpaid(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.charge("5", "Oars")
	w.pays(ada, bram, 5_00, till.memo())
	till.see("Paid 5.00")

	till.cutFeeds()
	till.reload()
	till.await(`return window.feedIsCut`)
	till.linger(1200 * time.Millisecond)
	till.lacks("Waiting for payment", "No payments yet today")
	till.await(`mendFeeds(); return true`)
	till.see("Paid 5.00", "1 payment")
}

// beginDay has each later page take the present moment for midnight.
func (b tab) beginDay(region *client.Client) {
	midnight := must(region.Deadline(b.Context(), time.Millisecond))(b.T)
	b.beforeEachPage(fmt.Sprintf(`Date.prototype.setHours = (hours) => %d + hours * 36e5`, int64(midnight)))
}

func TestYesterdaysCodeDoesNotPayASaleThatWasRefunded(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	sale := w.saleOf(t, till.charge("5", "Oars"), 5_00)
	screen := till.await(`return location.href`)
	code := must(ada.ledger.PaymentCode(ada.account, order.NewID(), sale, must(ada.ledger.Deadline(t.Context(), time.Hour))(t)))(t)
	till.pasteCode(code)
	till.press("Refund")
	till.press("Give the refund")
	till.see("Refunded 5.00")
	for range client.Screenful + 1 {
		w.pays(ada, bram, 1, "")
	}

	till.beginDay(ada.ledger)
	till.open(screen)
	till.reload()
	till.see("No payments yet today")
	till.pasteCode(code)
	till.see("Refunded 5.00")
	till.lacks("Paid")
}

func TestTwoTabsDoNotPayOneSaleFromHomeAndFromThePurse(t *testing.T) {
	w := calm(t)
	ada, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	ada.loadPurse(w.holm, "40")
	ada.see("Ready to spend there")
	link := strings.Replace(cora.till().charge("15", "Yarn"), cora.origin, ada.origin, 1)
	ada.open(link)
	ada.press("Pay from Skerry instead")
	ada.see("From Your account on Skerry")
	ada.await(`return !document.body.innerText.includes("has not said whether")`) // The purse says that it has not paid.

	rescanned := ada.anotherTab()
	rescanned.open(link)
	rescanned.see("From Your purse on Holm")
	rescanned.press("Pay 15.00")
	rescanned.see("Paid 15.00")
	rescanned.open("about:blank")
	ada.press("Pay 15.00")
	ada.see("Paid 15.00", "Your purse on Holm")
	ada.has(60_00)
}

func TestAShopThatSaysACodeFailedMeetsAWarningOnThePhone(t *testing.T) {
	w := calm(t)
	ada := w.enrolFlier(t, w.front(w.skerry), "Ada")
	bram, cora := w.enrol(t, w.skerry, "Bram"), w.enrol(t, w.skerry, "Cora")
	elsewhere := cora.till().charge("5", "Yarn")
	till := bram.till()
	link := till.charge("5", "Oars")
	ada.flightMode(true)
	till.pasteCode(ada.showCode(link))
	till.see("Paid 5.00")
	till.press("Next sale")
	again := till.charge("5", "Oars")

	ada.open(elsewhere)
	ada.see("Pay by code", cora.address)
	ada.lacks("earlier payment")
	ada.open(again)
	ada.see("Pay by code", "Your earlier payment of 5.00 KSD to this address may have gone through")
	ada.flightMode(false)
	ada.reload()
	ada.see("Check and pay", "Your earlier payment of 5.00 KSD to this address went through")
}

func TestAPhoneThatShowedACodeDoesNotTakeAnotherDevicesRefusalForItsOwn(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	tablet := ada.anotherDevice()
	link := bram.till().charge("150", "Oars")
	ada.open(link)
	ada.press("Pay 150.00")
	ada.see("Refused")
	w.pays(bram, ada, 100_00, "a loan")
	ada.press("Try again")
	ada.press("Pay 150.00")
	ada.see("Paid 150.00 KSD")

	tablet.open(link)
	tablet.press("Let the till scan a code")
	tablet.press("Show a code for 150.00")
	tablet.see("Another of your devices tried", "It may have paid it since")
	tablet.lacks("Nothing was paid")
}
