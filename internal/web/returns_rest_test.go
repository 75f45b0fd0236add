package web_test

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/order"
)

func TestAReturnIsCheckedAgainAsItIsSent(t *testing.T) {
	w := calm(t)
	ann, bo := w.enrol(t, w.skerry, "Ann"), w.enrol(t, w.skerry, "Bo")
	w.pays(ann, bo, 30_00, "rent")
	ann.beginToAskBack("rent")
	ann.press("Send the request")
	bo.press("See the request")
	bo.see("Return it")
	w.pays(bo, ann, 10_00, "by hand")
	bo.press("Return it")
	bo.see("This has changed since you opened it", "You have paid them 10.00 KSD since", "20.00 KSD is left")
	bo.holds(120_01)
	bo.look("changed")
	bo.press("Return the rest")
	bo.see("Returned 20.00")
	bo.holds(100_01)
}

func TestAPayeeWhoPaidForSomethingElseCanStillReturnItAll(t *testing.T) {
	w := calm(t)
	ann, bo := w.enrol(t, w.skerry, "Ann"), w.enrol(t, w.skerry, "Bo")
	w.pays(ann, bo, 50_00, "rent")
	ann.beginToAskBack("rent")
	ann.press("Send the request")
	w.pays(bo, ann, 20_00, "eggs")
	bo.press("See the request")
	bo.see("30.00 KSD is left", "Return the rest")
	bo.press("That was for something else")
	bo.see("What was paid since was for something else")
	bo.press("Return it")
	bo.see("Returned 50.00")
}

func TestAPartThatWasRepaidToAPursesHomeIsNotReturnedAgain(t *testing.T) {
	w := calm(t)
	ann, cai, eve := w.enrol(t, w.skerry, "Ann"), w.enrol(t, w.holm, "Cai"), w.enrol(t, w.holm, "Eve")
	ann.loadPurse(w.holm, "70")
	ann.review(cai.address, "60", "wool")
	ann.see("Your purse on Holm")
	ann.press("Pay 60.00")
	ann.see("Paid 60.00")
	w.pays(eve, cai, 40_00, "peat")
	cai.orders(order.Pay{To: must(w.Charter.ParseAddress(ann.address))(t), Amount: 25_00})

	cai.beginToGiveBack("peat")
	cai.see("Paid you 40.00", "Return it")
	cai.lacks("may be theirs")
	cai.beginToGiveBack("wool")
	cai.see("You have paid 25.00 KSD since to "+ann.address+", which may be theirs too", "35.00 KSD is left")
	cai.press("Return the rest")
	cai.see("Returned 35.00")
}

func TestASumThatWasRoundedUpAndRepaidToAPursesHomeIsNotReturnedAgain(t *testing.T) {
	w := calm(t)
	ann, cai := w.enrol(t, w.skerry, "Ann"), w.enrol(t, w.holm, "Cai")
	ann.loadPurse(w.holm, "70")
	ann.review(cai.address, "19.50", "wool")
	ann.see("Your purse on Holm")
	ann.press("Pay 19.50")
	ann.see("Paid 19.50")
	cai.orders(order.Pay{To: must(w.Charter.ParseAddress(ann.address))(t), Amount: 20_00})

	cai.beginToGiveBack("wool")
	cai.see("You have paid 20.00 KSD since to "+ann.address+", which may be theirs too", "pays them twice")
}

func (m member) beginToGiveBack(memo string) {
	m.Helper()
	m.open(fmt.Sprintf("%s/wallet#line?seq=%d", m.origin, m.lineOf(memo)))
	m.press("Give it back")
}

func TestATreasurersReturnIsCheckedAgainAsItIsSent(t *testing.T) {
	w := calm(t)
	ida := w.openAccount(t, "Ida Rest")
	w.treasuryPays(ida, 20_00, "wages")
	w.askTreasuryBack(ida, 9_00)
	treasurer := w.console(t, "skerry-treasurer")
	seeRequest := func() {
		treasurer.await(`location.hash = "treasury"; return true`)
		treasurer.see("Ida Rest asks for 9.00 KSD back")
		treasurer.await(`return [...document.querySelectorAll(".note")].find((note) => note.innerText.includes("Ida Rest")).querySelector("a").click() ?? true`)
	}
	seeRequest()
	treasurer.see("Return it")
	w.treasuryPays(ida, 4_00, "by hand")
	treasurer.press("Return it")
	treasurer.see("This has changed since you opened it")
	seeRequest()
	treasurer.see("5.00 KSD is left")
	treasurer.press("Return the rest")
	treasurer.see("Returned.")
	ida.holds(19_99)
}
