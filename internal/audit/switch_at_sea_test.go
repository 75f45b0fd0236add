package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/order"
)

func TestAFirstLoadThatIsAtSeaAtTheSwitchOpensItsPurse(t *testing.T) {
	d := goOnFrom(t, "a first load of 40 is at sea")
	d.Settle()
	if d.ada.Balance() != 60 {
		t.Fatal("the load came back")
	}
	if !d.spends(d.ada.In(d.holm), 40) {
		t.Error("Ada cannot spend her purse")
	}
}

func TestAKeyThatIsAtSeaAtTheSwitchReachesThePurse(t *testing.T) {
	d := goOnFrom(t, "a purse of 40, and a tablet at sea")
	purse := d.ada.In(d.holm)
	purse.Secret = d.Secret("tablet")
	d.Settle()
	if !d.spends(purse, 40) {
		t.Error("the new key cannot spend the purse")
	}
}

func TestALoadOfLevel1LandsThoughItsHomesWordOfTheSwitchOvertookIt(t *testing.T) {
	d := goOnFrom(t, "a first load of 40 is at sea")
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Controls))
	d.Settle()
	d.spends(d.ada.In(d.holm), 40)
	d.ends(60, 100, 140)
}

func TestARestartEndsTheWordsOfLevel1ThoughHomesWordOfTheSwitchNeverCame(t *testing.T) {
	d := goOnFrom(t, "a purse of 40")
	d.announce(d.NewGeneration(d.holm.ID))
	d.forgeWord(certificate.Deed{}, d.Secret("thief").Key())
	if len(d.thiefsPurses()) > 0 {
		t.Error("the thief has a key of her purse")
	}
}

func TestARecoveryThatIsAtSeaAtTheSwitchReachesThePurse(t *testing.T) {
	d := goOnFrom(t, "a purse of 40, and a recovery at sea")
	purse := d.ada.In(d.holm)
	purse.Secret = d.Secret("new phone")
	d.Settle()
	d.spends(purse, 40)
	d.ends(60, 100, 140)
}

func TestARecallOfLevel1ArrivesAfterTheSwitch(t *testing.T) {
	d := goOnFrom(t, "a purse of 40, and a recall at sea")
	d.Settle()
	d.ends(100, 100, 100)
}

func TestARecallOfLevel1IsHonouredByAThawAfterTheSwitch(t *testing.T) {
	d := goOnFrom(t, "a purse of 40, frozen and recalled")
	d.Settle()
	d.ends(60, 100, 100)
	d.holm.AsRegistrars(order.Freeze{Account: d.ada.In(d.holm).Account})
	d.Settle()
	d.ends(100, 100, 100)
}
