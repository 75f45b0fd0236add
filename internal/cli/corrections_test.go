package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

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
