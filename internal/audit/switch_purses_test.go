package audit_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// Ada has 40 in a purse of level 1. In each story the regions hear of the switch at different times.
func TestPursesLoadsAndRecallsCarryOverInEveryOrder(t *testing.T) {
	t.Parallel()
	moves := strings.Fields("load load ask ask spend top-up device gift switch:1 switch:2 control:1 exports:1 control:2 exports:2 restart")
	for seed := range uint64(150) {
		dice := rand.New(rand.NewPCG(seed, 7))
		var story []string
		for range 4 + dice.IntN(14) {
			story = append(story, oneOfThese(dice, moves...))
		}
		t.Run(strings.Join(story, ","), func(t *testing.T) { carryOver(t, story) })
	}
}

func carryOver(t *testing.T, story []string) {
	d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
	old := d.loadAdasPurse(40)
	switchOver := [][]byte{d.signSwitch()}
	mayStay := charter.Amount(40) // abroad, since no recall has asked for it
	for step, move := range story {
		d.Now += 1000
		verb, at, _ := strings.Cut(move, ":")
		from, to := d.skerry, d.holm
		if at == "2" {
			from, to = to, from
		}
		switch verb {
		case "load":
			d.ada.Order(order.LoadPurse{Region: 2, Amount: 7})
			mayStay += 7
		case "ask":
			d.ada.Order(order.SendHome{Region: 2})
			mayStay = 0
		case "top-up":
			d.ada.Order(order.Standing{Region: 2, Cap: 5, Low: 45, High: 45})
			mayStay += 5
		case "device":
			d.ada.Order(order.AddKey{Key: d.Secret("device", step).Key()})
		case "spend":
			d.spends(d.ada.In(d.holm), 3)
		case "gift":
			d.cai.Pay(old, 2)
			mayStay += 2
		case "switch":
			from.Unload(switchOver)
		case "control":
			to.Unload(from.Load(to, certificate.Controls))
		case "exports":
			to.Unload(from.Load(to, certificate.Exports))
		case "restart":
			d.announce(switchOver[0])
			d.announce(d.NewGeneration(charter.RegionID(1 + step%2)))
			d.skerry.MarkReconciled() // Or she could load nothing more.
		}
		from.Restart(from.Books)
	}
	d.announce(switchOver[0])
	d.finish()
	if !d.skerry.Switched() || !d.holm.Switched() {
		t.Fatal("a region has not switched")
	}

	purse := d.ada.In(d.holm)
	if purse.Balance() > mayStay || purse.Account != old.Account && old.Balance() > 0 {
		t.Errorf("at most %d may stay abroad. The purse holds %d, and the first one %d", mayStay, purse.Balance(), old.Balance())
	}
	if purse.Balance() > 0 && !d.spends(purse, purse.Balance()) {
		t.Error("Ada cannot spend her purse")
	}
	d.ends(200-d.cai.Balance(), 100, d.cai.Balance())
}

func TestATravellerGoesOnSpendingAndAddsADeviceAfterTheSwitch(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
	purse := d.loadAdasPurse(40)
	d.holm.Unload([][]byte{d.signSwitch()})
	purse.Pay(d.cai, 10) // Her home has yet to hear.
	d.Settle()
	purse.Secret = d.Secret("tablet")
	d.ada.Order(order.AddKey{Key: purse.Secret.Key()})
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 1000}) // It is refused.
	d.Settle()
	purse.Pay(d.cai, 10)
	d.ends(60, 100, 120)

	next := d.loadAdasPurse(5)
	d.holdsAndOwes("the old purse", purse, 0, 0)
	d.holdsAndOwes("the new purse", next, 5, 0)
	d.ends(75, 100, 120)
}

func TestAnAllowanceOfLevel1GoesOnInTheNewPurseWithinItsCap(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
	old := d.loadAdasPurse(20)
	d.ada.Order(order.Standing{Region: 2, Cap: 30, Low: 5, High: 20})
	d.Settle()
	d.switchMidway()
	old.Pay(d.cai, 17) // The top-up retires it, and the 3 that are left come home.
	for _, holds := range []charter.Amount{17, 13, 0} {
		d.Settle()
		next := d.ada.In(d.holm)
		d.holdsAndOwes("the old purse", old, 0, 0)
		d.holdsAndOwes("the new purse", next, holds, 0)
		if holds > 0 && !d.spends(next, holds) {
			t.Fatal("Ada cannot spend her new purse")
		}
	}
	d.ends(53, 100, 147)
}

func TestARegionThatIsRestoredToBeforeTheSwitchLosesNoPurse(t *testing.T) {
	for _, lost := range []int{0, 1} {
		for _, knewThePurse := range []bool{false, true} {
			d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
			backup := d.Ledgers[lost].Books.Clone()
			old := d.loadAdasPurse(40)
			if knewThePurse {
				backup = d.Ledgers[lost].Books.Clone()
			}
			d.switchMidway()
			old.Pay(d.ben, 10)
			d.loadAdasPurse(7)
			d.recover(d.Ledgers[lost], backup)
			d.spends(d.ada.In(d.holm), 7)
			d.ends(83, 110, 107)
		}
	}
}

func TestANewPurseIsStoppedAsTheOneThatItReplacesWas(t *testing.T) {
	for name, stop := range map[string]func(d *disaster, stolen ledgertest.Member){
		"revoked": func(d *disaster, stolen ledgertest.Member) {
			d.ada.In(d.holm).Order(order.RevokeKey{Key: stolen.Secret.Key()})
		},
		"frozen": func(d *disaster, stolen ledgertest.Member) {
			d.holm.AsRegistrars(order.Freeze{Account: stolen.Account, Frozen: true})
		},
		"closed": func(d *disaster, stolen ledgertest.Member) { d.holm.AsRegistrars(order.Close{Account: stolen.Account}) },
	} {
		d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
		stolen := d.secondKey()
		stop(d, stolen)
		d.switchMidway()
		next := d.loadAdasPurse(20)
		next.Secret = stolen.Secret
		if next.Account == stolen.Account || d.spends(next, 1) {
			t.Errorf("a phone that was %s at the old purse spends the new one", name)
		}
		d.ends(d.ada.Balance(), 100, 100)
	}
}
