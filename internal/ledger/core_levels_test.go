package ledger_test

import (
	"errors"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

func TestALedgerTakesTheSwitchOnlyOnceActivatedWhateverItsFoundingLevel(t *testing.T) {
	for _, n := range []*ledgertest.Network{ledgertest.Saved("founded at level 1").Network, ledgertest.Saved("founded at level 2").Network, ledgertest.NewAtLevel3(2)} {
		r, amendment := n.Ledgers[0], n.Switch()
		stands := func(region, network charter.Level) {
			t.Helper()
			r.Flush()
			r.Restart(r.Books)
			if r.Level() != region || r.View.Level() != region || r.NetworkLevel() != network || r.View.NetworkLevel() != network {
				t.Fatalf("the levels are %+v, want the region at %d and the network at %d", r.View.Levels(), region, network)
			}
		}
		if _, err := r.ApplyNotice(n.Now, amendment); !errors.Is(err, ledger.NotActivated(charter.NewestLevel)) {
			t.Fatalf("before the activation the switch gave %v", err)
		}
		stands(charter.Floor, charter.Floor)
		r.Activate()
		stands(charter.NewestLevel, charter.Floor)
		activation := r.View.Levels().Activation5
		n.Now++
		r.Activate()
		if _, err := r.ApplyNotice(n.Now, amendment); err != nil {
			t.Fatalf("the ledger has not switched: %v", err)
		}
		stands(charter.NewestLevel, charter.NewestLevel)
		if levels := r.View.Levels(); levels.Activation5 != activation || levels.Switch5.Time != n.Now {
			t.Errorf("the levels are %+v, and the first activation was %+v", levels, activation)
		}
	}
}

func TestNewBooksTakeTheSwitchBeforeAnyEntropy(t *testing.T) {
	n := ledgertest.NewAtLevel3(2)
	amendment := n.Switch()
	books := new(ledgertest.Books)
	l, err := ledger.Open(books, n.Founding, 1, books.Balances())
	if err != nil {
		t.Fatal(err)
	}
	l.Activate(0, charter.NewestLevel)
	if _, err := l.ApplyNotice(0, amendment); err != nil || l.NetworkLevel() != charter.NewestLevel {
		t.Fatalf("the ledger has not switched: %v", err)
	}
}
