package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func TestAFirstLoadThatIsAtSeaAtTheSwitchOpensItsPurse(t *testing.T) {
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

func TestALoadOfLevel1LandsThoughItsHomesWordOfTheSwitchOvertookIt(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
	d.switchMidway()
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls))
	d.Settle()
	d.spends(d.ada.In(d.holm), 40)
	d.ends(60, 100, 140)
}

func TestARestartEndsTheWordsOfLevel1ThoughHomesWordOfTheSwitchNeverCame(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
	d.loadAdasPurse(40)
	d.switchMidway()
	d.announce(d.NewGeneration(d.holm.ID))
	d.forgeWord(certificate.Deed{}, d.Secret("thief").Key())
	if len(d.thiefsPurses()) > 0 {
		t.Error("the thief has a key of her purse")
	}
}
