package store

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// BenchmarkLimits gives what a daily limit adds to a payment, in commits of eight.
func BenchmarkLimits(b *testing.B) {
	r := newBench(b)
	grant := func(daily charter.Amount) {
		for first := 1; first <= accounts; first += 1000 {
			r.apply(func(l *ledger.Ledger) {
				for account := first; account < first+1000; account++ {
					id := charter.AccountID(account)
					l.Apply(r.now, r.sign(id, keyOf(id, 0), order.SetLimit{Daily: daily}))
				}
			})
		}
	}
	for range 3 {
		r.measure("no limit", 60_000, func() { r.pay(60_000, 8) })
	}
	grant(charter.MaxAmount)
	for range 3 {
		r.measure("a limit", 60_000, func() { r.pay(60_000, 8) })
	}
}
