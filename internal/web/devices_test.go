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

func TestAPhoneWithADailyLimitPaysThatMuchAndDoesNothingElse(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	phone := ada
	phone.tab = newDevice(t)
	phone.open(ada.origin + "/wallet#join")
	ada.open(phone.scan())
	ada.fill("Name it", "Market phone")
	ada.fill("It may", "limit")
	ada.see("Most in a day")
	ada.fill("Most in a day", "20")
	ada.press("Add this device")
	ada.see("Device added")
	phone.press("Yes")
	phone.see("can pay up to 20.00 KSD a day")

	phone.review(bram.address, "15", "")
	phone.press("Pay 15.00")
	phone.see("Paid 15.00")
	phone.open(bram.till().charge("6", "Oars"))
	phone.press("Pay 6.00")
	phone.see("Refused", "daily limit", "Nothing was paid")

	thief := phone
	thief.tab = phone.anotherTab()
	thief.open(ada.origin + "/wallet#devices")
	thief.see("Can pay 20.00 a day, and 5.00 now", "Only a device that can do everything")
	thief.open(ada.origin + "/wallet#add-device?key=" + strings.Repeat("12", 32))
	thief.press("Add this device")
	thief.see("Not accepted")

	ada.open(ada.origin + "/wallet#devices")
	ada.press("Market phone")
	ada.press("Change its daily limit")
	ada.fill("Most in a day", "21")
	ada.press("Set the limit")
	ada.see("Limit set")
	ada.press("Close")
	ada.see("Daily limit set Market phone")
	phone.press("Try again")
	phone.press("Pay 6.00")
	phone.see("Paid 6.00")
	ada.has(79_00)
}

func TestAPhoneThatIsLimitedLaterPaysAbroadFromHomeAndNotFromItsPurse(t *testing.T) {
	w := calm(t)
	ada, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	ada.loadPurse(w.holm, "40")
	ada.see("Ready to spend there")
	ada.press("Devices")
	ada.press(ada.checkCode())
	ada.press("Give it a daily limit")
	ada.fill("Most in a day", "10")
	ada.press("Set the limit")
	ada.see("Limit set")
	ada.press("Close")
	ada.see("can pay up to 10.00 KSD a day", "Nothing there for this device")

	ada.open(strings.Replace(cora.till().charge("7", "Yarn"), cora.origin, ada.origin, 1))
	ada.see("From Your account on Skerry", "has not said whether another device has paid")
	ada.press("Pay 7.00")
	cora.see("107.00 KSD")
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
