package ledger

import (
	"runtime"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// Expect says that these orders are about to be applied, and changes nothing.
//
// Half of a payment's time is spent waiting for memory, one miss after another.
// Here the same places are read in short loops, whose misses overlap.
func (l *Ledger) Expect(orders []*order.Signed) {
	if len(orders) < 4 {
		return
	}
	var seen charter.Amount
	for _, signed := range orders {
		if l.Exists(signed.Account) {
			seen += l.balances[l.Slot(signed.Account)] + charter.Amount(l.accounts.entries[l.Slot(signed.Account)].whole)
		}
		if pay, ok := signed.Body.(order.Pay); ok && l.Exists(pay.To.Account) {
			seen += l.balances[l.Slot(pay.To.Account)]
		}
	}
	runtime.KeepAlive(seen)
	l.books.Expect(orders)
}
