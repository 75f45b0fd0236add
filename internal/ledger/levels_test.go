package ledger_test

import (
	"errors"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

func TestALedgerTakesTheSwitchOnlyOnceActivatedAndRemembersBoth(t *testing.T) {
	n := ledgertest.NewAtLevel1(2)
	r, amendment := n.Ledgers[0], n.Switch()
	stands := func(activated, switched bool) {
		t.Helper()
		r.Flush()
		r.Restart(r.Books)
		if r.Activated() != activated || r.Switched() != switched || r.Charter().Switched() != switched {
			t.Fatalf("the levels are %+v, want activated %t and switched %t", r.View.Levels(), activated, switched)
		}
	}
	if _, err := r.ApplyNotice(n.Now, amendment); !errors.Is(err, ledger.ErrNotActivated) {
		t.Fatalf("before the activation the switch gave %v", err)
	}
	stands(false, false)
	r.Activate()
	stands(true, false)
	activation := r.View.Levels().Activation
	n.Now++
	r.Activate()
	if _, err := r.ApplyNotice(n.Now, amendment); err != nil {
		t.Fatal(err)
	}
	stands(true, true)
	if levels := r.View.Levels(); levels.Activation != activation || levels.Switch.Time != n.Now {
		t.Errorf("the levels are %+v, and the first activation was %+v", levels, activation)
	}
}

func TestALedgerReachesTheNewestLevelFromEachEarlierOne(t *testing.T) {
	for _, n := range []*ledgertest.Network{ledgertest.NewAtLevel1(2), ledgertest.NewAtLevel2(2), ledgertest.NewAtLevel3(2)} {
		r, from, amendment := n.Ledgers[0], n.Founding.NetworkLevel(), n.Switch()
		stands := func(region, network charter.Level) {
			t.Helper()
			r.Flush()
			r.Restart(r.Books)
			if r.Level() != region || r.View.Level() != region || r.NetworkLevel() != network || r.View.NetworkLevel() != network {
				t.Fatalf("the levels are %+v, want the region at %d and the network at %d", r.View.Levels(), region, network)
			}
		}
		r.Ledger.Activate(n.Now, charter.NewestLevel-1)
		if _, err := r.ApplyNotice(n.Now, amendment); !errors.Is(err, ledger.NotActivated(charter.NewestLevel)) {
			t.Fatalf("before the activation the switch gave %v", err)
		}
		stands(charter.NewestLevel-1, from)
		r.Activate()
		stands(charter.NewestLevel, from)
		if _, err := r.ApplyNotice(n.Now, amendment); err != nil || !r.Switched() {
			t.Fatalf("the ledger has not switched: %v", err)
		}
		stands(charter.NewestLevel, charter.NewestLevel)
	}
}

func TestNewBooksTakeTheSwitchBeforeAnyEntropy(t *testing.T) {
	n := ledgertest.NewAtLevel1(2)
	amendment := n.Switch()
	books := new(ledgertest.Books)
	l, err := ledger.Open(books, n.Founding, 1, books.Balances())
	if err != nil {
		t.Fatal(err)
	}
	l.Activate(0, charter.NewestLevel)
	if _, err := l.ApplyNotice(0, amendment); err != nil || !l.Switched() {
		t.Fatalf("the ledger has not switched: %v", err)
	}
}
