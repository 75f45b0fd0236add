package web_test

import (
	"encoding/hex"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// payUnheard leaves the member with a payment of 10.00 that has had no answer.
func (m member) payUnheard(to member, network string) *order.Signed {
	m.Helper()
	m.flakyNetwork()
	m.review(to.address, "10", "")
	return m.confirmUnheard(network)
}

// confirmUnheard is the rest of payUnheard, for a payment that is under review.
func (m member) confirmUnheard(network string) *order.Signed {
	m.Helper()
	m.see("Check and pay")
	m.setNetwork(network)
	m.press("Pay 10.00")
	m.see("Not confirmed yet")
	sent := m.await(`return (await import("/lib/bytes.js")).toHex(sent)`)
	return must(order.Parse(must(hex.DecodeString(sent))(m.T)))(m.T)
}

// anHourPasses moves on both of the page's clocks.
func (b tab) anHourPasses() {
	b.await(`const date = Date.now, elapsed = performance.now.bind(performance);
		Date.now = () => date() + 36e5;
		return (performance.now = () => elapsed() + 36e5)`)
}

func TestAPaymentExpiresSoonByTheRegionsTimeAndNotThePhones(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.beforeEachPage(`{ const now = Date.now; Date.now = () => now() + 400 * 864e5 }`)
	began := time.Now()
	deadline := time.UnixMilli(int64(ada.payUnheard(bram, "down").NotAfter))
	if deadline.Before(began.Add(time.Minute)) || deadline.After(time.Now().Add(3*time.Minute)) {
		t.Errorf("a payment made at %v may be carried out until %v", began, deadline)
	}
}

func TestAWalletThatIsOverBudgetSaysSoAndWaitsAsLongAsItIsTold(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.neverHedge()
	ada.beforeEachPage(`{ const real = fetch;
		window.sentAt = [];
		window.fetch = async (url, options = {}) => {
			if (!options.body || sentAt.push(performance.now()) > 1) return real(url, options);
			const problem = { answer: "busy", code: "over_budget", detail: "this key must wait", retry_after: 2 };
			return Response.json(problem, { status: 429 });
		} }`)
	ada.review(bram.address, "10", "")
	ada.see("Check and pay")
	ada.await(`new MutationObserver(() => (window.saidWait ||= document.body.innerText.includes("This key must wait")))
		.observe(document, { childList: true, subtree: true });
		return true`)
	ada.press("Pay 10.00")
	ada.await(`return window.saidWait`) // It is said for only two seconds.
	bram.see("110.00 KSD")
	if got := ada.await(`return sentAt[1] - sentAt[0] > 1900 ? "waited" : "hurried"`); got != "waited" {
		t.Errorf("the wallet %s", got)
	}
}

func TestAnAbandonedPaymentIsNotSentAtTheNextVisit(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	abandoned := ada.payUnheard(bram, "down")
	ada.open(ada.origin + "/wallet")
	ada.see("History")
	ada.linger(2 * time.Second)
	ada.has(100_00)

	ada.see("Payment of 10.00 KSD is not confirmed yet")
	ada.press("Payment of")
	ada.see("has stopped sending it")
	ada.press("Call it off")
	ada.see("Not made", "Nothing was paid")
	// Not even a copy that was held up on its way can pay now.
	if _, err := ada.ledger.Submit(t.Context(), abandoned); client.CodeOf(err) != client.CodeIDConflict {
		t.Errorf("the order that was called off is answered with %v", err)
	}
	ada.has(100_00)
}

func TestBackDoesNotSendAPaymentThatWasLeft(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.payUnheard(bram, "down")
	ada.await(`document.querySelector("a.back").click(); return true`)
	ada.see("is not confirmed yet")
	ada.setNetwork("")
	ada.await(`history.back(); return true`)
	ada.see("has stopped sending it")
	ada.has(100_00)
}

func TestOnlyTheRegionSaysHowAnExpiredPaymentEnded(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	for _, story := range []struct{ network, ending string }{
		{"one way", "Payment of 10.00 KSD has been accepted"},
		{"down", "Payment of 10.00 KSD was not made"},
	} {
		ada.payUnheard(bram, story.network)
		bram.see("110.00 KSD")
		ada.setNetwork("down")
		ada.anHourPasses()
		ada.see("Not confirmed yet", "calling it off")
		ada.lacks("Nothing was paid")
		ada.press("Close")
		ada.see("is not confirmed yet")
		ada.setNetwork("")
		ada.see(story.ending)
		ada.has(90_00)
	}
}

func TestAPaymentThatIsNotAcceptedNowCanBeTriedAgain(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	link := bram.till().charge("10", "")
	ada.neverHedge()
	ada.open(link)
	ada.see("Check and pay")
	ada.await(`const real = fetch;
		const fenced = async () => Response.json({ answer: "not_now", code: "fenced", detail: "it is read-only" }, { status: 409 });
		return (window.fetch = (url, options) => (options.body ? ((window.fetch = real), fenced()) : real(url, options)))`)
	ada.press("Pay 10.00")
	ada.see("Not accepted", "It is read-only")

	// That left the sale's id free, so the second try must use it, as any other device will.
	ada.press("Try again")
	ada.press("Pay 10.00")
	ada.see("Paid 10.00 KSD")
	tablet := ada.anotherDevice()
	tablet.open(link)
	tablet.press("Pay 10.00")
	tablet.see("Paid 10.00 KSD")
	ada.has(90_00)
}

func TestBackNeverReturnsToALiveFormForAPaymentMade(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.review(bram.address, "10", "rent")
	ada.see("Check and pay")
	ada.await(`document.querySelector("a.back").click(); return true`)
	ada.press("Review")
	ada.press("Pay 10.00")
	ada.see("Paid 10.00 KSD")

	ada.await(`history.back(); return true`)
	ada.await(`return /History|Check and pay/.test(document.body.innerText)`)
	ada.linger(time.Second)
	ada.lacks("Pay 10.00")
}

// A phone that has slept asks the region's time before it saves an order, and the member may give up meanwhile.
func TestAPaymentIsNotMadeAfterItsFormWasLeft(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.open(ada.linkToPay(bram.address))
	ada.see("Check and pay")
	ada.await(`const { Region } = await import("/lib/region.js");
		const time = Region.prototype.time;
		Region.prototype.time = function () {
			return new Promise((resolve) => (window.answer = resolve)).then(() => time.call(this));
		};
		return (window.form = document.querySelector("form"))`)
	ada.press("Pay 5.00")
	ada.await(`return window.answer`)
	ada.await(`location.hash = ""; return true`)
	ada.see("Receive", "Travel")
	ada.await(`answer(); return form.ariaBusy === "false"`)
	if saved := ada.await(`const { shelf } = await (await import("/lib/network.js")).Network.load();
		return String((await shelf.under("order/")).length)`); saved != "0" {
		t.Errorf("%s orders were given", saved)
	}
	ada.has(100_00)
}

func TestBackFromAnotherPageDoesNotSendAPaymentThatWasLeft(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.payUnheard(bram, "down")
	ada.await(`document.querySelector("a.brand").click(); return true`)
	ada.see("Welcome to Skerry")
	ada.await(`history.back(); return true`)
	for range 2 { // Nor does a reload after that.
		ada.see("10.00 KSD")
		ada.setNetwork("")
		ada.await(`return /has stopped sending it|calling it off|Not made|Paid 10.00/.test(` + pageText + `)`)
		ada.has(100_00)
		ada.reload()
	}
}

// The browser decides whether to keep a page for Back, so the test plays its part.
func TestAPageThatWasKeptForBackDoesNotCarryOnSending(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.payUnheard(bram, "down")
	ada.await(`for (const name of ["pagehide", "pageshow"]) dispatchEvent(new PageTransitionEvent(name, { persisted: true }));
		return true`)
	ada.setNetwork("")
	ada.await(`return /has stopped sending it|Not made|Paid 10.00/.test(` + pageText + `)`)
	ada.has(100_00)
}

func TestTheOrdersOfARevokedKeyAreSettledByTheDevicesNextKey(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	var revoke order.RevokeKey
	check(t, revoke.Key.UnmarshalText([]byte(ada.await(`const { shelf } = await (await import("/lib/network.js")).Network.load();
		return (await shelf.get("holder/wallet")).key.id`))))
	ada.flakyNetwork()
	ada.review(bram.address, "30", "")
	ada.see("Check and pay")
	// Both are called off in one page, which never hears an answer. The first was made, and the second was not.
	for _, payment := range []struct{ amount, network string }{{"30", "one way"}, {"7", "down"}} {
		ada.setNetwork(payment.network)
		ada.press("Pay " + payment.amount)
		bram.see("130.00 KSD")
		ada.press("Call it off")
		ada.see("calling it off")
		ada.await(`const real = fetch;
			window.fetch = (url, options) => (url.includes("/payees/") ? Response.json({ address: %s }) : real(url, options));
			return (location.hash = "pay?amount=7&to=" + %s)`, bram.address, bram.address)
		ada.see("Check and pay")
	}
	ada.await(`return (location.hash = "remove-device?key=" + %s)`, charter.NewSecret().Key()) // This order never expires.
	ada.press("Remove it")
	ada.see("Not confirmed yet")
	ada.open("about:blank")

	must(ada.ledger.Send(t.Context(), ada.account, order.NewID(), revoke))(t)
	ada.open(ada.origin + "/wallet")
	ada.press("Set this device up again")
	ada.press("I have a wallet")
	must(ada.ledger.Send(t.Context(), ada.account, order.NewID(), order.AddKey{Key: ada.shownKey()}))(t)
	ada.press("Yes")
	ada.see("Payment of 30.00 KSD has been accepted", "Payment of 7.00 KSD was not made", "Removing a device was not made")
	ada.has(70_00)
}
