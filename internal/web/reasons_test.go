package web_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func TestAnExportsScreenSaysWhenItsIslandIsSilentAndWhereMoneyCameBackTo(t *testing.T) {
	w := rough(t)
	ada := w.enrol(t, w.skerry, "Ada")
	ada.canTravel()
	ada.loadPurse(w.holm, "40")
	w.cutOff(w.skerry)
	ada.sendPurseHome("On its way 40.00")
	ada.leave(w.holm)
	ada.press("To Skerry")
	ada.see("Holm is not answering just now")
	ada.lacks("Asking where")

	ada.await(`localStorage.beyond = ""; return true`)
	ada.see("On its way 40.00")
	ada.lacks("not answering")
	ada.press("Ask to cancel")
	ada.press("Send the request")
	ada.see("Asked to cancel")
	w.HealLinks()
	ada.see("Returned 40.00", "came back to your purse")
	ada.press("Close")
	ada.sumsAre("60.00", "40.00")
}

func TestALoadThatACapHoldsIsNotSaidToBeUnheardOf(t *testing.T) {
	w := rough(t)
	ada := w.enrol(t, w.skerry, "Ada")
	check(t, w.holm.Cap(t.Context(), w.skerry, 10_00))
	defer func() { check(t, w.holm.Cap(t.Context(), w.skerry, 0)) }()
	ada.open(ada.origin + "/wallet#load-purse?region=holm")
	ada.fill("Amount", "40")
	ada.press("Load the purse")
	ada.see("Held up")
	ada.open(ada.origin + "/wallet")
	ada.see("Travel purses Holm Held by a cap", "To Holm Held by a cap")
	ada.sumsAre("60.00", "40.00")
}

func TestATillThatCannotReadItsDaySaysWhy(t *testing.T) {
	w := calm(t)
	bram := w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.canTravel()
	till.await(`localStorage.beyond = "skerry"; return true`)
	till.reload()
	till.see("Reconnecting", "cannot be added up until Skerry answers")

	must(bram.ledger.Send(t.Context(), bram.account, order.NewID(), order.RevokeKey{Key: bram.ownKey()}))(t)
	till.await(`localStorage.beyond = ""; return true`)
	till.see("This device has been removed", "can no longer see the takings")
	till.lacks("Adding up")
}

func TestTheReceiveScreenSaysWhoIsToldTheName(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	bram.open(bram.linkToPay(ada.address))
	bram.see("To Ada")
	ada.press("Receive")
	ada.see("Members on Skerry who have it can see your name")
}

func TestANewDeviceDoesNotWaitForATreasury(t *testing.T) {
	w := calm(t)
	device := newDevice(t)
	device.open(w.front(w.skerry) + "/till#join")
	device.fill("Your account's address", w.Charter.FormatAddress(charter.Address{Region: w.skerry.ID}))
	device.see("That is a treasury")
	device.lacks("Waiting for")
}
