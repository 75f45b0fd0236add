package web_test

import (
	"strings"
	"testing"

	"kestrelsound.coop/islandline/order"
)

func TestHerOwnUsedInvitationOpensHerWallet(t *testing.T) {
	w := calm(t)
	phone, link := newDevice(t), w.front(w.skerry)+w.invite(t, w.skerry, "Ada")
	phone.open(link)
	phone.press("Open my account")
	phone.see("Ada", "History")
	phone.open(link)
	phone.see("Ada", "History")
	phone.lacks("invitation")

	another := w.front(w.skerry) + w.invite(t, w.skerry, "Bram")
	phone.open(another)
	phone.see("did nothing with that invitation", "Ada", "History")
	his := newDevice(t)
	his.open(w.front(w.skerry) + "/wallet#enrol")
	his.fill("Invitation", "<"+another[:len(another)-20]+" "+another[len(another)-20:]+">")
	his.press("Open my account")
	his.see("Bram", "History")
}

func TestAPurseThatCannotBeReadGivesTheTrueReason(t *testing.T) {
	w := rough(t)
	ada := w.enrol(t, w.skerry, "Ada")
	purse := ada.origin + "/wallet#purse?region=holm"
	says := func(device tab, reason string) {
		t.Helper()
		device.open(purse)
		device.see(reason)
	}
	says(ada.tab, "Holm has no purse for this device")
	w.cutOff(w.skerry)
	ada.sendAhead("40.00")
	ada.press("Ask to cancel")
	ada.press("Send the request")
	ada.see("Asked to cancel")
	says(ada.tab, "has yet to hear that it reached Holm")
	w.HealLinks()
	ada.see("came back to your account")
	ada.open(ada.origin + "/wallet")
	ada.see("Holm Its load came back")
	ada.sumsAre("100.00")

	ada.loadPurse(w.holm, "30")
	looker := newDevice(t)
	looker.open(ada.origin + "/wallet#join")
	looker.fill("Your account's address", ada.address)
	ada.addDevice(looker.scan(), "look")
	looker.press("Yes")
	looker.see("Holm Seen only by a device that can pay")
	says(looker, "This device can only look")
	looker.lacks("Send it home")

	must(ada.ledger.Send(t.Context(), ada.account, order.NewID(), order.RevokeKey{Key: ada.ownKey()}))(t)
	says(ada.tab, "This device has been removed from the account")
	ada.lacks("Send it home")
}

func TestASecondPhoneCanPayByDefaultAndATillCanOnlyLook(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	link := func(page string) tab {
		device := newDevice(t)
		device.open(ada.origin + page + "#join")
		device.fill("Your account's address", ada.address)
		ada.open(device.scan())
		ada.press("Add this device")
		device.press("Yes")
		device.see("Ada", ada.address)
		device.stopSeeing("Is this your account?")
		return device
	}
	spare, till := link("/wallet"), link("/till")
	spare.see("History")
	spare.open(ada.linkToPay(bram.address))
	spare.press("Pay 5.00")
	spare.see("Paid 5.00")
	w.pays(bram, ada, 2_00, "")
	till.see("1 payment: 2.00")
	till.await(`return !document.querySelector(".takings a")`)
}

func TestADeviceThatOnlyLooksCanBeGivenTheRightToPay(t *testing.T) {
	w := calm(t)
	ada, bram, tablet := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram"), newDevice(t)
	tablet.open(ada.origin + "/wallet#join")
	tablet.fill("Your account's address", ada.address)
	ada.addDevice(tablet.scan(), "look")
	tablet.press("Yes")
	tablet.see("can look, but not pay")
	tablet.lacks("Pay", "Travel")
	tablet.press("Change that")
	tablet.press("Show a new key")
	ada.addDevice(tablet.scan(), "pay")
	tablet.press("Yes")
	tablet.see("History")
	tablet.open(ada.linkToPay(bram.address))
	tablet.press("Pay 5.00")
	tablet.see("Paid 5.00")
}

func TestAMemberWhoKeepsTappingTheBoxIsToldToPause(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.open(ada.linkToPay(bram.address))
	ada.see("Check and pay")
	ada.lacks("Pause")
	moved := ada.await(`const top = () => document.querySelector("form button").getBoundingClientRect().top, before = top();
		dispatchEvent(new Event("focus"));
		document.querySelector("[name=consent]").click();
		return (top() - before) + " px"`)
	if moved != "0 px" {
		t.Errorf("the advice moved the button by %s", moved)
	}
	ada.see("Pause for a second")
}

func TestARemovedPhoneSaysSoAndOffersNothing(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	atForm, scanning := ada.anotherDevice(), ada.anotherDevice()
	keys := []order.RevokeKey{{Key: atForm.ownKey()}, {Key: scanning.ownKey()}}
	atForm.open(ada.linkToPay(bram.address))
	atForm.see("Check and pay")
	scanning.open("about:blank")
	for _, removal := range keys {
		must(ada.ledger.Send(t.Context(), ada.account, order.NewID(), removal))(t)
	}
	atForm.press("Pay 5.00")
	atForm.see("Not accepted", "This device has been removed from the account.")
	atForm.lacks("Try again")

	for _, screen := range []string{"pay?amount=5&to=" + bram.address, "", "new-payment", "receive", "load-purse", "devices", "send-home?region=holm"} {
		scanning.open(ada.origin + "/wallet#" + screen)
		scanning.see("This device has been removed from the account.")
		scanning.lacks("Pay", "Try again", "restored")
	}
	ada.has(100_00)
}

func TestTheAddressThatANewDeviceWaitsForIsChecked(t *testing.T) {
	w := calm(t)
	ada, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	for _, page := range []string{"/wallet", "/till"} {
		device := newDevice(t)
		device.open(ada.origin + page + "#join")
		device.see("Type the whole address")
		for typed, cause := range map[string]string{
			strings.Replace(ada.address, "skerry-", "skerry-1", 1): "has a typo",
			strings.Replace(ada.address, "skerry", "skery", 1):     "no island called skery",
			cora.address: "That account is on Holm",
			"Ada":        "An address looks like",
		} {
			device.fill("Your account's address", typed)
			device.see(cause)
			device.lacks("Waiting for")
		}
		device.fill("Your account's address", ada.address)
		device.see("Waiting for " + ada.address)
	}
}

// Another device removes a key, and a registrar freezes the account.
func whatTheWalletOnlySawIsRemembered(t *testing.T, w *world, backup, restore func()) {
	ada := w.enrol(t, w.skerry, "Ada")
	stolen := ada.anotherDevice()
	key := stolen.ownKey()
	stolen.open("about:blank")
	backup()
	must(ada.ledger.Send(t.Context(), ada.account, order.NewID(), order.RevokeKey{Key: key}))(t)
	w.register(t, w.skerry, order.Freeze{Account: ada.account, Frozen: true})
	ada.see("Device removed", "This account is frozen")
	ada.await(`const { shelf } = await (await import("/lib/network.js")).Network.load();
		return (await shelf.under("safeguards/"))[0].frozenIn === ""`)
	ada.open("about:blank")
	restore()

	ada.open(ada.origin + "/wallet")
	ada.see("Removing a device that a restore brought back has been accepted", "This account was frozen, and is open again")
	stolen.open(ada.origin + "/wallet")
	stolen.see("This device has been removed")
	ada.press("It is meant to be open")
	ada.stopSeeing("was frozen")
}
