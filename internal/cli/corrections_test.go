package cli

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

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
	holm.AsTrustees(order.Reconcile{Exports: []order.ExportCorrection{debt}})
	path := filepath.Join(t.TempDir(), "confirmations")
	if err := os.WriteFile(path, append(skerry.Confirm(holm), holm.Confirm(skerry)...), 0o600); err != nil {
		t.Fatal(err)
	}

	for _, asked := range []bool{false, true} {
		var shown strings.Builder
		command := correctionsCommand{In: network.Charter.Region(skerry.ID).Name, Files: []string{path}, Unproved: true, Loads: asked}
		err := command.Run(&session{papers: &home.Papers{}, charter: network.Charter, stdout: &shown})
		leftOut := strings.Contains(shown.String(), "add --spent-loads")
		if err == nil || leftOut == asked || !strings.Contains(shown.String(), "out of load 1-2-0, which came back") {
			t.Errorf("asked %t, it ends with %v and shows:\n%s", asked, err, &shown)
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
		command := correctionsCommand{In: network.Charter.Region(skerry.ID).Name, Files: []string{path}, Unproved: asked}
		err := command.Run(&session{papers: &home.Papers{}, charter: network.Charter, stdout: &shown})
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

	confirmations := func() []byte { return append(skerry.Confirm(holm), holm.Confirm(skerry)...) }
	expect := func(when string, final bool, regions ...*ledgertest.Region) {
		t.Helper()
		path := filepath.Join(t.TempDir(), "confirmations")
		if err := os.WriteFile(path, confirmations(), 0o600); err != nil {
			t.Fatal(err)
		}
		for _, region := range regions {
			var shown strings.Builder
			command := correctionsCommand{In: network.Charter.Region(region.ID).Name, Files: []string{path}, Unproved: true, Loads: true}
			err := command.Run(&session{papers: &home.Papers{}, charter: network.Charter, stdout: &shown})
			says := func(words string) bool { return strings.Contains(shown.String(), words) }
			if (err == nil) != final || says("NOT FINAL") == final || says("nothing to correct") != final {
				t.Errorf("%s, corrections for %s end with %v and show:\n%s", when, command.In, err, &shown)
			}
		}
	}
	correct := func(region *ledgertest.Region) {
		var held audit.Confirmations
		if err := held.Add(network.Charter, confirmations()); err != nil {
			t.Fatal(err)
		}
		plan := audit.Corrections(network.Charter, region.ID, &held)
		region.AsTrustees(order.Reconcile{Exports: slices.Concat(plan.Corrections, plan.Unproved, plan.SpentLoads)})
	}

	expect("before the debt is booked", false, skerry, holm)
	correct(holm)
	holm.AsTrustees(order.Reconcile{Fence: holm.Fence().Number})
	expect("while the load is on its way back", false, skerry, holm)
	network.Settle()
	expect("before home has paid", false, holm)
	correct(skerry)
	correct(holm)
	expect("in the end", true, skerry, holm)
	if ada.Balance() != 70 {
		t.Errorf("Ada has %d, want 70", ada.Balance())
	}
}
