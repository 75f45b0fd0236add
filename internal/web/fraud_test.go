package web_test

import (
	"strings"
	"testing"
	"time"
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

func TestAShopThatChargesAgainForAnUnconfirmedPaymentMeetsAWarning(t *testing.T) {
	w := calm(t)
	ada, bram, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram"), w.enrol(t, w.skerry, "Cora")
	elsewhere := cora.till().charge("5", "Yarn")
	till := bram.till()
	ada.flakyNetwork()
	ada.open("about:blank")
	ada.open(till.charge("5", "Oars"))
	ada.see("Check and pay")
	ada.setNetwork("one way")
	ada.press("Pay 5.00")
	ada.see("Not confirmed yet")
	till.see("Paid 5.00")
	till.press("Next sale")
	again := till.charge("5", "Oars")

	ada.open("about:blank")
	ada.open(elsewhere)
	ada.see("Check and pay", cora.address)
	ada.lacks("earlier payment")
	ada.open(again)
	ada.see("Check and pay", "Your earlier payment of 5.00 KSD to this address went through")
}

// It may yet come back.
func TestAnEarlierPaymentToAnotherIslandIsNotSaidToHaveGoneThrough(t *testing.T) {
	w := calm(t)
	ada, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	ada.payUnheard(cora, "one way")
	cora.see("110.00 KSD")
	ada.open(ada.origin + "/wallet")
	ada.see("has been accepted")
	ada.open(ada.linkToPay(cora.address))
	ada.see("Your earlier payment of 10.00 KSD")
	ada.lacks("went through")
}

func TestAPhoneThatOnlyAsksDoesNotTakeAnotherDevicesRefusalForItsOwn(t *testing.T) {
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

	tablet.flakyNetwork()
	tablet.open("about:blank")
	tablet.open(link)
	tablet.see("Check and pay")
	tablet.setNetwork("down")
	tablet.press("Pay 150.00")
	tablet.see("Not confirmed yet")
	tablet.press("Close")
	tablet.see("is not confirmed yet")
	tablet.reload()
	tablet.see("was not made")
	tablet.press("Payment of 150.00")
	tablet.see("Already paid", "Your account on Skerry has paid this code")
	tablet.lacks("Nothing was paid")
}
