package store_test

import (
	"testing"
	"time"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// BenchmarkCrossing times each step of an export's life on a real disk, half of
// the exports being cancelled. Verifying slices is left out.
func BenchmarkCrossing(b *testing.B) {
	const count = certificate.MaxRecords
	n := ledgertest.New(2)
	from, to := n.Ledgers[0], n.Ledgers[1]
	ada, cai := from.Member("ada", count), to.Member("cai", 0)
	opening := [2]int{len(from.Books.Events), len(to.Books.Events)}
	for range count {
		ada.Pay(cai, 1)
	}
	paid := len(from.Books.Events)
	for index := range uint64(count / 2) {
		ada.Order(order.Cancel{Destination: to.ID, Index: 2 * index})
	}
	from.Sail(to)
	cancels, outcomes := from.Load(to, certificate.Controls), to.Load(from, certificate.Controls)

	orders := func(events []ledger.Event) func(*ledger.Ledger) {
		return func(l *ledger.Ledger) {
			for _, event := range events {
				if event.Order != nil {
					l.Apply(n.Now, event.Order)
				}
			}
		}
	}
	cargo := func(slices [][]byte) func(*ledger.Ledger) {
		whole, _ := certificate.Verify(n.Charter, slices[0])
		_, runs, _ := n.Open(whole.Stream().Destination, new(ledgertest.Books)).View.Weigh(whole)
		var bites []*certificate.Slice
		for _, run := range runs {
			raw, _ := whole.Cut(run)
			bite, _ := certificate.Verify(n.Charter, raw)
			bites = append(bites, bite)
		}
		return func(l *ledger.Ledger) {
			for _, bite := range bites {
				if _, err := l.ApplyVerified(n.Now, bite); err != nil {
					b.Error(err)
				}
			}
		}
	}
	steps := []struct {
		unit        string
		region, per int
		entries     func(*ledger.Ledger)
	}{
		{"", 0, 0, orders(from.Books.Events[:opening[0]])},
		{"", 1, 0, orders(to.Books.Events[:opening[1]])},
		{"ns/export", 0, count, orders(from.Books.Events[opening[0]:paid])},
		{"ns/cancel", 0, count / 2, orders(from.Books.Events[paid:])},
		{"ns/refusal", 1, count / 2, cargo(cancels)},
		{"ns/settlement", 0, count, cargo(outcomes)},
	}
	spent := make([]time.Duration, len(steps))
	for b.Loop() {
		var stores [2]*store.Store
		for i, region := range n.Ledgers {
			stores[i], _ = store.Open(store.Config{Dir: b.TempDir(), Charter: n.Founding, Region: region.ID})
			stores[i].Apply(store.Position{}, func(l *ledger.Ledger) { l.AddEntropy(ledgertest.Entropy(region.ID)) })
		}
		for i, step := range steps {
			start := time.Now()
			if err := stores[step.region].Apply(store.Position{Index: uint64(i + 1)}, step.entries); err != nil {
				b.Fatal(err)
			}
			spent[i] += time.Since(start)
		}
		stores[0].Close()
		stores[1].Close()
	}
	for i, step := range steps[2:] {
		b.ReportMetric(float64(spent[i+2])/float64(b.N*step.per), step.unit)
	}
}
