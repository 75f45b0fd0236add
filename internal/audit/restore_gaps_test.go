package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func TestALoadThatAForgottenPurseSpentIsNotGivenBackToo(t *testing.T) {
	d := beforeDisaster(t)
	d.holm.AsTrustees(order.Issue{Number: 99, Amount: 500})
	backup := d.holm.Books.Clone()
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
	d.skerry.Sail(d.holm)
	d.ada.In(d.holm).Pay(d.ben, 30)
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports)) // The load's outcome stays behind.

	d.recover(d.holm, backup)
	d.finish()
	ada := d.ada.Balance() + d.ada.In(d.holm).Balance()
	if treasury := d.holm.Treasury().Balance(); ada != 70 || treasury != 500 {
		t.Errorf("Ada has %d after spending 30, and Holm's treasury %d of 500", ada, treasury)
	}
}

func TestThePurseOfAForgottenAccountCanBeRecovered(t *testing.T) {
	d := beforeDisaster(t)
	purse := d.forgetEve(func(backup *ledgertest.Books) { d.recover(d.skerry, backup) })
	held, _ := d.holm.Account(purse.Account)
	phone := d.Secret("new phone").Key()

	atHome := d.skerry.AsRegistrars(order.Recover{Account: held.Home.Account, Key: phone})
	abroad := d.holm.AsRegistrars(order.Recover{Account: purse.Account, Key: phone})
	d.Settle()
	if d.holm.MayRead(purse.Account, purse.Secret.Key()) || !d.holm.MayRead(purse.Account, phone) {
		t.Errorf("the lost phone still holds the purse: a recovery gets %s at home and %s abroad", atHome.Refusal.Code(), abroad.Refusal.Code())
	}
}

func TestAPayerWhoSpentAheadOfACorrectionRepaysTheTreasury(t *testing.T) {
	d := beforeDisaster(t)
	d.skerry.AsTrustees(order.Issue{Number: 99, Amount: 500})
	backup := d.skerry.Books.Clone()
	d.ada.Pay(d.cai, 70)
	d.Settle()
	d.holm.Unload(d.restore(d.skerry, backup))
	d.order(d.skerry, order.Reconcile{Fence: d.skerry.Fence().Number}, ledger.Accepted)

	d.ada.Pay(d.ben, 100) // Ben keeps it for her until the correction is past.
	d.correct(d.skerry)
	d.ben.Pay(d.ada, 100)
	if ada, treasury := d.ada.Balance(), d.skerry.Treasury().Balance(); ada != 30 || treasury != 500 {
		t.Errorf("Ada has %d and the treasury %d, want 30 and 500", ada, treasury)
	}
}

func TestADebtToTheTreasuryOutlivesARestart(t *testing.T) {
	d := &disaster{T: t, Network: ledgertest.New(3)}
	skerry, holm, third := d.Ledgers[0], d.Ledgers[1], d.Ledgers[2]
	ada, cai, dee := skerry.Member("ada", 0), holm.Member("cai", 0), third.Member("dee", 100)
	skerry.AsTrustees(order.Issue{Number: 99, Amount: 500})
	backup := skerry.Books.Clone()
	dee.Pay(ada, 100)
	d.Settle()
	ada.Pay(cai, 80)
	d.Settle()
	correctFor := func(peer *ledgertest.Region) {
		plan := d.planFrom(skerry, skerry.Confirm(peer), peer.Confirm(skerry))
		d.order(skerry, order.Reconcile{Exports: plan.Corrections}, ledger.Accepted)
	}

	d.announce(d.restore(skerry, backup)[0])
	correctFor(holm)
	d.order(skerry, order.Reconcile{Fence: skerry.Fence().Number}, ledger.Accepted)
	d.announce(d.NewGeneration(skerry.ID))
	correctFor(third)
	if held, treasury := ada.Balance(), skerry.Treasury().Balance(); held != 20 || treasury != 500 {
		t.Errorf("Ada has %d and the treasury %d, want 20 and 500", held, treasury)
	}
}

func TestACapSetSinceTheBackupStillHolds(t *testing.T) {
	d := beforeDisaster(t)
	backup := d.holm.Books.Clone()
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 50})
	d.Settle()

	d.announce(d.restore(d.holm, backup)[0])
	d.holm.AsTrustees(order.Reconcile{Fence: d.holm.Fence().Number}) // To refuse this would do too.
	d.ada.Pay(d.cai, 100)
	d.Settle()
	if taken := d.cai.Balance() - 100; taken > 50 {
		t.Errorf("Holm took %d under a cap of 50", taken)
	}
}

func TestACapThatNoOtherRegionHeardOfStillHolds(t *testing.T) {
	d := beforeDisaster(t)
	backup := d.holm.Books.Clone()
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 50})

	d.recover(d.holm, backup)
	d.ada.Pay(d.cai, 100)
	d.Settle()
	if taken := d.cai.Balance() - 100; taken > 50 {
		t.Errorf("Holm took %d under a cap of 50", taken)
	}
}

func TestACapThatWasLiftedAfterARollbackStaysLifted(t *testing.T) {
	d := beforeDisaster(t)
	snapshot := d.holm.Books.Clone()
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 50})
	d.Settle()
	d.holm.Restart(snapshot)
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID})
	d.announce(d.NewGeneration(d.holm.ID))

	d.ada.Pay(d.cai, 100)
	d.Settle()
	d.ends(0, 100, 200)
}
