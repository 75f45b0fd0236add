package ledger

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sys/prefetch"
	"kestrelsound.coop/islandline/order"
)

// Expect says that these orders are about to be applied, and changes nothing.
//
// Half of a payment's time is spent waiting for memory, one miss after another.
// Here the same places are asked for in short loops, whose misses overlap.
func (l *Ledger) Expect(orders []*order.Signed) {
	if len(orders) < 2 {
		return
	}
	slots := l.expected[:0]
	expect := func(account charter.AccountID) {
		if slot, found := l.accounts.names.slots.Of(account); found {
			slots = append(slots, uint32(slot))
		}
	}
	for _, signed := range orders {
		expect(signed.Account)
		if pay, ok := signed.Body.(order.Pay); ok {
			expect(pay.To.Account)
		}
	}
	prefetch.Elements(l.accounts.entries, slots)
	prefetch.Elements(l.accounts.names.ends, slots)
	prefetch.Elements(l.balances, slots)
	l.books.ExpectPostings(slots)
	l.expected = slots
}
