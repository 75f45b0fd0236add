package web_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// outgrowPurses has the member's next load open a new purse, as her ninth new key does.
func (m member) outgrowPurses() {
	m.Helper()
	for range 9 {
		key := charter.NewSecret().Key()
		m.orders(order.AddKey{Key: key})
		m.orders(order.RevokeKey{Key: key})
	}
	m.orders(order.AddKey{Key: charter.NewSecret().Key()})
}

func TestTheWalletShowsAndCancelsWhatAReplacedPurseHasSent(t *testing.T) {
	w := rough(t)
	ada, bo, cora := w.traveller(t), w.enrol(t, w.skerry, "Bo"), w.enrol(t, w.holm, "Cora")
	ada.purseOrders(order.Pay{To: must(w.Charter.ParseAddress(cora.address))(t), Amount: 3_00, Memo: "kippers"})
	w.cutOff(w.skerry)
	ada.purseOrders(order.Pay{To: must(w.Charter.ParseAddress(bo.address))(t), Amount: 7_00, Memo: "postcards"})
	ada.outgrowPurses()
	ada.sendAhead("10.00")
	ada.press("Close")
	sail(t, w.skerry, w.holm)
	ada.see("Holm Ready to spend there 10.00")

	purse := ada.origin + "/wallet#purse?region=holm"
	ada.open(purse)
	ada.see("Earlier purse on Holm", "Waiting to hear postcards")
	ada.look("earlier")
	ada.press("Earlier purse on Holm")
	ada.see("kippers", "postcards")
	ada.press("Paid")
	ada.see("Balance after 37.00")
	ada.reload()
	ada.see("Balance after 37.00")

	ada.open(purse)
	ada.see("Waiting to hear postcards")
	ada.pressFirst("To Skerry")
	ada.press("Ask to cancel")
	ada.press("Send the request")
	ada.see("Asked to cancel")
}

func TestAPayeeWhoRepaidFromAPurseThatWasThenReplacedIsWarned(t *testing.T) {
	w := calm(t)
	ann, cai := w.requestAbroad(t)
	cai.loadPurse(w.skerry, "40")
	cai.review(ann.address, "12", "by hand")
	cai.see("Your purse on Skerry")
	cai.press("Pay 12.00")
	cai.see("Paid 12.00")
	cai.outgrowPurses()
	cai.loadPurse(w.skerry, "5")
	cai.see("Skerry Ready to spend there 5.00")
	cai.press("See the request")
	cai.see("Your purse on Skerry has paid them 12.00 KSD since", "pays them twice")
}
