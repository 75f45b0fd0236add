package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/recovery"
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
	d.skerry.MarkReconciled()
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
	d.skerry.MarkReconciled()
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

func TestAForgedRefundToAnotherAccountLeavesRoomForTheTrueOne(t *testing.T) {
	d := beforeDisaster(t)
	d.ada.Pay(d.cai, 15)
	d.Settle()
	snapshot := d.holm.Books.Clone()
	d.refundLastLine(15)
	copied, _ := d.holm.View.Export(d.skerry.ID, 0)
	d.holm.Restart(snapshot)
	copied.Record.Payee = d.ben.Account
	d.forge(d.holm, d.skerry, certificate.Exports, 0, copied.Record.AppendLeaf(nil))
	d.announce(d.Cure(d.holm.ID))

	d.refundLastLine(15)
	d.Settle()
	d.correct(d.skerry)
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
		if round := d.round(d.skerry, recovery.ApproveAll); len(round.Orders("")) > 0 || round.Final() {
			t.Errorf("with the payment back: %t. Holm has yet to charge the refund, and Skerry's round is %+v", backAlready, *round)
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

func TestARefundOfAPaymentThatHasGoneBackIsRefused(t *testing.T) {
	for name, follow := range map[string]func(d *disaster, holm, skerry *ledgertest.Books){
		"nothing": func(*disaster, *ledgertest.Books, *ledgertest.Books) {},
		"the correction overtakes it": func(d *disaster, _, _ *ledgertest.Books) {
			d.order(d.holm, order.Reconcile{Exports: d.plan(d.holm).Corrections}, ledger.Accepted)
		},
		"the payee's region forgets it": func(d *disaster, holm, _ *ledgertest.Books) { d.Settle(); d.recover(d.holm, holm) },
		"the payer's region forgets it": func(d *disaster, _, skerry *ledgertest.Books) { d.Settle(); d.recover(d.skerry, skerry) },
		"the payer's region is cured":   func(d *disaster, _, _ *ledgertest.Books) { d.Settle(); d.announce(d.Cure(d.skerry.ID)) },
	} {
		t.Run(name, func(t *testing.T) {
			d := beforeDisaster(t)
			d.creditWhatWasRefused()
			d.holm.MarkReconciled()
			holm, skerry := d.holm.Books.Clone(), d.skerry.Books.Clone()
			d.refundLastLine(5)
			follow(d, holm, skerry)
			d.Settle()
			d.correct(d.holm)
			d.correct(d.skerry)
			if report := d.ends(100, 100, 100); report.Loss != 0 {
				t.Errorf("the loss is %d", report.Loss)
			}
		})
	}
}

func TestAForgottenPaymentCanBeRefundedThoughAnotherWithItsIndexCameBack(t *testing.T) {
	d := beforeDisaster(t)
	snapshot := d.skerry.Books.Clone()
	d.ada.Pay(d.cai, 15)
	d.Settle()
	d.skerry.Restart(snapshot)
	d.ben.Pay(d.cai, 7)
	d.announce(d.NewGeneration(d.skerry.ID))
	d.Settle()
	if got := d.ben.Balance(); got != 100 {
		t.Fatalf("Ben's 7 should have come back, and he has %d", got)
	}
	d.refundLastLine(5)
	d.Settle()
	if got := d.cai.Balance(); got != 110 {
		t.Errorf("Cai refunded 5 of her 115, and has %d", got)
	}
	d.correct(d.skerry)
	d.ends(90, 100, 110)
}

func TestAPaymentCanBeRefundedOnceItsForgedReturnIsUndone(t *testing.T) {
	d := beforeDisaster(t)
	d.ada.Pay(d.cai, 15)
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Exports))
	paid := d.holm.Books.Posted(d.cai.Account)
	refusal := certificate.Outcome{
		Judged: d.skerry.Checkpoint(d.skerry.Stream(d.holm.ID, certificate.Exports), 1).Head,
		Runs:   []certificate.Run{{Count: 1, Verdict: certificate.Overflow}},
	}
	d.forge(d.holm, d.skerry, certificate.Controls, 200, refusal.AppendLeaf(nil))
	d.announce(d.Cure(d.holm.ID))
	d.cai.Order(order.Refund{Posting: paid, Amount: 15})
	d.Settle()
	if got := d.ada.Balance(); got != 100 {
		t.Errorf("Ada had her 15 back already, and now has %d", got)
	}
	d.correct(d.skerry)
	d.cai.Order(order.Refund{Posting: paid, Amount: 5})
	d.Settle()
	d.ends(90, 100, 110)
}

// refundBeforeTheRefusal is creditWhatWasRefused, but Cai's refund of 5 reaches Skerry before the refusal does.
func (d *disaster) refundBeforeTheRefusal() {
	d.ada.Pay(d.cai, 15)
	boat := d.skerry.Load(d.holm, certificate.Exports)
	snapshot := d.holm.Books.Clone()
	d.holm.AsRegistrars(order.Close{Account: d.cai.Account})
	d.holm.Unload(boat)
	refusal := d.holm.Load(d.skerry, certificate.Controls)
	d.holm.Restart(snapshot)
	d.holm.Unload(boat)
	d.refundLastLine(5)
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
	d.skerry.Unload(refusal)
	d.announce(d.NewGeneration(d.holm.ID))
	d.Settle()
	d.correctExports(d.holm)
}

func TestARefundThatOvertakesTheReturnOfItsPaymentIsNotKept(t *testing.T) {
	d := beforeDisaster(t)
	d.refundBeforeTheRefusal()
	if !d.loop(answerNothing) {
		t.Error("Skerry's own books show both, and yet the trustees are asked")
	}
	if report := d.ends(100, 100, 100); report.Loss != 0 {
		t.Errorf("the loss is %d", report.Loss)
	}
}

func TestNothingIsHeldTwiceWhileAPayeeAwaitsHerRefundOfAPaymentThatHadGoneBack(t *testing.T) {
	d := beforeDisaster(t)
	d.refundBeforeTheRefusal()
	if report := d.ends(105, 100, 95); report.Loss != 0 {
		t.Errorf("the loss is %d", report.Loss)
	}
}

func TestAPayeeGainsNothingIfHerRefundOfAPaymentThatHadGoneBackReturns(t *testing.T) {
	d := beforeDisaster(t)
	d.creditWhatWasRefused()
	d.holm.MarkReconciled()
	refund := d.cai.Order(order.Refund{Posting: d.holm.Books.Posted(d.cai.Account), Amount: 5})
	d.cai.Order(order.Cancel{Destination: d.skerry.ID, Index: refund.Number})
	d.order(d.holm, order.Reconcile{Exports: d.plan(d.holm).Corrections}, ledger.Accepted)
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Controls))
	d.Settle()
	if report := d.ends(100, 100, 100); report.Loss != 0 {
		t.Errorf("the loss is %d", report.Loss)
	}
}

func TestARefundOfAForgeryIsNotChargedThoughTheCureComesAfterTheCorrections(t *testing.T) {
	for _, skerryWaits := range []bool{false, true} {
		d := beforeDisaster(t)
		backup := d.holm.Books.Clone()
		forged := certificate.Export{Payer: d.ben.Account, Payee: d.cai.Account, Amount: 15}
		d.forge(d.skerry, d.holm, certificate.Exports, 0, forged.AppendLeaf(nil))
		d.refundLastLine(5)
		d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
		d.skerry.Unload(d.restore(d.holm, backup))
		d.correctExports(d.holm)
		d.wantAsked(d.skerry, recovery.UnprovedAdjustment, 5)
		if !skerryWaits {
			d.correct(d.skerry)
		}
		d.announce(d.Cure(d.skerry.ID))
		d.correct(d.holm)
		d.correct(d.skerry)
		d.ends(100, 100, 100)
	}
}

// forgetAPaymentAtBothEnds has Skerry forget Ada's 15. Cai gives back 5, and Holm then forgets
// both. It returns backups of Holm from before and after the refund.
func (d *disaster) forgetAPaymentAtBothEnds() (paid, refunded *ledgertest.Books) {
	skerry, holm := d.skerry.Books.Clone(), d.holm.Books.Clone()
	d.ada.Pay(d.cai, 15)
	d.Settle()
	paid = d.holm.Books.Clone()
	d.holm.Unload(d.restore(d.skerry, skerry))
	d.order(d.skerry, order.Reconcile{Fence: d.skerry.Fence().Number}, ledger.Accepted)
	d.refundLastLine(5)
	d.Settle()
	refunded = d.holm.Books.Clone()
	d.skerry.Unload(d.restore(d.holm, holm))
	return paid, refunded
}

func TestARefundIsUndoneIfBothRegionsForgotItsPayment(t *testing.T) {
	d := beforeDisaster(t)
	d.forgetAPaymentAtBothEnds()
	d.correctExports(d.holm)
	d.wantAsked(d.skerry, recovery.UnprovedAdjustment, 5)
	d.correct(d.skerry)
	if report := d.ends(100, 100, 100); report.Loss != 0 {
		t.Errorf("the loss is %d", report.Loss)
	}
}

func TestAnUndoneRefundDoesNoHarmIfALaterRestoreBringsItsPaymentBack(t *testing.T) {
	for _, refundToo := range []bool{false, true} {
		d := beforeDisaster(t)
		backup, refunded := d.forgetAPaymentAtBothEnds()
		d.correct(d.holm)
		d.correct(d.skerry)
		if refundToo {
			backup = refunded
		}
		d.recover(d.holm, backup)
		d.correct(d.skerry)
		d.ends(90, 100, 110)
	}
}

// refundAgainWhatBothForgot has Cai give back 10 of Ada's 15, and do so again once both regions
// have forgotten that. It returns a backup of Holm that has the first refund.
func (d *disaster) refundAgainWhatBothForgot() *ledgertest.Books {
	d.ada.Pay(d.cai, 15)
	d.Settle()
	skerry, holm := d.skerry.Books.Clone(), d.holm.Books.Clone()
	d.refundLastLine(10)
	d.Settle()
	refunded := d.holm.Books.Clone()
	d.holm.Unload(d.restore(d.skerry, skerry))
	stale := order.Reconcile{Exports: d.plan(d.skerry).Corrections}
	d.skerry.Unload(d.restore(d.holm, holm))
	for _, region := range d.Ledgers {
		d.order(region, order.Reconcile{Fence: region.Fence().Number}, ledger.Accepted)
	}
	d.holm.MarkReconciled()
	d.refundLastLine(10)
	d.Settle()
	d.order(d.skerry, stale, ledger.CorrectionOutdated)
	return refunded
}

func TestARefundThatBothRegionsForgotIsMadeOnceIfItIsMadeAgain(t *testing.T) {
	d := beforeDisaster(t)
	d.refundAgainWhatBothForgot()
	d.correct(d.holm)
	d.correct(d.skerry)
	d.ends(95, 100, 105)
}

func TestNoMoreThanAPaymentIsRefundedThoughARestoreBringsBackARefundThatBothForgot(t *testing.T) {
	d := beforeDisaster(t)
	d.recover(d.holm, d.refundAgainWhatBothForgot())
	d.correct(d.skerry)
	d.correct(d.holm)
	d.ends(95, 100, 105)
}

func TestTheRestOfAPaymentCanBeRefundedOnceARefundTooManyHasComeBack(t *testing.T) {
	d := beforeDisaster(t)
	payment := d.holm.Books.Posted(d.cai.Account) + 1
	d.recover(d.holm, d.refundAgainWhatBothForgot())
	d.correct(d.skerry)
	d.correct(d.holm)
	d.ends(95, 100, 105)
	if got := d.cai.Order(order.Refund{Posting: payment, Amount: 6}).Refusal; got != ledger.RefundTooLarge {
		t.Fatalf("more than the rest got %s", got.Code())
	}
	if got := d.cai.Order(order.Refund{Posting: payment, Amount: 5}).Refusal; got != ledger.Accepted {
		t.Fatalf("the rest got %s", got.Code())
	}
	d.Settle()
	d.ends(100, 100, 100)
}
