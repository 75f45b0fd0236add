package ledger_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"kestrelsound.coop/islandline/internal/audit/audittest"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

var followed = flag.Uint64("followed", 4, "how many random stories a deep audit follows from checkpoint to checkpoint")

func TestWhateverHappensADeepAuditThatCarriesOnReportsTheSame(t *testing.T) {
	t.Parallel()
	for seed := range *followed {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			b, dice := newBustle(), rand.New(rand.NewPCG(seed, 0))
			auditors, seen := make([]audittest.Auditor, len(b.Ledgers)), make([]*ledgertest.Books, len(b.Ledgers))
			follow := func() {
				for i, region := range b.Ledgers {
					if err := auditors[i].Follow(b.Founding, region.Books, region.Books != seen[i]); err != nil {
						t.Fatal(err)
					}
					seen[i] = region.Books
				}
			}
			for i := range 600 {
				if b.step(i, dice.Uint64()); dice.IntN(20) == 0 {
					follow()
				}
			}
			b.heal()
			follow()
		})
	}
}
