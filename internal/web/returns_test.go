package web_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func TestAPayeeWhoRepaidByHandIsWarnedBeforeSheReturnsItAgain(t *testing.T) {
	w := calm(t)
	ann, bo := w.enrol(t, w.skerry, "Ann"), w.enrol(t, w.skerry, "Bo")
	w.pays(bo, ann, 7_00, "earlier")
	w.pays(ann, bo, 39_99, "rent")
	ann.beginToAskBack("rent")
	ann.press("Send the request")
	bo.see("Ann asks you to return 39.99 KSD")
	bo.lacks("You have paid them")

	w.pays(bo, ann, 39_99, "by hand")
	bo.see("You have paid them 39.99 KSD since")
	bo.look("asked")
	bo.press("See the request")
	bo.see("You have paid them 39.99 KSD since", "pays them twice", "What was paid since was for something else")
	bo.look("repaid")
	bo.press("Send nothing more")
	bo.see("History")
	bo.lacks("asks you to return")
	bo.holds(93_01)
	ann.beginToAskBack("rent")
	ann.see("They have paid you 39.99 KSD since")
}

func TestAPayeeWhoRepaidFromAPurseOrToOneIsWarned(t *testing.T) {
	w := calm(t)
	ann, cai := w.requestAbroad(t)
	cai.loadPurse(w.skerry, "40")
	cai.review(ann.address, "12", "by hand")
	cai.see("Your purse on Skerry")
	cai.press("Pay 12.00")
	cai.see("Paid 12.00")
	cai.open(cai.origin + "/wallet")
	cai.press("See the request")
	cai.see("Your purse on Skerry has paid them 12.00 KSD since", "pays them twice", "Send nothing more")
	cai.lacks("may be theirs")

	ann.loadPurse(w.holm, "1")
	purse := ann.purseOnHolm()
	cai.orders(order.Pay{To: purse, Amount: 30_00})
	cai.reload()
	cai.see("You have paid 30.00 KSD since to " + w.Charter.FormatAddress(purse) + ", which may be theirs too")
	cai.look("purses")

	cai.beforeEachPage(`{ const real = fetch; window.fetch = (url, options) => url.includes("skerry.") ? Promise.reject(new TypeError()) : real(url, options) }`)
	cai.reload()
	cai.see("Your purse on Skerry cannot be read just now", "Return it")
}

func TestAReceivedPaymentIsGivenBackWithNoRequest(t *testing.T) {
	w := calm(t)
	ann, bo := w.enrol(t, w.skerry, "Ann"), w.enrol(t, w.skerry, "Bo")
	w.pays(ann, bo, 40_00, "rent")
	details := fmt.Sprintf("%s/wallet#line?seq=%d", bo.origin, bo.lineOf("rent"))
	bo.open(details)
	bo.press("Give it back")
	bo.see("Paid you 40.00")
	bo.lacks("They say")
	bo.look("unasked")
	bo.press("Return it")
	bo.see("Returned 40.00")
	bo.open(details)
	bo.press("Give it back")
	bo.see("You have returned that payment")
	ann.see("Refund", "100.00 KSD")
	ann.lacks("as asked")
	ann.beginToAskBack("rent")
	ann.see("That payment has been returned")
}

func TestAReturnOfAPartSaysSoInBothHistories(t *testing.T) {
	w := calm(t)
	ann, bo := w.enrol(t, w.skerry, "Ann"), w.enrol(t, w.skerry, "Bo")
	bo.orders(order.SetLimit{Daily: 20_00})
	w.pays(ann, bo, 50_00, "rent")
	ann.beginToAskBack("rent")
	ann.press("Send the request")
	ann.press("Close")
	bo.press("See the request")
	bo.press("Return that part")
	bo.see("Returned 20.00")
	bo.press("Close")
	bo.see("Returned as asked: 20.00 of 50.00 KSD", "asks you to return 30.00")
	ann.see("Returned as asked: 20.00 of 50.00 KSD")
	ann.look("part")
}

func TestARequestStandsAgainOnceItsReturnIsCancelled(t *testing.T) {
	w := rough(t)
	ann, cai := w.requestAbroad(t)
	cai.see("asks you to return 30.00")
	w.cutOff(w.skerry)
	w.cutOff(w.holm)
	cai.press("See the request")
	cai.press("Return it")
	cai.see("On its way")
	cai.press("Close")
	cai.see("Refund given")
	cai.await(withShelf+`return (await shelf.get(%s)).open.every(({ left }) => !left)`, "requests/"+cai.address)
	cai.press("To Skerry")
	cai.press("Ask to cancel")
	cai.press("Send the request")
	cai.see("Asked to cancel")
	w.HealLinks()
	cai.see("cancelled in time")
	cai.press("Close")
	cai.see("asks you to return 30.00", "The return did not arrive, and came back", "not delivered to")
	cai.look("cancelled")
	cai.await(`return !document.querySelector(".history .row").innerText.match(/as asked|from /)`)
	ann.has(69_99)
	cai.open(cai.origin + "/wallet#search?first=2020-01-01")
	cai.see("Closing balance")
	rows := cai.download()
	if last := rows[len(rows)-1]; last[len(last)-1] != "The return did not arrive, and came back" {
		t.Errorf("the statement ends with %q", last)
	}
}

// askTreasuryBack has a member pay Skerry's treasury by mistake, and ask for it back.
func (w *world) askTreasuryBack(m member, amount charter.Amount) {
	m.Helper()
	id, treasury := order.NewID(), charter.Address{Region: w.skerry.ID}
	must(m.ledger.Send(m.Context(), m.account, id, order.Pay{To: treasury, Amount: amount}))(m.T)
	m.orders(order.Pay{To: treasury, Amount: 1, Memo: fmt.Sprintf("Paid by mistake. Please return %s. Ref %s", w.Charter.Currency.Format(amount), id)})
}

func TestATreasurerWhoRepaidByHandIsWarned(t *testing.T) {
	w := calm(t)
	ida := w.openAccount(t, "Ida Repaid")
	w.treasuryPays(ida, 20_00, "wages")
	w.askTreasuryBack(ida, 9_00)
	w.treasuryPays(ida, 9_00, "by hand")
	treasurer := w.console(t, "skerry-treasurer")
	treasurer.do(chromedp.EmulateViewport(360, 740))
	treasurer.press("Treasury")
	treasurer.see("Ida Repaid asks for 9.00 KSD back, paid by mistake. The treasury has paid them 9.00 KSD since")
	treasurer.await(`return [...document.querySelectorAll(".note")].find((note) => note.innerText.includes("Ida Repaid")).querySelector("a").click() ?? true`)
	treasurer.see("The treasury has paid them 9.00 KSD since", "pays them twice")
	treasurer.look("treasury-repaid")
	treasurer.press("Return it")
	treasurer.see("Returned.")
}

func TestATreasurerFindsAPaymentBehindAThousandLaterLines(t *testing.T) {
	w := rough(t)
	ida := w.openAccount(t, "Ida")
	w.treasuryPays(ida, 12_34, "old tarpaulin")
	ida.orders(order.Pay{To: charter.Address{Region: w.skerry.ID}, Amount: 2_00, Memo: "old mooring"})
	w.run(t, "payroll", "--as", "skerry-treasurer", "--run", ida.address, "--yes", spreadsheet(t, w.dividend(t, w.skerry, 1001)))
	treasurer := w.console(t, "skerry-treasurer")
	treasurer.do(chromedp.EmulateViewport(360, 740))
	treasurer.press("Treasury")
	search := func(words string) {
		treasurer.fill("Find by address", words)
		treasurer.await(`return document.querySelector("[type=search]").dispatchEvent(new Event("input"))`)
	}
	search("no such thing")
	treasurer.see("0 payments found in the")
	search("tarpaulin " + ida.address)
	treasurer.see("1 payment found in the", "old tarpaulin", "12.34")
	treasurer.look("search")
	search("mooring " + ida.address)
	treasurer.press("Give back")
	treasurer.press("Return it")
	treasurer.see("Returned.")
	ida.holds(12_34)
}
