package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// These follow "A halted stream" in docs/recover.md, for trustees who cannot tell a rollback from a theft.

// restartAndCure demands that neither region's plan then takes one export from anybody unasked.
func (d *disaster) restartAndCure() {
	d.Helper()
	d.announce(d.NewGeneration(d.skerry.ID))
	d.announce(d.Cure(d.skerry.ID))
	d.Settle()
	if plan := d.plan(d.holm); len(plan.Corrections)+len(plan.Unproved)+len(plan.Forgeries) > 0 {
		d.Fatalf("Holm's plan is %+v", plan)
	}
	if plan := d.plan(d.skerry); len(plan.Corrections)+len(plan.Forgeries) > 0 || len(plan.Unproved) != 1 {
		d.Fatalf("Skerry's plan is %+v", plan)
	}
}

func TestARollbackThatMayBeATheftLeavesThePayeeHerMoney(t *testing.T) {
	d := beforeDisaster(t)
	snapshot := d.skerry.Books.Clone()
	d.ada.Pay(d.cai, 30)
	d.Settle()
	d.skerry.Restart(snapshot)
	d.Now += 1000
	d.restartAndCure()
	d.correct(d.skerry)
	d.ends(70, 100, 130)
}

func TestATheftThatMayBeARollbackChargesNoInnocentPayer(t *testing.T) {
	d := beforeDisaster(t)
	d.forgedPayment(d.ada.Account)
	d.restartAndCure()
	d.order(d.holm, order.Reconcile{Corrections: []order.Correction{{Account: d.cai.Account, Amount: -80}}}, ledger.Accepted)
	d.Settle()
	d.ends(100, 100, 100)
}
