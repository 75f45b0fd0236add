package store_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// BenchmarkScatteredCancels applies cancels of stranded exports in no order, on a real disk.
// Each export can be cancelled once, so run it with -benchtime 80000x.
func BenchmarkScatteredCancels(b *testing.B) {
	const stranded, perEntry = 200_000, 16
	n := ledgertest.New(2)
	from := n.Ledgers[0]
	ada, cai := from.Member("ada", stranded), n.Ledgers[1].Member("cai", 0)
	// The orders are only signed here: so many would take minutes in ledgertest's books.
	var payments, cancels []ledger.Event
	for range stranded {
		payments = append(payments, ledger.Event{Order: from.Sign(ada.Account, order.Pay{To: cai.Address(), Amount: 1}, ada.Secret)})
	}
	for _, index := range rand.Perm(stranded)[:min(b.N, stranded)] {
		cancels = append(cancels, ledger.Event{Order: from.Sign(ada.Account, order.Cancel{Destination: cai.Region.ID, Index: uint64(index)}, ada.Secret)})
	}
	books, err := store.Open(store.Config{Dir: b.TempDir(), Charter: n.Founding, Region: from.ID})
	if err != nil {
		b.Fatal(err)
	}
	defer books.Close()
	var at store.Position
	apply := func(entry func(*ledger.Ledger)) {
		if err := books.Apply(at, entry); err != nil {
			b.Fatal(err)
		}
		at.Index++
	}
	applyAll := func(events []ledger.Event, perEntry int) {
		for some := range slices.Chunk(events, perEntry) {
			apply(func(l *ledger.Ledger) {
				for _, event := range some {
					if event.Order != nil {
						l.Apply(n.Now, event.Order)
					}
				}
			})
		}
	}
	apply(func(l *ledger.Ledger) { l.AddEntropy(ledgertest.Entropy(from.ID)) })
	applyAll(from.Books.Events, 1)
	applyAll(payments, 256)
	b.ResetTimer()
	applyAll(cancels, perEntry)
	b.StopTimer()
}
