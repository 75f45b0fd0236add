package ledger_test

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func TestWhateverHappensEverythingSettlesAndTheSupplyIsWhole(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		b := newBustle()
		for i, seed := range scripts.Draw(t, "script") {
			if b.step(i, seed); i%40 == 39 {
				b.audit(t)
			}
		}
		b.heal()
		if report := b.audit(t); !report.Settled || report.Balances != bustleSupply {
			t.Fatalf("after healing: %+v", report)
		}
		for _, region := range b.Ledgers {
			if deep, _ := audit.Deep(t.Context(), b.Founding, region.Books); len(deep.Findings) > 0 {
				t.Fatalf("the deep audit finds %v", deep.Findings)
			}
			for _, account := range numbersIn(region) {
				if slices.ContainsFunc(region.View.Allowances(account), func(a ledger.Allowance) bool { return a.Asked != 0 }) {
					t.Fatalf("account %d of region %d waits for a top-up for ever", account, region.ID)
				}
			}
		}
	})
}

func TestARestartChangesNothingThatFollows(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		steady, restarted := newBustle(), newBustle()
		for i, seed := range scripts.Draw(t, "script") {
			steady.step(i, seed)
			if acted := restarted.step(i, seed); restarted.IntN(4) == 0 {
				acted.Restart(acted.Books)
			}
		}
		for i, region := range steady.Ledgers {
			region.Notices()
			if restarted.Ledgers[i].Notices(); region.Books.Digest() != restarted.Ledgers[i].Books.Digest() {
				t.Fatalf("the books of region %d differ", region.ID)
			}
		}
	})
}

// Even a region put back to an old backup with no fence, and left to trade, can
// be reconciled: all settles, and the audit names the one amount to book.
func TestAnyForkCanBeLeftBehindAndItsLossBooked(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		b := newBustle()
		script, forked := scripts.Draw(t, "script"), b.Ledgers[1]
		for i, seed := range script {
			switch b.step(i, seed); i {
			case len(script) / 3:
				b.backups[1] = forked.Books.Clone()
			case 2 * len(script) / 3:
				forked.Restart(b.backups[1])
			}
		}
		b.announce(b.NewGeneration(forked.ID))
		b.heal()
		found := audit.Statements(b.Founding, b.Ledgers[0].Notices())
		forked.AsTrustees(order.Reconcile{Loss: found.Difference})
		if report := b.audit(t); !report.Settled || report.Balances+report.Loss != bustleSupply {
			t.Fatalf("after the reconciliation: %+v", report)
		}
	})
}
