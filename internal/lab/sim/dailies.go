package sim

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// firstWithLimits and every fourth seed after it have daily limits, which shorter seeds must not draw either.
// The deep audit repeats the rule, through every leap of the clocks, and judges each refusal.
const firstWithLimits = 20_002

const setLimit, relayPayment = "limit", "relay"

func (w *world) planLimits(seed uint64) {
	if seed >= firstWithLimits && seed%4 == firstWithLimits%4 {
		w.settings.Wishes = append(w.settings.Wishes, setLimit, setLimit, relayPayment, "purse", "standing")
	}
}

func (w wisher) setLimit() {
	account, _ := w.view.Account(w.account)
	if account.Visitor() && account.Limit.Daily != 0 {
		w.note("purse limited")
	}
	daily := pick[charter.Amount](w.world, 0, 20, 60, 200)
	if w.chance(20) {
		w.give(charter.Treasury, order.GrantLimit{Account: w.account, Daily: daily}, w.network.Regions[w.id].Registrars...)
	} else {
		w.orders(order.SetLimit{Daily: daily})
	}
}

// relayPayment has a till send a payment that its member signed with no network. It counts like any other.
func (w wisher) relayPayment() {
	unsigned := w.sign(w.newID(), w.account, order.Pay{To: charter.Address{Region: w.id, Account: w.payee()}, Amount: w.amount()}, w.secret).Order
	unsigned.Relayed, unsigned.NotAfter = true, charter.Time(epoch+w.now+w.leapt+5*second)
	signed, err := unsigned.Sign(w.secret)
	w.must(err, "signing")
	w.giveSigned(signed)
}
