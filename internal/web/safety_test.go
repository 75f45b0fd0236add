package web_test

import (
	"testing"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func TestANewWalletHasAPINAndADailyLimit(t *testing.T) {
	w, phone := calm(t), newDevice(t)
	phone.open(w.front(w.skerry) + w.invite(t, w.skerry, "Ada"))
	phone.see("Choose a PIN", "Daily limit")
	phone.look("enrol")
	for pin, complaint := range map[string]string{"12": "4 to 12 digits.", "1234": "would try that PIN first", "7391": "The two PINs differ"} {
		phone.fill("Choose a PIN", pin)
		phone.press("Open my account")
		phone.await(`return document.querySelector(".complaint").innerText.includes(%s)`, complaint)
	}
	phone.fill("Choose a PIN", thePIN)
	phone.press("Open my account")
	phone.see("History", "Daily limit 1,000.00 KSD")
	phone.press("Safety")
	phone.see("asks for its PIN", "Daily limit 1,000.00 KSD")
	phone.look("safety")
}

func TestAThiefWithoutThePINGivesNoOrderAndIsLockedOut(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	guess := func(button, pin, want string) {
		ada.fill("PIN", pin)
		ada.await(findControl+pressAtOnce, button)
		ada.see(want)
	}
	ada.open(ada.origin + "/wallet#add-device?key=" + charter.NewSecret().Key().String())
	guess("Add this device", "1111", "after 9 more")
	ada.open(ada.origin + "/wallet#limit")
	guess("Set the limit", "2222", "after 8 more")
	ada.open(ada.origin + "/wallet#pin")
	ada.fill("Present PIN", "3333")
	ada.press("Save the PIN")
	ada.see("after 7 more")

	// Her own PIN wipes the count.
	ada.review(bram.address, "1", "")
	ada.see("Check and pay")
	ada.look("pay")
	guess("Pay 1.00", thePIN, "Paid 1.00")
	ada.review(bram.address, "50", "")
	for left := '9'; left > '0'; left-- {
		guess("Pay 50.00", "4444", "after "+string(left)+" more")
	}
	guess("Pay 50.00", "4444", "Too many wrong PINs")
	ada.reload()
	guess("Pay 50.00", thePIN, "Too many wrong PINs")
	ada.has(99_00)

	// Going back to the key does not lift its PIN.
	ada.open(ada.origin + "/wallet#forgotten-pin")
	ada.press("Set this device up again")
	ada.press("Go back to")
	ada.see("Ada", "Too many wrong PINs")
}

func TestAThiefWithThePINGetsOnlyTheDailyLimit(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	setLimit := func(amount, want string) {
		ada.open(ada.origin + "/wallet#limit")
		ada.fill("Daily limit", amount)
		ada.press("Set the limit")
		ada.see(want)
	}
	setLimit("20", "Limit set")
	setLimit("90", "Asked for")
	ada.see("24 hours after this order")
	ada.review(bram.address, "21", "")
	ada.press("Pay 21.00")
	ada.see("Refused", "daily limit", "Nothing was paid")
	ada.press("Close")
	ada.see("The daily limit rises to 90.00")
	ada.look("raise")
	ada.press("Stop that")
	ada.see("A lower limit holds at once")
	ada.look("limit")
	ada.press("Set the limit")
	ada.see("Limit set")
	ada.press("Close")
	ada.see("History")
	ada.stopSeeing("rises to")

	must(w.skerry.Client().As(w.skerry.Registrars[0]).Send(t.Context(), charter.Treasury, order.NewID(), order.GrantLimit{Account: ada.account, Daily: 30_00}))(t)
	ada.review(bram.address, "21", "")
	ada.press("Pay 21.00")
	ada.see("Paid 21.00")
	ada.open(ada.origin + "/wallet#safety")
	ada.see("Left for now 9.00 KSD")
}

func TestALimitThatCouldNotBeSentAtEnrolmentIsSentLater(t *testing.T) {
	w, phone := calm(t), newDevice(t)
	phone.open(w.front(w.skerry) + w.invite(t, w.skerry, "Ada"))
	phone.fill("Daily limit", "35")
	phone.await(`const real = fetch;
		return (window.fetch = (url, options) => url.includes("/v1/accounts/") ? Promise.reject(new TypeError()) : real(url, options))`)
	phone.press("Open my account")
	phone.see("History", "Daily limit 35.00 KSD")
}

func TestATabThatIsStillSettingUpCannotReplaceAPIN(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	ada.open(ada.origin + "/wallet#forgotten-pin")
	ada.see("A forgotten PIN")
	ada.look("forgotten")
	ada.press("Set this device up again")
	ada.see("I have a wallet on another device")
	other := ada.anotherTab()
	other.open(ada.origin + "/wallet")
	other.press("Go back to")
	other.see("History")

	must(chromedp.Call(ada.ctx, page.BringToFront, cdp.Empty{}))(t)
	ada.press("I have a wallet on another device")
	ada.fill("Your account's address", ada.address)
	ada.fill("Choose a PIN", "7391")
	ada.fill("The same PIN again", "7391")
	ada.press("Yes, use this account")
	ada.await(`return /History|not the PIN/.test(document.body.innerText)`)
	ada.open(ada.origin + "/wallet#limit")
	ada.fill("PIN", "7391")
	ada.press("Set the limit")
	ada.await(`return /Limit set|not the PIN/.test(document.body.innerText)`)
	ada.lacks("Limit set")
}

func TestAChangedPINTakesTheOldOnesPlace(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	ada.press("Safety")
	ada.press("Change the PIN")
	ada.fill("Choose a PIN", "7391")
	ada.fill("The same PIN again", "7391")
	ada.look("change-pin")
	ada.press("Save the PIN")
	ada.see("PIN set")
	ada.open(ada.origin + "/wallet#limit")
	ada.press("Set the limit")
	ada.see("That is not the PIN")
	ada.fill("PIN", "7391")
	ada.press("Set the limit")
	ada.see("Limit set")
}
