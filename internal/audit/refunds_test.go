package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// forgetARefund has Skerry forget that Ben gave back 30 of Cai's 50, and lift its fence before it is corrected.
func (d *disaster) forgetARefund() {
	d.cai.Pay(d.ben, 50)
	d.Settle()
	backup := d.skerry.Books.Clone()
	d.refunds(2, 30, ledger.Accepted)
	d.Settle()
	d.holm.Unload(d.restore(d.skerry, backup))
	d.order(d.skerry, order.Reconcile{Fence: d.skerry.Fence().Number}, ledger.Accepted)
}

func TestAPaymentIsNotRefundedTwiceThoughTheCorrectionsComeAfterTheFence(t *testing.T) {
	d := beforeDisaster(t)
	d.forgetARefund()
	d.refunds(2, 21, ledger.Accepted) // Only Holm knows better.
	d.Settle()
	if got := d.cai.Balance(); got != 80 {
		t.Errorf("Cai paid 50 of her 100, had 30 back, and now has %d", got)
	}
	d.refunds(2, 20, ledger.Accepted)
	d.Settle()
	d.correct(d.skerry)
	d.refunds(2, 1, ledger.RefundTooLarge)
	d.ends(100, 100, 100)
}

func TestARefundThatACorrectionCreditedCountsAgainstALaterOne(t *testing.T) {
	d := beforeDisaster(t)
	d.cai.Pay(d.ben, 50)
	d.Settle()
	skerry, holm := d.skerry.Books.Clone(), d.holm.Books.Clone()
	d.refunds(2, 30, ledger.Accepted)
	d.Settle()
	d.recover(d.holm, holm)

	d.holm.Unload(d.restore(d.skerry, skerry))
	d.order(d.skerry, order.Reconcile{Fence: d.skerry.Fence().Number}, ledger.Accepted)
	d.refunds(2, 30, ledger.Accepted)
	d.Settle()
	d.correct(d.skerry)
	d.ends(100, 120, 80)
}

func TestAForgedRefundThatIsTakenBackLeavesRoomForTheTrueOne(t *testing.T) {
	d := beforeDisaster(t)
	d.cai.Pay(d.ben, 50)
	d.Settle()
	snapshot := d.skerry.Books.Clone()
	d.refunds(2, 50, ledger.Accepted)
	copied, _ := d.skerry.View.Export(d.holm.ID, 0)
	d.skerry.Restart(snapshot)
	d.forge(d.skerry, d.holm, certificate.Exports, 0, copied.Record.AppendLeaf(nil))
	d.announce(d.Cure(d.skerry.ID))
	d.correct(d.holm)

	d.refunds(2, 50, ledger.Accepted)
	d.Settle()
	d.ends(100, 100, 100)
}

// refundBeforeTheOutcome has Cai give back 5 of Ada's 15. Skerry gets the refund, but never
// hears that the payment arrived, and Holm then forgets both.
func (d *disaster) refundBeforeTheOutcome() {
	backup := d.holm.Books.Clone()
	d.ada.Pay(d.cai, 15)
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Exports))
	d.refundLastLine(5)
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
	d.skerry.Unload(d.restore(d.holm, backup))
}

func TestARefundIsUndoneIfItsPaymentGoesBackToThePayer(t *testing.T) {
	for _, backAlready := range []bool{false, true} {
		d := beforeDisaster(t)
		d.refundBeforeTheOutcome()
		if backAlready {
			d.order(d.holm, order.Reconcile{Fence: d.holm.Fence().Number}, ledger.Accepted)
			d.Settle()
		}
		// Until the payment is back, only Holm's word says that it will be.
		if plan := d.plan(d.skerry); len(plan.Corrections)+len(plan.Unproved) != 1 || (len(plan.Corrections) == 1) != backAlready {
			t.Errorf("with the payment back: %t. Skerry's plan is %+v", backAlready, plan)
		}
		d.correct(d.holm)
		d.correct(d.skerry)
		d.correct(d.holm)
		d.ends(100, 100, 100)
	}
}

// creditWhatWasRefused has one of Holm's histories refuse Ada's 15, and the one that survives credit it.
func (d *disaster) creditWhatWasRefused() {
	d.ada.Pay(d.cai, 15)
	boat := d.skerry.Load(d.holm, certificate.Exports)
	snapshot := d.holm.Books.Clone()
	d.holm.AsRegistrars(order.Close{Account: d.cai.Account})
	d.Settle()
	d.holm.Restart(snapshot)
	d.holm.Unload(boat)
	d.announce(d.NewGeneration(d.holm.ID))
}

func TestAPayeeIsNotChargedWhatSheHasRefundedOfAPaymentThatHadGoneBack(t *testing.T) {
	d := beforeDisaster(t)
	d.creditWhatWasRefused()
	d.refundLastLine(5)
	d.Settle()
	d.correct(d.holm)
	d.correct(d.skerry)
	if report := d.ends(105, 100, 100); report.Loss != -5 {
		t.Errorf("the loss is %d, want the 5 that Ada holds twice", report.Loss)
	}
}

func TestASparedRefundOfAPaymentThatHadGoneBackIsTakenIfItReturns(t *testing.T) {
	d := beforeDisaster(t)
	d.creditWhatWasRefused()
	refund := d.cai.Order(order.Refund{Posting: d.holm.Books.Posted(d.cai.Account), Amount: 5})
	d.cai.Order(order.Cancel{Destination: d.skerry.ID, Index: refund.Number})
	d.order(d.holm, order.Reconcile{Exports: d.plan(d.holm).Corrections}, ledger.Accepted)
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Controls))
	d.Settle()
	if report := d.ends(100, 100, 100); report.Loss != 0 {
		t.Errorf("the loss is %d", report.Loss)
	}
}
