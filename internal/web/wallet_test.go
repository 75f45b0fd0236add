package web_test

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func TestAMemberEnrolsPaysAndReadsHistory(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.await(`const { Shelf } = await import("/lib/shelf.js");
		const { key } = await (await Shelf.open(%s)).get("holder/wallet");
		return key.secret.extractable === false && location.hostname === "skerry.islandline.test"`, w.Charter.Network)

	ada.review(strings.Replace(bram.address, "skerry-", "skerry-1", 1), "1", "")
	ada.see("has a typo")
	ada.review(bram.address, "1,000", "")
	ada.see("Write an amount")
	ada.review(bram.address, "100.01", "")
	ada.press("Pay 100.01")
	ada.see("Refused", "The balance is 100.00 KSD", "Nothing was paid")

	ada.review(strings.ToUpper(bram.address), "12,4", "herring")
	ada.see("Check and pay", "Bram", bram.address)
	ada.press("Pay 12.40")
	ada.see("Paid 12.40 KSD")
	ada.press("Close")
	ada.see("87.60 KSD", "Paid herring", "−12.40")
	bram.see("112.40 KSD", "Received herring", ada.address)
	ada.has(87_60)
}

func TestAnInvitationWorksOnce(t *testing.T) {
	w := calm(t)
	link := w.front(w.skerry) + w.invite(t, w.skerry, "Ada")
	first, second := newDevice(t), newDevice(t)
	first.open(link)
	first.press("Open my account")
	first.see("Ada")
	second.open(link)
	second.press("Open my account")
	second.see("already been used")
}

func TestADoubleTapALostAnswerAndAReloadPayOnce(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.review(bram.address, "10", "")
	ada.see("Check and pay")
	ada.await(`const send = fetch;
		return (window.fetch = (url, options) => send(url, options).then((r) => (options.body ? Promise.reject(new TypeError()) : r)))`)
	ada.await(findControl+typePIN+`control.form.elements.consent.checked = true; control.click(); control.click(); setTimeout(() => control.click()); return true`, "Pay 10.00")

	bram.see("110.00 KSD")
	ada.see("Not confirmed yet", "Do not do it again")
	ada.lacks("Refused", "Nothing was paid")
	ada.reload()
	ada.see("Paid 10.00 KSD")
	ada.reload()
	ada.see("Paid 10.00 KSD")
	ada.has(90_00)
}

func TestADoubleTapOnReviewDoesNotAlsoPay(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	ada.press("Pay")
	ada.fill("To", w.Charter.FormatAddress(charter.Address{Region: w.skerry.ID}))
	ada.fill("Amount", "10")
	// Both taps are stamped now, however long the next screen takes.
	ada.await(`return (window.taps = [1, 2].map((detail) => new MouseEvent("click", { detail, bubbles: true, cancelable: true })))`)
	ada.await(findControl+`return control.dispatchEvent(taps[0])`, "Review")
	if ada.await(findControl+`return control.dispatchEvent(taps[1]) ? "taken" : "dropped"`, "Pay 10.00") != "dropped" {
		t.Error("the second tap pressed Pay")
	}
	ada.has(100_00)
}

func TestARefusalOfTheMomentDoesNotSettleAnUnansweredOrder(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.neverHedge()
	ada.review(bram.address, "10", "")
	ada.see("Check and pay")
	ada.await(`const send = fetch;
		const fenced = async () => Response.json({ answer: "not_now", code: "fenced", detail: "it is read-only" }, { status: 409 });
		return (window.fetch = (...request) => ((window.fetch = fenced), untilTaken(send)(...request).then(() => Promise.reject(new TypeError()))))`)
	ada.press("Pay 10.00")
	ada.see("Not confirmed yet", "It is read-only")
	ada.has(90_00)
}

func TestAPhoneWithASlowClockStillWorks(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	ada.beforeEachPage(`const now = Date.now; Date.now = () => now() - 400 * 864e5`)
	ada.reload()
	ada.see("100.00 KSD", "Device added")
}

func TestASecondDeviceIsAddedAndRemovesTheFirst(t *testing.T) {
	w := calm(t)
	ada, tablet := w.enrol(t, w.skerry, "Ada"), newDevice(t)
	tablet.open(ada.origin + "/wallet")
	tablet.press("I have a wallet on another device")
	tablet.fill("Your account's address", ada.address)
	ada.addDevice(tablet.scan(), "pay")
	tablet.see("Is this your account?", ada.address)
	tablet.fill("Choose a PIN", "7391")
	tablet.press("Yes")
	tablet.see("The two PINs differ")
	// The device goes on asking which accounts have its key. By its second question it has drawn the first's answer.
	tablet.spy()
	tablet.await(`return asked.map(({ url }) => (/accounts\//.test(url) ? "read" : "list")).join().match(/list.*read.*list/)`)
	tablet.see("The two PINs differ")
	tablet.fill("The same PIN again", "7391")
	tablet.press("Yes")
	tablet.see("Ada", "100.00 KSD")

	tablet.press("Devices")
	tablet.pressFirst("Remove")
	tablet.fill("PIN", "7391")
	tablet.press("Remove it")
	tablet.see("Device removed")
	ada.see("This device has been removed")
}

func TestRegistrarsGiveALostAccountToANewPhone(t *testing.T) {
	w := calm(t)
	ada, phone := w.enrol(t, w.skerry, "Ada"), newDevice(t)
	phone.open(ada.origin + "/wallet")
	phone.press("I have lost my phone")
	phone.see("tell a registrar at once")
	recovery := order.Recover{Account: ada.account}
	check(t, recovery.Key.UnmarshalText([]byte(phone.await(`return document.querySelector("#key").innerText`))))
	checksum := sha256.Sum256([]byte(recovery.Key.String())) // as "account recover" works it out
	phone.see(hex.EncodeToString(checksum[:4]))
	registrars := w.skerry.Registrars
	must(w.skerry.Client().As(registrars[0]).Send(t.Context(), charter.Treasury, order.NewID(), recovery, registrars[1]))(t)
	phone.press("Yes")
	phone.see("100.00 KSD", "Recovered by the registrars")
}

func TestAPaymentThatARestoreMayHaveForgottenIsNeitherRefusedNorRepeated(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.neverHedge()
	ada.review(bram.address, "7", "")
	ada.see("Check and pay")
	// The first attempt is lost, and the second meets a region in its next generation.
	ada.await(`const real = fetch, answers = [null, { answer: "not_now", code: "before_restore", detail: "restored" }];
		window.fetch = async (url, options) => {
			if (url.includes("/v1/charter") && !window.sent) {
				const charter = await (await real(url)).json();
				charter.regions[0].generation = 1;
				return Response.json(charter);
			}
			if (!url.includes("/v1/orders")) return real(url, options);
			if (answers.length) return Response.json(answers.shift(), { status: 409 });
			window.sent ??= options.body;
			// A starved node's "busy" would leave the order in doubt, and then it is rightly not signed again.
			return untilTaken(real)(url, options);
		};
		return true`)
	ada.press("Pay 7.00")
	ada.see("Cannot be confirmed")
	ada.lacks("Nothing was paid")

	// The next payment names that generation. The real region has not reached it, and so the wallet signs again.
	ada.await(`return (location.hash = "new-payment")`) // without a reload
	ada.fill("To", bram.address)
	ada.fill("Amount", "2")
	ada.press("Review")
	ada.press("Pay 2.00")
	ada.see("Paid 2.00 KSD")
	ada.await(`return sent.slice(-101, -97).join() === "0,0,0,1"`)
	ada.has(98_00)
}

func TestATabLeftOpenOnARemovedKeyDoesNotThrowAwayTheNextOne(t *testing.T) {
	w := calm(t)
	ada := w.enrol(t, w.skerry, "Ada")
	tablet := ada.anotherDevice()
	tablet.open(ada.origin + "/wallet#remove-device?key=" + ada.await(`const { shelf } = await (await import("/lib/network.js")).Network.load();
		return (await shelf.get("holder/wallet")).key.id`))
	tablet.press("Remove it")
	ada.see("This device has been removed")

	fresh := ada.anotherTab()
	fresh.open(ada.origin + "/wallet")
	fresh.press("Set this device up again")
	fresh.see("I have an invitation")
	fresh.open(ada.origin + w.invite(t, w.skerry, "Finn"))
	fresh.press("Open my account")
	fresh.see("Finn", "History")
	fresh.open("about:blank")

	ada.press("Set this device up again")
	ada.see("Finn", "History")
}

// A wallet that looks while an old backup is up finds its payment lost. A later backup may then be restored, which has it.
func TestAPaymentThatALaterBackupBroughtBackIsShownAsPaid(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	ada.open(ada.linkToPay(bram.address))
	ada.press("Pay 5.00")
	ada.see("Paid 5.00")
	screen := ada.await(`return location.href`)
	ada.press("Close")
	ada.see("History")
	ada.await(`const { Shelf } = await import("/lib/shelf.js"), shelf = await Shelf.open(%s);
		for (const { id, address } of await shelf.under("order/"))
			await shelf.update("order/" + address + "/" + id, (entry) => ({ ...entry, state: "lost", receipt: undefined }));
		return "saved"`, w.Charter.Network)
	ada.open("about:blank")
	ada.open(screen)
	ada.see("Paid 5.00")
	ada.lacks("Undone by a restore", "Try again")
}
