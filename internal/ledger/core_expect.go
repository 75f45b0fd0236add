package ledger

import (
	"slices"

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
	numbers := l.expectedNumbers[:0]
	for _, signed := range orders {
		numbers = append(numbers, uint64(signed.Account))
		if pay, ok := signed.Body.(order.Pay); ok {
			numbers = append(numbers, uint64(pay.To.Account))
		}
	}
	slots := l.accounts.names.slots.appendAll(l.expected[:0], numbers)
	slots = slices.DeleteFunc(slots, func(slot uint32) bool { return slot == noSlot })
	prefetch.Elements(l.accounts.entries, slots)
	prefetch.Elements(l.accounts.names.ends, slots)
	prefetch.Elements(l.balances, slots)
	l.books.ExpectPostings(slots)
	l.expected, l.expectedNumbers = slots, numbers
}
