package web_test

import (
	"strconv"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/internal/sale"
	"kestrelsound.coop/islandline/order"
)

func TestASaleIsPaidOnceByTwoDevicesAfterARefusal(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	tablet := ada.anotherDevice()
	link := bram.till().charge("150", "Oars")
	ada.open(link)
	ada.press("Pay 150.00")
	ada.see("Refused", "Nothing was paid")
	w.pays(bram, ada, 100_00, "a loan")
	ada.press("Try again")
	ada.press("Pay 150.00")
	ada.see("Paid 150.00 KSD")
	w.pays(bram, ada, 150_00, "enough to pay twice")

	// The tablet knows of neither attempt, and has the link in another spelling.
	tablet.open(strings.NewReplacer("150.00", "150", bram.address, strings.ToUpper(bram.address)).Replace(link))
	tablet.press("Pay 150.00")
	tablet.see("Already paid", "Your account on Skerry has paid this code")
	tablet.lacks("Nothing was paid", "Try again")
	tablet.open(link)
	tablet.press("Pay 150.00")
	tablet.see("Paid 150.00 KSD", "It was not paid again")
	ada.has(200_00)
}

func TestARefundedSaleIsNotCalledPaid(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	tablet := ada.anotherDevice()
	link := bram.till().charge("12.40", "Herring")
	ada.open(link)
	ada.press("Pay 12.40")
	ada.see("Paid 12.40 KSD")
	line := bram.newestLine()
	bram.orders(order.Refund{Posting: line, Amount: 2_40})
	ada.open(link)
	ada.see("Partly refunded 2.40 KSD")
	bram.orders(order.Refund{Posting: line, Amount: 10_00})
	ada.open(link)
	ada.see("Refunded 12.40 KSD", "ask for a new code")
	tablet.open(link)
	tablet.press("Pay 12.40")
	tablet.see("Refunded 12.40 KSD", "ask for a new code")
	ada.has(100_00)
}

func TestTheWalletTheTillAndGoProgramsAgreeOnASale(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	link := till.charge("12.40", "Fish & chips")
	asked := must(sale.ParseCode(w.Charter, till.await(`return document.querySelector(".short").innerText`), 12_40))(t)
	own := must(w.Charter.ParseAddress(ada.address))(t)
	must(ada.ledger.Send(t.Context(), ada.account, asked.ID(w.Charter, own, 0), order.Pay{To: asked.To, Amount: 12_40, Memo: asked.Memo("")}))(t)
	till.see("Paid 12.40")
	for _, link := range []string{link, asked.Link(w.Charter, ada.origin+"/wallet", "Fish & chips")} {
		device := ada.anotherDevice()
		device.open(link)
		device.see("Memo Fish & chips #" + asked.Reference.String())
		device.press("Pay 12.40")
		device.see("It was not paid again")
	}
	ada.has(87_60)
}

func TestAWalletCatchesASlippedPointAtEveryPrice(t *testing.T) {
	w := calm(t)
	ada, till := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram").till()
	till.charge("2.51", "Bait")
	code := till.await(`return document.querySelector(".short").innerText`)
	must(sale.ParseCode(w.Charter, code, 2_51))(t)
	for amount, want := range map[int]string{2_51: "taken", 25_10: "refused", 251_00: "refused"} {
		got := ada.await(`return import("/lib/short-code.js").then((m) => m.readShortCode(%s, +%s).sale && "taken").catch(() => "refused")`, code, strconv.Itoa(amount))
		if got != want {
			t.Errorf("the code of 2.51 with %d is %s", amount, got)
		}
	}
}

// The first release saved a sale's order with only the words of its screen, under an id that names no sale.
func TestASaleThatTheFirstWalletSavedIsNotOfferedAgain(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram")
	link := bram.till().charge("12", "Fish")
	ada.open(strings.Replace(link, "sale=", "unread=", 1))
	ada.press("Pay 12.00")
	ada.see("Paid 12.00")
	ada.await(`const { Shelf } = await import("/lib/shelf.js"), shelf = await Shelf.open((await indexedDB.databases())[0].name);
		for (const { id, address } of await shelf.under("order/"))
			await shelf.update("order/" + address + "/" + id, (entry) => (delete entry.about.payee, entry));
		return "saved"`)
	ada.open(link)
	ada.see("Paid 12.00")
	ada.lacks("Check and pay")
	ada.has(88_00)
}

func TestAStrangerCannotUseUpASalesID(t *testing.T) {
	w := calm(t)
	ada, bram, mallory := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram"), w.enrol(t, w.skerry, "Mallory")
	w.pays(bram, ada, 100_00, "")
	link := bram.till().charge("150", "Oars")
	mallory.open(link)
	mallory.press("Pay 150.00")
	mallory.see("Refused")
	// Nor by having the buyer pay another code under the same reference.
	for _, amount := range []string{"0.01", "150.00"} {
		ada.open(strings.Replace(link, "150.00", amount, 1))
		ada.press("Pay " + amount)
		ada.see("Paid " + amount)
	}
	ada.has(49_99)
}

func TestASaleIsPaidOnceByADeviceThatHasNotHeardOfThePurse(t *testing.T) {
	w := calm(t)
	ada, cora := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.holm, "Cora")
	tablet, laptop, spare := ada.anotherDevice(), ada.anotherDevice(), ada.anotherDevice()
	tablet.open("about:blank")
	spare.open("about:blank")
	ada.loadPurse(w.holm, "40")
	link := strings.Replace(cora.till().charge("15", "Yarn"), cora.origin, ada.origin, 1)
	for _, device := range []member{ada, tablet} {
		device.open(link)
		device.see("Check and pay", "From Your purse on Holm")
		device.lacks("Your account on Skerry")
		device.press("Pay 15.00")
		device.see("Paid 15.00 KSD")
	}
	laptop.open(link)
	laptop.press("Pay from Skerry instead")
	laptop.see("Already paid")
	spare.open(link + "&from=skerry")
	spare.see("Already paid")
	ada.has(60_00)
	cora.has(115_00)
}

// silenceHolm holds each later page's requests to Holm, whatever their deadlines, until it calls holmAnswers.
func (b tab) silenceHolm() {
	b.beforeEachPage(`{ const real = fetch;
		const linked = new Promise((resolve) => (window.holmAnswers = resolve));
		window.fetch = async (url, options) => (url.includes("holm.") && (await linked), real(url, options)) }`)
}

// scanWhileHolmIsSilent has Ada, who has a purse on Holm and a second device, scan the code of Cora's till there.
func scanWhileHolmIsSilent(t *testing.T) (ada, tablet, cora member, link string) {
	w := calm(t)
	ada = w.enrol(t, w.skerry, "Ada")
	cora = w.enrol(t, w.holm, "Cora")
	tablet = ada.anotherDevice()
	ada.loadPurse(w.holm, "40")
	link = strings.Replace(cora.till().charge("15", "Yarn"), cora.origin, ada.origin, 1)
	ada.silenceHolm()
	ada.open(link)
	return ada, tablet, cora, link
}

func TestHomePaysWhileAPursesIslandIsSilentAndWarnsOfIt(t *testing.T) {
	ada, tablet, cora, link := scanWhileHolmIsSilent(t)
	ada.see("From Your account on Skerry", "Your purse on Holm has not said whether another device has paid")
	ada.press("Pay 15.00")
	cora.see("115.00 KSD")

	// A device that can reach both islands does not then pay from the purse.
	tablet.open(link)
	tablet.see("Already paid", "Your account on Skerry has paid this code")
	ada.has(45_00)
}

func TestWhatAPursesIslandSaysLateStillStopsASecondPayment(t *testing.T) {
	ada, tablet, _, link := scanWhileHolmIsSilent(t)
	ada.see("From Your account on Skerry")
	ada.fill("PIN", thePIN)
	ada.await(`document.querySelector(".pin").focus(); holmAnswers(); return true`)
	ada.see("From Your purse on Holm")
	ada.expect("she is still typing her PIN", `document.activeElement.value === "`+thePIN+`"`)
	ada.press("Pay 15.00")
	ada.see("Paid 15.00 KSD")

	tablet.silenceHolm()
	tablet.open(link + "&from=skerry")
	tablet.see("has not said whether another device has paid")
	tablet.await(`holmAnswers(); return true`)
	tablet.see("Already paid", "Your purse on Holm has paid this code")
}
