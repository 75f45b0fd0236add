package web_test

import (
	"strings"
	"testing"
)

func TestATypedCodeTurnsTheTillToPaidAndScanningItTooPaysNoMore(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	tablet := ada.anotherDevice()
	till := bram.till()
	link := till.charge("12.40", "Herring")
	code := till.await(`return document.querySelector(".short").innerText`)
	ada.review(code, "12.04", "")
	ada.see("do not match")
	ada.review(strings.ToUpper(strings.ReplaceAll(code, "-", " ")), "12.4", "")
	ada.see("Check and pay", "Bram")
	ada.press("Pay 12.40")
	till.see("Paid 12.40", "· Ada")

	ada.open(link)
	ada.see("Paid 12.40")
	tablet.open(link)
	tablet.press("Pay 12.40")
	tablet.see("It was not paid again")
	ada.has(87_60)
}

func TestAFamilySharesAPhoneAndEachKeepsTheirOwnKeyAndPIN(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.setPIN("2718")
	stale := ada.anotherTab()
	stale.open(ada.origin + "/wallet#forgot-pin")
	stale.see("A forgotten PIN")

	ada.open(ada.origin + w.invite(t, w.skerry, "Finn"))
	ada.press("They share this device")
	ada.press("Open my account")
	ada.see("Finn", "0.00 KSD", "Set a PIN")
	ada.press("Change account")
	ada.press("Ada")
	ada.see("Ada", "100.00 KSD")
	ada.review(bram.address, "10", "")
	ada.see("Paid by Ada")
	ada.fill("PIN", "2718")
	ada.press("Pay 10.00")
	ada.see("Paid 10.00")
	ada.open(ada.origin + "/wallet#family")
	ada.press("Finn")
	ada.see("Finn", "0.00 KSD")

	// A tab that was left open on Ada's wallet throws away her key, and not that of whoever is in use.
	stale.press("Set this device up again")
	stale.see("Finn", "History")
	stale.lacks("Change account")
}
