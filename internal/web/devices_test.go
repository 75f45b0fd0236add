package web_test

import (
	"strings"
	"testing"
)

func (m member) checkCode() string {
	m.Helper()
	return m.await(`const { shelf } = await (await import("/lib/network.js")).Network.load();
		return (await import("/lib/keys.js")).fingerprint((await shelf.get("holder/wallet")).key.id)`)
}

func (m member) setPIN(pin string) {
	m.Helper()
	m.open(m.origin + "/wallet")
	m.press("Set a PIN")
	m.fill("New PIN", pin)
	m.fill("The same again", pin)
	m.press("Set the PIN")
	m.see("PIN set")
}

func TestAPINGuardsPayingRefundingAndChangingDevices(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	earlier := ada
	earlier.tab = ada.anotherTab()
	earlier.review(bram.address, "1", "")
	earlier.see("Check and pay")
	ada.setPIN("2718")
	earlier.press("Pay 1.00")
	earlier.see("A PIN has been set since")

	w.pays(bram, ada, 3_00, "")
	till := ada.till()
	till.press("Refund")
	till.press("Give the refund")
	till.see("Enter your PIN")
	ada.open(ada.origin + "/wallet#add-device?key=" + strings.Repeat("12", 32))
	ada.fill("PIN", "0000")
	ada.press("Add this device")
	ada.see("That is not the PIN. Tries left: 9")
	ada.open(ada.origin + "/wallet#pin")
	for _, label := range []string{"Present PIN", "New PIN", "The same again"} {
		ada.fill(label, "1111")
	}
	ada.press("Set the PIN")
	ada.see("Tries left: 8")

	ada.review(bram.address, "10", "")
	ada.fill("PIN", "2718")
	ada.press("Pay 10.00")
	ada.see("Paid 10.00")
	ada.review(bram.address, "10", "")
	ada.fill("PIN", "2719")
	ada.press("Pay 10.00")
	ada.see("Tries left: 9")
	ada.has(93_00)
}

func TestTenWrongPINsLockADeviceUntilItGivesUpItsKey(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.setPIN("2718")
	ada.review(bram.address, "10", "")
	ada.fill("PIN", "0000")
	for _, left := range "987654321" {
		ada.press("Pay 10.00")
		ada.see("Tries left: " + string(left))
	}
	ada.press("Pay 10.00")
	ada.see("This device is locked")
	ada.reload()
	ada.fill("PIN", "2718")
	ada.press("Pay 10.00")
	ada.see("This device is locked")

	ada.open(ada.origin + "/wallet#pin")
	ada.press("I have forgotten")
	ada.press("Set this device up again")
	ada.see("I have an invitation")
	ada.has(100_00)
}
