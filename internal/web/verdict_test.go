package web_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestNoTabDeniesASaleThatAnotherHasPaid(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	link := bram.till().charge("150", "Oars")
	unpressed, refused := ada.anotherTab(), ada.anotherTab()
	unpressed.open(link)
	unpressed.see("Check and pay")
	refused.open(link)
	refused.press("Pay 150.00")
	refused.see("Refused", "Nothing was paid")

	w.pays(bram, ada, 100_00, "a loan")
	ada.open(link)
	ada.press("Pay 150.00")
	ada.see("Paid 150.00 KSD")
	unpressed.press("Pay 150.00")
	unpressed.await(`return document.querySelector(".verdict:not(.wait)")`)
	unpressed.lacks("Nothing was paid")
	unpressed.see("Paid 150.00 KSD")
	refused.see("Already paid")
	refused.lacks("Refused", "Nothing was paid", "Try again")
	ada.has(50_00)
}

func TestAVerdictIsNotRepeatedFromMemoryWhileTheRegionCannotBeAsked(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	link := bram.till().charge("150", "Oars")
	ada.flakyNetwork()
	for _, story := range []struct{ link, button, verdict, doubt string }{
		{link, "Pay 150.00", "Nothing was paid", "It is not confirmed"},
		{ada.linkToPay(bram.address), "Pay 5.00", "Paid 5.00", "Not confirmed just now"},
	} {
		ada.open(story.link)
		ada.press(story.button)
		ada.see(story.verdict)
		ada.setHidden(true)
		ada.setNetwork("down")
		ada.setHidden(false)
		ada.await(`return %s.some((words) => `+pageText+`.includes(words))`, []string{story.verdict, story.doubt})
		ada.lacks(story.verdict)
		ada.setNetwork("")
		ada.see(story.verdict)
	}
}

// scanOnTwoDevices leaves Ada's tablet about to pay a code on Holm from her purse, and her phone from home. Each has been
// told that the other account has not paid.
func scanOnTwoDevices(t *testing.T) (ada, tablet, cora member) {
	w := calm(t)
	ada, cora = w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	tablet = ada.anotherDevice()
	ada.loadPurse(w.holm, "40")
	link := strings.Replace(cora.till().charge("15", "Yarn"), cora.origin, ada.origin, 1)
	ada.open(link + "&from=skerry")
	tablet.open(link + "&from=holm")
	ada.see("From Your account on Skerry")
	tablet.see("From Your purse on Holm")
	for _, device := range []member{ada, tablet} {
		device.await(`return !document.body.innerText.includes("has not said whether")`)
	}
	return ada, tablet, cora
}

func TestAFormThatWasOpenDoesNotPayFromAPurseWhatHomeHasPaid(t *testing.T) {
	ada, tablet, cora := scanOnTwoDevices(t)
	ada.press("Pay 15.00")
	ada.see("Arrived")
	tablet.press("Pay 15.00")
	tablet.await(`return document.querySelector(".verdict:not(.wait)")`)
	cora.has(115_00)
	tablet.see("Already paid", "Your account on Skerry has paid this code")
}

func TestAFormThatWasOpenDoesNotPayFromHomeWhatAPurseHasPaid(t *testing.T) {
	ada, tablet, _ := scanOnTwoDevices(t)
	tablet.press("Pay 15.00")
	tablet.see("Paid 15.00")
	ada.press("Pay 15.00")
	ada.await(`return document.querySelector(".verdict:not(.wait)")`)
	ada.has(60_00)
	ada.see("Already paid", "Your purse on Holm has paid this code")
}

func TestAPursePaysOnlyAfterAWarningWhenHomeFallsSilent(t *testing.T) {
	_, tablet, cora := scanOnTwoDevices(t)
	tablet.await(`const real = fetch;
		return (window.fetch = (url, options) => (url.includes("skerry.") && !url.includes("holm.") ? Promise.reject(new TypeError()) : real(url, options)))`)
	tablet.press("Pay 15.00")
	tablet.await(`return /Nothing has been sent|Paid 15.00/.test(` + pageText + `)`)
	cora.has(100_00)
	tablet.see("Skerry has not said whether another device has paid")
	tablet.press("Pay 15.00")
	tablet.see("Paid 15.00")
}

func TestAPaymentThatIsOnItsWayOrCameBackHasNotPaidASale(t *testing.T) {
	w := rough(t)
	ada, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	tablet := ada.anotherDevice()
	ada.loadPurse(w.holm, "40")
	link := strings.Replace(cora.till().charge("15", "Yarn"), cora.origin, ada.origin, 1)
	w.cutOff(w.skerry)
	ada.open(link + "&from=skerry")
	ada.press("Pay 15.00")
	ada.press("Ask to cancel")
	ada.press("Send the request")
	ada.see("Asked to cancel")

	tablet.open(link + "&from=holm")
	tablet.await(`return document.querySelector(".verdict")`)
	tablet.lacks("Already paid", "Pay 15.00")
	tablet.see("Already sent")
	w.HealLinks()
	ada.see("Returned 15.00")
	tablet.press("Pay 15.00")
	tablet.see("Paid 15.00", "Your purse on Holm")
	cora.has(115_00)
}

// A tab that is duplicated takes its form's id with it.
func TestNoTabDeniesAPaymentThatItsDuplicateHasMade(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.open(ada.linkToPay(bram.address))
	ada.see("Check and pay")
	duplicate := ada.anotherTab()
	duplicate.beforeEachPage(fmt.Sprintf(`history.replaceState({ order: %[1]q }, "");
		if (location.host) sessionStorage.setItem("newest form", %[1]q)`, ada.await(`return history.state.order`)))
	duplicate.open(ada.linkToPay(bram.address))
	duplicate.see("Check and pay")

	ada.await(`const real = fetch;
		const fenced = async () => Response.json({ answer: "not_now", code: "fenced", detail: "it is read-only" }, { status: 409 });
		return (window.fetch = (url, options) => (options.body ? fenced() : real(url, options)))`)
	ada.press("Pay 5.00")
	ada.see("Not accepted", "Nothing was paid")
	duplicate.press("Pay 5.00")
	duplicate.see("Paid 5.00")
	ada.see("Paid 5.00")
	ada.has(95_00)
}

// pressAndHold presses Pay, and holds each order to one island on its way, until the page calls release.
func (m member) pressAndHold(island string) {
	m.Helper()
	m.await(`const real = fetch, released = new Promise((resolve) => (window.release = resolve));
		const isHeld = (url, options) => options.body && url.includes("holm.") === (%s === "holm");
		return (window.fetch = async (url, options) => (isHeld(url, options) && (await ((window.held = true), released)), real(url, options)))`, island)
	m.press("Pay 15.00")
	m.await(`return window.held`)
}

func (m member) release() {
	m.Helper()
	m.await(`release(); return document.querySelector(".verdict:not(.wait)")`)
}

func TestTwoDevicesThatPressTogetherPayASaleOnce(t *testing.T) {
	ada, tablet, cora := scanOnTwoDevices(t)
	// Each payment is held up on its way until both devices have asked the other account.
	ada.pressAndHold("skerry")
	tablet.pressAndHold("holm")
	ada.release()
	tablet.release()
	cora.has(115_00)

	tablet.see("Paid 15.00")
	ada.see("Already paid")
}

func TestASecondTryFromHomeOvertakesAPursesOrderAndPaysTheSaleOnce(t *testing.T) {
	ada, tablet, cora := scanOnTwoDevices(t)
	tablet.pressAndHold("holm")
	ada.press("Pay 15.00")
	ada.press("Try again")
	ada.press("Pay 15.00")
	ada.see("Arrived")
	tablet.release()
	cora.has(115_00)
	tablet.see("Already paid")
}

func TestAPursePaysAfterAWarningWhenHomeAnswersAndTakesNoOrders(t *testing.T) {
	_, tablet, cora := scanOnTwoDevices(t)
	tablet.await(`const real = fetch;
		const fenced = async () => Response.json({ answer: "not_now", code: "fenced", detail: "it is read-only" }, { status: 409 });
		return (window.fetch = (url, options) => (options.body && !url.includes("holm.") ? fenced() : real(url, options)))`)
	tablet.press("Pay 15.00")
	tablet.await(`return /Nothing has been sent|Paid 15.00/.test(` + pageText + `)`)
	cora.has(100_00)
	tablet.press("Pay 15.00")
	tablet.see("Paid 15.00")
}

func TestASaleThatAPursePaysPastTheWarningIsPaidOnce(t *testing.T) {
	ada, tablet, cora := scanOnTwoDevices(t)
	ada.press("Pay 15.00")
	ada.see("Arrived")
	tablet.await(`const real = fetch;
		const away = async () => Response.json({ answer: "not_now", code: "fenced", detail: "it is away" }, { status: 409 });
		return (window.fetch = (url, options) => (url.includes("holm.") ? real(url, options) : away()))`)
	tablet.press("Pay 15.00")
	tablet.see("Nothing has been sent")
	tablet.press("Pay 15.00")
	tablet.await(`return document.querySelector(".verdict:not(.wait)")`)
	cora.has(115_00)
	tablet.see("Already paid")
}

// The payee's ledger does not note what its own members pay, so it could not send the second payment back.
func TestALinkCannotMakeAPurseElsewherePayASale(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	tablet := ada.anotherDevice()
	ada.loadPurse(w.holm, "40")
	link := bram.till().charge("15", "Oars")
	ada.open(link + "&from=holm")
	ada.see("From Your account on Skerry")
	ada.press("Pay 15.00")
	ada.see("Paid 15.00")
	tablet.open(link)
	tablet.press("Pay 15.00")
	tablet.await(`return /Already paid|Paid 15.00/.test(` + pageText + `)`)
	bram.has(115_00)
}

func TestARefusalThatComesWhileTheTabIsHiddenStaysOnTheFirstScreenUntilRead(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.flakyNetwork()
	ada.review(bram.address, "150", "")
	ada.see("Check and pay")
	ada.setNetwork("down")
	ada.press("Pay 150.00")
	ada.see("Not confirmed yet")
	ada.setHidden(true)
	ada.setNetwork("")
	ada.see("Refused")
	// The shelf answers in order, so this waits for whatever that screen has saved.
	const isRead = `const { shelf } = await (await import("/lib/network.js")).Network.load();
		const isRead = (await shelf.under("order/")).every(({ seen }) => seen);`
	ada.await(isRead + `return true`)

	first := ada.anotherTab()
	first.open(ada.origin + "/wallet")
	first.see("History")
	if text := first.text(); !strings.Contains(text, "Payment of 150.00 KSD was not made") {
		t.Fatalf("the first screen does not tell of the refusal:\n%s", text)
	}
	ada.setHidden(false)
	ada.await(isRead + `return isRead`)
}

func TestThePhoneThatSentASaleFromHomePaysItOnceFromItsPurseAfterTheMoneyCameBack(t *testing.T) {
	w := rough(t)
	ada, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	ada.loadPurse(w.holm, "40")
	link := strings.Replace(cora.till().charge("15", "Yarn"), cora.origin, ada.origin, 1)
	rescan := func(link, want string) {
		t.Helper()
		ada.open(link)
		const screens = `/Check and pay|Asked to cancel|Returned|Paid 15.00|Already/`
		if got := ada.await(`return ` + pageText + `.match(` + screens + `)?.[0]`); got != want {
			t.Fatalf("a scan gives %q, want %q", got, want)
		}
	}
	w.cutOff(w.skerry)
	ada.open(link + "&from=skerry")
	ada.press("Pay 15.00")
	ada.press("Ask to cancel")
	ada.press("Send the request")
	ada.see("Asked to cancel")
	rescan(link, "Asked to cancel")
	w.HealLinks()
	ada.see("Returned 15.00")

	rescan(link+"&from=skerry", "Returned")
	rescan(link, "Check and pay")
	ada.press("Pay 15.00")
	ada.see("Paid 15.00", "Your purse on Holm")
	rescan(link, "Paid 15.00")
	rescan(link+"&from=skerry", "Paid 15.00")
	ada.has(60_00)
	cora.has(115_00)
}

func TestAnOlderTabTellsThatAnotherHasPaidASaleThatCameBack(t *testing.T) {
	w := rough(t)
	ada, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	ada.loadPurse(w.holm, "40")
	link := strings.Replace(cora.till().charge("15", "Yarn"), cora.origin, ada.origin, 1)
	w.cutOff(w.skerry)
	ada.open(link + "&from=skerry")
	ada.press("Pay 15.00")
	ada.press("Ask to cancel")
	ada.press("Send the request")
	ada.see("Asked to cancel")
	w.HealLinks()
	ada.see("Returned 15.00")
	ada.press("Close")
	ada.see("History")

	newer := ada.anotherTab()
	newer.open(link)
	newer.see("Your purse on Holm", "Check and pay")
	newer.press("Pay 15.00")
	newer.see("Paid 15.00")
	ada.await(`return (location.href = %s)`, link) // Only the fragment changes, so the page is not loaded again.
	const screens = `/Check and pay|Returned 15.00 KSD|Paid 15.00|Already/`
	if got := ada.await(`return ` + pageText + `.match(` + screens + `)?.[0]`); got != "Paid 15.00" {
		t.Errorf("the older tab says %q", got)
	}
}

// Such a device could not call its order off, so one lost answer would leave it in doubt for ever.
func TestADeviceThatMayOnlyLookGivesNoOrder(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	tablet := w.newDevice(t)
	tablet.flakyNetwork()
	tablet.open(ada.origin + "/wallet#join")
	tablet.fill("Your account's address", ada.address)
	ada.addDevice(tablet.scan(), "look")
	tablet.press("Yes")
	tablet.see("can look, but not pay")
	for _, form := range []struct{ link, amount, button string }{
		{ada.linkToPay(bram.address), "", "Pay 5.00"},
		{ada.origin + "/wallet#load-purse?region=holm", "5", "Load the purse"},
	} {
		tablet.open(form.link)
		tablet.see(form.button)
		if form.amount != "" {
			tablet.fill("Amount", form.amount)
		}
		tablet.setNetwork("one way")
		tablet.press(form.button)
		if got := tablet.await(`return ` + pageText + `.match(/Nothing has been sent|Not confirmed/)?.[0]`); got == "Not confirmed" {
			t.Fatalf("%s leaves an order in doubt", form.button)
		}
	}
}

// A device may have no summary of its account, or only one that was read by an earlier key.
func TestADeviceThatHasNotReadItsRightsGivesNoOrderUntilItHas(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	tablet := w.newDevice(t)
	tablet.open(ada.origin + "/wallet#join")
	tablet.fill("Your account's address", ada.address)
	ada.addDevice(tablet.scan(), "look")
	tablet.press("Yes")
	tablet.see("can look, but not pay")
	tablet.flakyNetwork()
	reviewKnowing := func(device tab, summary string) {
		device.open(ada.linkToPay(bram.address))
		device.await(`const { shelf } = await (await import("/lib/network.js")).Network.load();
			await shelf.update("summary/" + %s, (saved) => `+summary+`);
			return true`, ada.address)
		device.reload()
		device.see("Pay 5.00")
	}
	for _, summary := range []string{`({ ...saved, keys: [] })`, `undefined`} {
		reviewKnowing(tablet, summary)
		tablet.await(`const send = fetch;
			return (window.fetch = (url, options) => send(url, options).then((response) => options?.body ? Promise.reject(new TypeError()) : response))`)
		tablet.press("Pay 5.00")
		if got := tablet.await(`return ` + pageText + `.match(/not pay or change anything|Not confirmed/)?.[0]`); got == "Not confirmed" {
			t.Fatalf("with the summary %s, an order is left in doubt", summary)
		}
	}

	ada.flakyNetwork()
	reviewKnowing(ada.tab, `undefined`)
	ada.setNetwork("one way")
	ada.press("Pay 5.00")
	ada.see("not answering", "Nothing has been sent")
	ada.has(100_00)
	ada.setNetwork("")
	ada.press("Pay 5.00")
	ada.see("Paid")
	ada.has(95_00)
}
