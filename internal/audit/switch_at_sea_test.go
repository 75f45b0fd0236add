package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/internal/knownbug"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func TestAFirstLoadThatIsAtSeaAtTheSwitchOpensItsPurse(t *testing.T) {
	if knownbug.StillFails(t, "keys-of-level-1-do-not-land-after-the-switch", `the load came back`) {
		return
	}
	d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
	atHome := d.ada.Balance() - 40
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
	d.holm.Unload([][]byte{d.signSwitch()})
	d.Settle()
	if d.ada.Balance() != atHome {
		t.Fatal("the load came back")
	}
	if !d.spends(d.ada.In(d.holm), 40) {
		t.Error("Ada cannot spend her purse")
	}
}

func TestAKeyThatIsAtSeaAtTheSwitchReachesThePurse(t *testing.T) {
	if knownbug.StillFails(t, "keys-of-level-1-do-not-land-after-the-switch", `the new key cannot spend`) {
		return
	}
	d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
	purse := d.loadAdasPurse(40)
	purse.Secret = d.Secret("tablet")
	d.ada.Order(order.AddKey{Key: purse.Secret.Key()})
	d.holm.Unload([][]byte{d.signSwitch()})
	d.Settle()
	if !d.spends(purse, 40) {
		t.Error("the new key cannot spend the purse")
	}
}
