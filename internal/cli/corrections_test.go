package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

func confirmationsOf(t *testing.T, network *ledgertest.Network) *recovery.Confirmations {
	skerry, holm := network.Ledgers[0], network.Ledgers[1]
	var held recovery.Confirmations
	if err := held.Add(network.Charter, append(skerry.Confirm(holm), holm.Confirm(skerry)...)); err != nil {
		t.Fatal(err)
	}
	return &held
}

func showRound(t *testing.T, network *ledgertest.Network, region *ledgertest.Region, flags rulingFlags) (string, error) {
	var shown strings.Builder
	s := newSession(&office.Office{Ctx: t.Context(), Papers: &home.Papers{}, Charter: network.Charter}, &shown)
	err := correctionsCommand{Rulings: flags}.round(s).Draft(network.Charter.Region(region.ID), confirmationsOf(t, network), region.Books)
	return shown.String(), err
}

func TestAPursesDebtIsChargedAtHomeOnlyWhenThatIsAskedFor(t *testing.T) {
	network := ledgertest.New(2)
	skerry, holm := network.Ledgers[0], network.Ledgers[1]
	ada := skerry.Member("ada", 100)
	ada.Order(order.LoadPurse{Region: holm.ID, Amount: 40})
	restart := [][]byte{network.NewGeneration(holm.ID)}
	holm.Unload(restart)
	skerry.Unload(restart)
	network.Settle()
	debt := order.ExportCorrection{Remedy: order.ChargePayer, Peer: skerry.ID, Generation: 1, Payer: 77, PayerHome: ada.Address(), Amount: 30}
	debt.Anchor = ada.Anchor(holm)
	holm.AsTrustees(order.Reconcile{Exports: []order.ExportCorrection{debt}})

	for _, asked := range []bool{false, true} {
		shown, err := showRound(t, network, skerry, rulingFlags{Unproved: true, Loads: asked})
		leftOut := strings.Contains(shown, "add --spent-loads")
		if err == nil || leftOut == asked || strings.Contains(shown, "Add -o FILE") != asked || !strings.Contains(shown, "Move 0.30") {
			t.Errorf("asked %t, it ends with %v and shows:\n%s", asked, err, shown)
		}
	}
}

func TestAStopThatRestsOnVoidKeysIsDraftedOnlyWhenThatIsAskedFor(t *testing.T) {
	network := ledgertest.New(2)
	skerry, holm := network.Ledgers[0], network.Ledgers[1]
	ada := skerry.Member("ada", 100)
	stolen := network.Secret("stolen").Key()
	ada.Order(order.AddKey{Key: stolen})
	ada.Order(order.LoadPurse{Region: holm.ID, Amount: 40})
	network.Settle()
	snapshot := skerry.Books.Clone()
	ada.Order(order.RevokeKey{Key: stolen})
	network.Settle()
	skerry.Restart(snapshot)
	amendments := [][]byte{network.Rotate(skerry.ID), network.NewGeneration(skerry.ID)}
	skerry.Unload(amendments)
	holm.Unload(amendments)
	path := filepath.Join(t.TempDir(), "confirmations")
	if err := os.WriteFile(path, append(skerry.Confirm(holm), holm.Confirm(skerry)...), 0o600); err != nil {
		t.Fatal(err)
	}

	for _, asked := range []bool{false, true} {
		var shown strings.Builder
		command := correctionsCommand{In: network.Charter.Region(skerry.ID).Name, Files: []string{path}, Rulings: rulingFlags{Unproved: asked}}
		err := command.Run(newSession(&office.Office{Papers: &home.Papers{}, Charter: network.Charter}, &shown))
		leftOut := strings.Contains(shown.String(), "add --unproved")
		if err == nil || leftOut == asked || !strings.Contains(shown.String(), "Revoke key "+stolen.String()) {
			t.Errorf("asked %t, it ends with %v and shows:\n%s", asked, err, &shown)
		}
	}
}

func TestCorrectionsAreNotFinalUntilASpentLoadHasMetItsPursesDebt(t *testing.T) {
	network := ledgertest.New(2)
	skerry, holm := network.Ledgers[0], network.Ledgers[1]
	ada, ben := skerry.Member("ada", 100), skerry.Member("ben", 0)
	backup := holm.Books.Clone()
	ada.Order(order.LoadPurse{Region: holm.ID, Amount: 40})
	skerry.Sail(holm)
	ada.In(holm).Pay(ben, 30)
	skerry.Unload(holm.Load(skerry, certificate.Exports))
	holm.Restart(backup)
	holm.PutUpFence()
	holm.NumberFence(1)
	restart := [][]byte{network.NewGeneration(holm.ID)}
	holm.Unload(restart)
	skerry.Unload(restart)

	expect := func(when string, final bool, regions ...*ledgertest.Region) {
		t.Helper()
		for _, region := range regions {
			shown, err := showRound(t, network, region, rulingFlags{Unproved: true, Loads: true})
			if (err == nil) != final || strings.Contains(shown, "NOT FINAL") == final || strings.Contains(shown, "nothing to correct") != final {
				t.Errorf("%s, corrections for region %d end with %v and show:\n%s", when, region.ID, err, shown)
			}
		}
	}
	correct := func(region *ledgertest.Region) {
		round, err := recovery.Round(t.Context(), network.Charter, region.ID, confirmationsOf(t, network), region.Books, recovery.ApproveAll)
		if err != nil {
			t.Fatal(err)
		}
		for _, reconcile := range round.Orders("fire") {
			region.AsTrustees(reconcile)
		}
	}

	expect("before the debt is booked", false, skerry, holm)
	correct(holm)
	holm.AsTrustees(order.Reconcile{Fence: holm.Fence().Number})
	expect("while the load is on its way back", false, skerry)
	network.Settle()
	expect("before home has paid", false, skerry)
	correct(skerry)
	expect("while that is on its way", false, skerry)
	network.Settle()
	expect("in the end", true, skerry, holm)
	if ada.Balance() != 70 {
		t.Errorf("Ada has %d, want 70", ada.Balance())
	}
}
