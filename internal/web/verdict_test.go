package web_test

import (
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
