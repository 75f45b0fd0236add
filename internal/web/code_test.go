package web_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

func TestAPhoneInFlightModePaysThroughTheTillsCameraAndLearnsOfItLater(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrolFlier(t, w.front(w.skerry), "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	link := till.charge("12.69", "Oars")
	ada.flightMode(true)
	ada.open(link)
	ada.see("Pay by code", bram.address, "has not been checked", "this phone's clock")
	ada.lacks("Bram")
	ada.press("Show a code for 12.69")
	ada.see("Show this to the till", "Not confirmed yet")
	ada.has(100_00)

	till.await(`const real = fetch;
		window.fetch = (...request) => real(...request).then(async (response) => {
			if (request[1].body) window.told = await response.clone().text();
			return response;
		});
		return true`)
	till.pointCameraAt(ada.tab)
	till.press("Use the camera")
	till.see("Paid 12.69")
	ada.has(87_31)
	if told := till.await(`return window.told`); strings.Contains(told, ":8731") || !strings.Contains(told, "balance_withheld") {
		t.Errorf("the till was told %s", told)
	}
	till.await(`return !camera.active`)

	ada.press("Close")
	ada.see("12.69 KSD is not confirmed yet")
	ada.flightMode(false)
	ada.see("12.69 KSD has been accepted", "87.31 KSD")
}

func TestNoClockTellsAPhoneThatItsCodeFailed(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrolFlier(t, w.front(w.skerry), "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	link := till.charge("5", "Oars")
	ada.flightMode(true)
	code := ada.showCode(link)
	till.typeCode(code)
	till.see("Paid 5.00")

	// An hour later the code has long expired. That sale is offered nothing else, and another goes on.
	ada.beforeEachPage(`{ const now = Date.now; Date.now = () => now() + 36e5 }`)
	ada.open(link)
	ada.see("Not confirmed yet", "Do not do it again")
	ada.lacks("Nothing was paid", "Try again", "Pay 5.00")
	ada.press("Show it to the till as a code")
	if again := ada.code(); again != code {
		t.Errorf("the sale was shown as %s, and then as %s", code, again)
	}
	till.press("Next sale")
	unscanned := till.charge("7", "Rope")
	ada.showCode(unscanned)

	// The second was dated an hour ahead, so the phone calls it off as soon as it hears the region's time.
	ada.flightMode(false)
	ada.see("Not made", "Nothing was paid")
	ada.open(link)
	ada.see("Paid 5.00")
	ada.has(95_00)
}

func TestACodeExpiresSoonByTheRegionsTimeThoughThePhonesDateIsWrong(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrolFlier(t, w.front(w.skerry), "Ada"), w.enrol(t, w.skerry, "Bram")
	link := bram.till().charge("5", "Oars")
	ada.beforeEachPage(`{ const now = Date.now; Date.now = () => now() + 400 * 864e5 }`)
	ada.reload()
	ada.see("History")
	ada.await(`return localStorage.getItem("skew/" + %s)`, fmt.Sprint(uint16(w.skerry.ID)))
	ada.flightMode(true)
	earliest := must(ada.ledger.Deadline(t.Context(), time.Minute))(t)
	signed := must(order.ParseCode(ada.showCode(link)))(t)
	latest := must(ada.ledger.Deadline(t.Context(), 3*time.Minute))(t)
	if signed.NotAfter < earliest || signed.NotAfter > latest {
		t.Errorf("the code lasts until %d, which is not within %d to %d", signed.NotAfter, earliest, latest)
	}
	check(t, signed.Verify())
	check(t, signed.CheckPays(w.saleOf(t, link, 5_00)))
}

func TestASaleThatGoesBothWaysIsPaidOnce(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrolFlier(t, w.front(w.skerry), "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	relayAgain := func(link, code string, amount charter.Amount) {
		t.Helper()
		if receipt := must(bram.ledger.Relay(t.Context(), code, w.saleOf(t, link, amount)))(t); !receipt.Replayed {
			t.Errorf("the code was paid as well: %+v", receipt)
		}
	}

	// The code is shown, and then the phone finds a network and sends.
	link := till.charge("5", "Oars")
	ada.flightMode(true)
	code := ada.showCode(link)
	ada.flightMode(false)
	ada.see("It has not been decided")
	ada.has(100_00)
	ada.press("Send it from this phone")
	ada.see("Paid 5.00")
	relayAgain(link, code, 5_00)

	// The phone's own order arrives and the answer is lost, so the member shows the code.
	till.press("Next sale")
	link = till.charge("7", "Rope")
	ada.flakyNetwork()
	ada.open(link)
	ada.see("Check and pay")
	ada.setNetwork("one way")
	ada.press("Pay 7.00")
	till.see("Paid 7.00")
	ada.press("Show it to the till as a code")
	relayAgain(link, ada.code(), 7_00)
	ada.setNetwork("")
	ada.see("Paid 7.00")
	ada.has(88_00)
}

func TestATillSendsOnlyACodeThatPaysItsSale(t *testing.T) {
	w := calm(t)
	ada, bram, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram"), w.enrol(t, w.holm, "Cora")
	till := bram.till()
	sale := w.saleOf(t, till.charge("5", "Åres"), 5_00)
	notAfter := must(ada.ledger.Deadline(t.Context(), time.Hour))(t)
	codeOf := func(payer member, pay order.Pay) string {
		return must(payer.ledger.PaymentCode(payer.account, order.NewID(), pay, notAfter))(t)
	}
	genuine := codeOf(ada, sale)
	unmarked := must(order.ParseCode(genuine))(t).Order
	unmarked.Relayed = false
	forged := must(must(order.ParseCode(genuine))(t).With(order.Signer{Key: ada.secret.Key()}))(t)
	toHerself := charter.Address{Region: w.skerry.ID, Account: ada.account}
	for _, wrong := range []struct{ code, complaint string }{
		{codeOf(ada, order.Pay{To: toHerself, Amount: sale.Amount, Memo: sale.Memo}), "pays someone else"},
		{codeOf(ada, order.Pay{To: sale.To, Amount: 5, Memo: sale.Memo}), "is for 0.05"},
		{codeOf(ada, order.Pay{To: sale.To, Amount: sale.Amount, Memo: "Åres #00000000"}), "for another sale"},
		{codeOf(cora, sale), "from another island"},
		{codeOf(bram, sale), "stall's own account"},
		{must(unmarked.Sign(ada.secret))(t).Code(), "not signed for a till"},
		{genuine[:len(genuine)-8], "not all read"},
		{forged.Code(), "was not accepted"},
	} {
		till.pasteCode(wrong.code)
		till.see(wrong.complaint, "Waiting for payment")
	}
	ada.has(100_00)
	cora.has(100_00)
	till.pasteCode(strings.ToLower(genuine))
	till.see("Paid 5.00")
	ada.has(95_00)
}

func TestATillSaysPaidOnlyOnTheRegionsAnswer(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.flakyNetwork()
	till.reload()
	link := till.charge("5", "Oars")
	ada.open(link)
	ada.press("Let the till scan a code")
	ada.see("Pay by code", "Bram")
	ada.lacks("has not been checked")
	ada.press("Show a code for 5.00")

	till.setNetwork("down")
	till.pasteCode(ada.code())
	till.see("Not confirmed yet", "Do not ask for it again")
	till.lacks("Paid", "Take the code")
	ada.has(100_00)
	// It goes on after a reload. With no history to read, only the receipt can say that it is paid.
	till.beforeEachPage(`{ const real = fetch;
		window.fetch = (url, options) => url.includes("/accounts/") ? Promise.reject(new TypeError()) : real(url, options) }`)
	till.reload()
	till.see("Paid 5.00")
	ada.see("Paid 5.00")
	ada.has(95_00)
}

func TestARefusedCodeTellsTheTillNoBalanceAndThePhoneTheTruthLater(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrolFlier(t, w.front(w.skerry), "Ada"), w.enrol(t, w.skerry, "Bram")
	w.pays(bram, ada.member, 23_45, "")
	till := bram.till()
	link := till.charge("150", "A boat")
	ada.flightMode(true)
	till.pasteCode(ada.showCode(link))
	till.see("was refused", "The balance is too small")
	till.lacks("123.45", "Paid")

	// The phone has not heard, so only a new sale gets a new order.
	w.pays(bram, ada.member, 50_00, "a loan")
	till.press("Charge again")
	till.await(`return document.querySelector(".qr").href !== %s`, link)
	till.pasteCode(ada.showCode(till.scan()))
	till.see("Paid 150.00")
	ada.flightMode(false)
	ada.see("Paid 150.00")
	ada.press("Close")
	ada.see("was not made", "23.45 KSD")
}

func TestACodeThatWasCalledOffCannotBePaid(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrolFlier(t, w.front(w.skerry), "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	link := till.charge("5", "Oars")
	ada.flightMode(true)
	code := ada.showCode(link)
	ada.press("Call it off")
	ada.see("Not confirmed yet", "calling it off")
	ada.flightMode(false)
	ada.see("Not made")
	till.pasteCode(code)
	till.see("The buyer called it off")
	if _, err := bram.ledger.Relay(t.Context(), code, w.saleOf(t, link, 5_00)); client.CodeOf(err) != client.CodeIDConflict {
		t.Errorf("the code got %v", err)
	}
	ada.has(100_00)
}

func TestATravellerWhoseNetworkHangsPaysByCodeFromThePurse(t *testing.T) {
	w := calm(t)
	ada, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	ada.loadPurse(w.holm, "40")
	ada.see("Ready to spend there")
	till := cora.till()
	link := strings.Replace(till.charge("15", "Yarn"), cora.origin, ada.origin, 1)
	ada.flakyNetwork()
	ada.beforeEachPage(`window.network = "silent"`)
	ada.open(link)
	ada.press("Let the till scan a code")
	ada.see("Your purse on Holm", "has not been checked")
	ada.press("Show a code for 15.00")
	till.pasteCode(ada.code())
	till.see("Paid 15.00")
	ada.has(60_00)
	cora.has(115_00)
}
