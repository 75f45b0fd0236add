package audit_test

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// These stories switch to level 2 with a recovery half made.

// draftAtLevel1 returns a correction of the first export that one region credited from another.
func (d *disaster) draftAtLevel1(region, creditor *ledgertest.Region, remedy order.Remedy) order.Reconcile {
	d.Helper()
	page, _, err := creditor.View.Confirm(d.Charter, ledger.Page{Peer: 3 - creditor.ID})
	if err != nil || len(page.Entries) == 0 {
		d.Fatalf("region %d has credited nothing: %v", creditor.ID, err)
	}
	c := ledger.CorrectionFor(page.Entries[0], remedy, 3-region.ID)
	c.Generation = page.Generation
	return order.Reconcile{Exports: []order.ExportCorrection{c}}
}

// signSwitch activates every region, and returns the amendment, which none has heard.
func (d *disaster) signSwitch() []byte {
	for _, region := range d.Ledgers {
		region.Activate()
	}
	return d.Switch()
}

func (d *disaster) switchMidway() { d.announce(d.signSwitch()) }

func TestARefundThatOvertookARefusalEndsRightWhereverTheSwitchComes(t *testing.T) {
	for done := range 4 {
		spared, voided := done&1 != 0, done&2 != 0
		t.Run(fmt.Sprint("spared: ", spared, " voided: ", voided), func(t *testing.T) {
			d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
			d.overtakeUncorrected()
			d.announce(d.NewGeneration(d.holm.ID))
			d.Settle()
			backups := []*ledgertest.Books{d.skerry.Books.Clone(), d.holm.Books.Clone()}
			if spared {
				d.order(d.holm, d.draftAtLevel1(d.holm, d.holm, order.ChargePayee), ledger.Accepted)
			}
			void := d.draftAtLevel1(d.skerry, d.skerry, order.VoidRefund)
			if voided {
				d.order(d.skerry, void, ledger.Accepted)
			}
			d.switchMidway()
			d.order(d.skerry, void, ledger.CorrectionOutdated)
			if spared && voided && !(d.round(d.holm, answerNothing).Final() && d.round(d.skerry, answerNothing).Final()) {
				t.Error("a case that level 1 had finished is opened again")
			}
			for _, loser := range []int{-1, 0, 1} {
				if loser >= 0 {
					region := d.Ledgers[loser]
					region.Restart(backups[loser])
					region.Activate()
					d.announce(d.restore(region, region.Books)[0])
				}
				d.finish()
				if loss := d.ends(100, 100, 100).Loss; loss != 0 {
					t.Errorf("the loss is %d", loss)
				}
			}
		})
	}
}

func TestASparedRefundThatReturnsAfterTheSwitchIsTaken(t *testing.T) {
	for _, returnsFirst := range []bool{false, true} {
		d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
		d.creditWhatWasRefused()
		d.refundLastLine(5)
		d.order(d.holm, d.draftAtLevel1(d.holm, d.holm, order.ChargePayee), ledger.Accepted)
		if returnsFirst {
			d.Settle()
		}
		d.switchMidway()
		d.finish()
		if loss := d.ends(100, 100, 100).Loss; loss != 0 {
			t.Errorf("the loss is %d", loss)
		}
	}
}

func TestASaleThatACorrectionGaveBackBeforeTheSwitchIsNotGivenBackAgain(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
	d.ada.Order(order.LoadPurse{Region: d.holm.ID, Amount: 40})
	d.Settle()
	backup := d.holm.Books.Clone()
	d.paySale(d.ada, 0)
	d.Settle()
	d.reopenFrom(backup)
	d.paySale(d.ada.In(d.holm), 1)
	page, _, _ := d.skerry.View.Confirm(d.Charter, ledger.Page{Peer: d.holm.ID, Outward: true})
	credit := ledger.CorrectionFor(page.Entries[1], order.CreditPayee, d.skerry.ID)
	credit.Generation = 1
	d.order(d.holm, order.Reconcile{Exports: []order.ExportCorrection{credit}}, ledger.Accepted)
	d.holdsAndOwes("Cai", d.cai, 115, 0)

	d.switchMidway()
	d.finish()
	d.ends(45, 100, 115)
}

func TestALoadThatWasChargedBeforeTheSwitchIsCreditedAfterItAndNotChargedAgain(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
	d.holm.AsTrustees(order.Issue{Number: 99, Amount: 500})
	backup := d.holm.Books.Clone()
	d.ada.Order(order.LoadPurse{Region: d.holm.ID, Amount: 40})
	d.skerry.Sail(d.holm)
	d.ada.In(d.holm).Pay(d.ben, 30)
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
	d.reopenFrom(backup)
	d.order(d.holm, d.draftAtLevel1(d.holm, d.skerry, order.ChargePayer), ledger.Accepted)
	page, _, _ := d.skerry.View.Confirm(d.Charter, ledger.Page{Peer: d.holm.ID, Outward: true})
	part := ledger.CorrectionFor(page.Entries[0], order.ChargeLoad, d.holm.ID)
	part.Generation, part.Amount, part.Mark = 1, 30, part.Mark+1
	d.order(d.skerry, order.Reconcile{Exports: []order.ExportCorrection{part}}, ledger.Accepted)
	if _, err := audit.Round(t.Context(), d.Charter, d.holm.ID, d.hold(), nil, answerNothing); err != audit.ErrNotSwitched {
		t.Errorf("before the switch a round ends with %v", err)
	}

	d.switchMidway()
	d.finish()
	d.ends(70, 130, 100)
	d.holdsAndOwes("Holm's treasury", d.holm.Treasury(), 500, 0)
}
