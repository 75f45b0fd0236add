package audit_test

import (
	"math/rand/v2"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// Ada has had 40 in a purse of level 1. In each story the regions heard of the switch to
// level 3 at different times, and now do so of the next.
func TestPursesLoadsAndRecallsCarryOverInEveryOrder(t *testing.T) {
	t.Parallel()
	moves := strings.Fields("load load ask ask spend top-up device gift switch:1 switch:2 control:1 exports:1 control:2 exports:2 restart")
	for seed, name := range ledgertest.SavedNames("carried over: ") {
		dice := rand.New(rand.NewPCG(uint64(seed), 8))
		var story []string
		for range dice.IntN(12) {
			story = append(story, oneOfThese(dice, moves...))
		}
		t.Run(name+";"+strings.Join(story, ","), func(t *testing.T) { carryOver(t, ledgertest.Saved(name), story) })
	}
}

func carryOver(t *testing.T, saved ledgertest.Beginning, story []string) {
	d := beforeDisasterIn(t, saved.Network)
	old := ledgertest.Member{Region: d.holm, Account: charter.AccountID(saved.Numbers[0]), Secret: d.ada.Secret}
	trip := carrying{disaster: d, old: old, switchOver: d.signSwitch(), mayStay: charter.Amount(saved.Numbers[1])}
	for _, move := range story {
		trip.move(move)
	}
	d.announce(trip.switchOver)
	d.finish()

	mayStay := trip.mayStay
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
	d := goOnFrom(t, "a purse of 40, and 10 was spent before her home heard of the switch")
	purse := d.ada.In(d.holm)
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
	d := goOnFrom(t, "a purse of 20 with an allowance of 30")
	old := d.ada.In(d.holm)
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
	for _, name := range ledgertest.SavedNames("restored to before the switch") {
		saved := ledgertest.Saved(name)
		d := beforeDisasterIn(t, saved.Network)
		d.correct(d.Ledgers[saved.Numbers[0]])
		d.spends(d.ada.In(d.holm), 7)
		d.ends(83, 110, 107)
	}
}

func TestANewPurseIsStoppedAsTheOneThatItReplacesWas(t *testing.T) {
	for _, name := range []string{"revoked", "frozen", "closed"} {
		d := goOnFrom(t, "a stolen phone was stopped at the purse: ", name)
		stolen := d.ada.In(d.holm)
		stolen.Secret = d.Secret("stolen")
		next := d.loadAdasPurse(20)
		next.Secret = stolen.Secret
		if next.Account == stolen.Account || d.spends(next, 1) {
			t.Errorf("a phone that was %s at the old purse spends the new one", name)
		}
		d.ends(d.ada.Balance(), 100, 100)
	}
}

// The row is in the digest, so it must be written as the release wrote it.
func TestAPurseOfLevel1IsNotedToHavePaidHerOtherThoughACorrectionCreditedThat(t *testing.T) {
	d := goOnFrom(t, "one of her purses has paid another")
	third, noted := d.Ledgers[2], len(d.holm.View.OwnPursePayments())
	lacksIt := third.Books.Clone()
	d.ada.In(d.holm).Pay(d.ada.In(third), 5)
	awaitsIt := d.holm.Books.Clone()
	d.Settle()
	d.announce(d.restore(third, lacksIt)[0])
	d.correctFor(third, d.holm)
	d.reopen(third)
	d.announce(d.restore(d.holm, awaitsIt)[0])
	d.reopen(d.holm)
	if now := len(d.holm.View.OwnPursePayments()); now != noted+1 {
		t.Errorf("%d such payments are noted, and %d were before", now, noted)
	}
}
