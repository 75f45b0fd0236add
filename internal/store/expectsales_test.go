package store

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func TestExpectingSalesChangesNoAnswer(t *testing.T) {
	for _, filtersFit := range []bool{true, false} {
		trade, plain, expecting := newTrade(1, 5), open(t, vfs.NewMem()), open(t, vfs.NewMem())
		opening := trade.opening(1e9)
		run(plain, opening...)
		run(expecting, opening...)
		expecting.books.sales = expectedSales{filtersFit: filtersFit, toWeighing: math.MaxInt}
		verdicts := map[ledger.Refusal]int{}
		for round := range 200 {
			batch := make([]*order.Signed, 1+trade.IntN(20))
			for i := range batch { // So few sales that some are paid twice in one batch, and many in two.
				payer := trade.member()
				signed := trade.sign(payer, keyOf(payer, 0), order.Pay{To: charter.Address{Region: home, Account: payer%5 + 1}, Amount: 7})
				copy(signed.ID[:], []byte{'s', 'a', 'l', 'e', 0, 0, 0, 0, 0, 0, 0, byte(1 + trade.IntN(1+round))})
				batch[i] = check(signed.Order.With(signed.Signers...))
			}
			must(expecting.Expect(batch))
			if found := *expecting.books.sales.found.Load(); len(found) != len(batch) {
				t.Fatalf("of %d sales, %d are expected", len(batch), len(found))
			}
			for _, s := range []*Store{plain, expecting} {
				must(s.Apply(Position{Index: s.Applied().Index + 1}, func(l *ledger.Ledger) {
					for _, signed := range batch {
						receipt, _, err := l.Apply(trade.now, signed)
						must(err)
						verdicts[receipt.Refusal]++
					}
				}))
			}
			if plain.Digest() != expecting.Digest() {
				t.Fatalf("the stores differ after round %d", round)
			}
		}
		if verdicts[ledger.Accepted] < 500 || verdicts[ledger.AlreadyPaid] < 500 {
			t.Errorf("the verdicts were %v", verdicts)
		}
	}
}
