package web_test

import (
	"strings"
	"testing"
)

func TestInFirefoxAMemberIsInvitedPaysATillAndIsRefunded(t *testing.T) {
	w := calm(t)
	office, origin := w.newFirefox(t), w.front(w.skerry)
	office.open(origin + "/console")
	office.fill("Its passphrase", "herring and oars")
	office.signIn(lockedKey(t, w.skerry.Registrars[0], "herring and oars"))
	office.press("Add an operator's")
	office.signIn(w.KeyFile("skerry-operator"))
	office.see("Working", "The islands")
	office.fill("Name", "Bram")
	office.press("Make an invitation")
	office.open(office.scan())
	office.press("Open my account")
	office.see("Bram", "0.00 KSD")
	office.await(`return isSecureContext && location.origin.startsWith("https://skerry.islandline.test:")`)

	till := office
	till.open(origin + "/till")
	till.press("Take payments into")
	till.see("Live", "Takings")
	ada := w.enrolOn(w.newFirefox(t), w.skerry, origin, "Ada")
	link := till.charge("12.40", "Herring")
	ada.open(link)
	ada.press("Pay 12.40")
	ada.see("Paid 12.40 KSD")
	till.see("Paid 12.40 KSD")
	ada.open(link)
	ada.see("Paid 12.40 KSD")
	ada.has(87_60)

	till.press("Refund")
	till.see("Was paid") // The counter has an amount too.
	till.fill("Amount", "2.40")
	till.press("Give the refund")
	till.see("Refunded 2.40 KSD")
	till.press("Close")
	till.see("10.00 KSD", "1 payment: 12.40")
	till.downloadAddsUpTo(10_00)
	ada.press("Close")
	ada.see("90.00 KSD", "Refund Herring")

	// The till's browser is set up as a second device of Ada's account on another origin, and removed.
	second := w.origin(w.skerry, w.skerry.Nodes[1])
	office.open(second + "/wallet#join")
	office.fill("Your account's address", ada.address)
	key := office.shownKey()
	ada.addDevice(strings.Replace(office.scan(), second, origin, 1), "pay")
	office.press("Yes")
	office.see("Ada", "90.00 KSD")
	ada.remove(key)
	office.see("This device has been removed")
}

func TestInFirefoxAPurseIsSpentWhileHomeIsDown(t *testing.T) {
	w := rough(t)
	aPurseIsSpentWhileHomeIsDown(t, w, w.enrolOn(w.newFirefox(t), w.skerry, w.front(w.skerry), "Ada"))
}
