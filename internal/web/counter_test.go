package web_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// newestSeq returns the number of the member's newest line.
func (m member) newestSeq() uint64 {
	m.Helper()
	return must(m.ledger.Account(m.Context(), m.account))(m.T).Seq
}

// refunds has the ledger give back some of a line, without the till.
func (m member) refunds(seq uint64, amount charter.Amount) {
	m.Helper()
	m.orders(order.Refund{Posting: seq, Amount: amount})
}

func TestATillSaysThatACodeWhichWasCalledOffCanNeverPay(t *testing.T) {
	w := calm(t)
	ada, till := w.enrolFlier(t, "Ada"), w.enrol(t, w.skerry, "Bram").till()
	link := till.charge("5", "Oars")
	ada.flightMode(true)
	code := ada.showCode(link)
	ada.flightMode(false)
	ada.see("It has not been decided")
	ada.press("Call it off")
	ada.see("Not made")
	till.await(`return (window.fetch = untilTaken(fetch))`)
	till.takeCode(code)
	till.see("the buyer called it off", "This code paid nothing")
	till.lacks("scan the same code again")
}

func TestOnlySalesWhoseMoneyHasNotComeCountAsAwaitingABoat(t *testing.T) {
	w := calm(t)
	cai, bram := w.enrol(t, w.holm, "Cai"), w.enrol(t, w.skerry, "Bram")
	till := bram.till()
	till.onAPhone()
	var memos []string
	for _, item := range []string{"Oars", "Tar", "Rope"} {
		till.charge("9", item)
		memos = append(memos, till.memo())
		till.press("The money is coming by boat")
		till.see(item, "Take off the list")
		till.open(bram.origin + "/till")
	}
	till.see("Awaiting a boat: 3")
	w.pays(cai, bram, 9_00, memos[0])
	w.pays(cai, bram, 9_00, memos[2])
	till.see("2 payments", "Awaiting a boat: 1 (2 arrived)")
}

func TestPaidNamesTheBuyerWhosePaymentStands(t *testing.T) {
	w := calm(t)
	ada, bram, cai := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram"), w.enrol(t, w.skerry, "Cai")
	till := bram.till()
	till.charge("5", "Oars")
	memo := till.memo()
	w.pays(ada, bram, 5_00, memo)
	first := bram.newestSeq()
	w.pays(cai, bram, 5_00, memo)
	bram.refunds(first, 5_00)
	till.see("Paid 5.00", "Refunded: 5.00")
	till.await(`return document.querySelector(".sale .verdict.good").innerText.includes(%s)`, cai.address)
}

func TestAShortCodeTypedWithASlippedPointPaysNothing(t *testing.T) {
	w := calm(t)
	ada, till := w.enrol(t, w.skerry, "Ada"), w.enrol(t, w.skerry, "Bram").till()
	till.charge("12.55", "Oars")
	code := till.await(`return document.querySelector(".short").innerText`)
	ada.review(code, "125.5", "")
	ada.see("The code and the amount do not match")
	ada.review(code, "12.55", "")
	ada.press("Pay 12.55")
	till.see("Paid 12.55")
	ada.has(87_45)
}

func TestPaidComesIntoViewOnAPhoneThatWasScrolledToItsScanner(t *testing.T) {
	w := calm(t)
	ada, bram := w.enrolFlier(t, "Ada"), w.enrol(t, w.skerry, "Bram")
	for range 16 {
		w.pays(ada.member, bram, 1, "a sweet")
	}
	till := bram.till()
	till.onAPhone()
	link := till.charge("5", "Oars")
	till.see("16 payments")
	ada.flightMode(true)
	till.await(`return (window.fetch = untilTaken(fetch))`)
	till.takeCode(ada.showCode(link))
	till.see("Paid 5.00", "17 payments")
	till.await(`const { top, bottom } = document.querySelector(".sale .verdict h2").getBoundingClientRect();
		return top >= 0 && bottom <= innerHeight`)
}
