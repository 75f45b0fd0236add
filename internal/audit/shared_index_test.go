package audit_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// forgeOverASale has Holm forget Ada's payment of a sale, and what Cai refunded of it.
// A thief with Skerry's keys then pays Cai as much, under the same index.
func forgeOverASale(t *testing.T, refunded charter.Amount) *disaster {
	d := beforeDisaster(t)
	snapshot := d.holm.Books.Clone()
	d.paySale(d.ada, 0)
	d.Settle()
	if refunded > 0 {
		d.refundLastLine(refunded)
		d.Settle()
	}
	d.holm.Restart(snapshot)
	d.Now += 1000
	forged := certificate.Export{Payer: d.ben.Account, Payee: d.cai.Account, Amount: 15}
	d.forge(d.skerry, d.holm, certificate.Exports, 0, forged.AppendLeaf(nil))
	d.announce(d.NewGeneration(d.holm.ID))
	d.announce(d.Cure(d.skerry.ID))
	return d
}

func (d *disaster) refundLastLine(amount charter.Amount) {
	d.Helper()
	if got := d.cai.Order(order.Refund{Posting: d.holm.Books.Posted(d.cai.Account), Amount: amount}).Refusal; got != ledger.Accepted {
		d.Fatalf("the refund got %s", got.Code())
	}
}

func TestASaleStaysPaidWhenAForgeryWithItsIndexIsTakenBack(t *testing.T) {
	d := forgeOverASale(t, 0)
	d.correct(d.holm)
	d.ada.Order(order.LoadPurse{Region: d.holm.ID, Amount: 40})
	d.Settle()
	if refusal := d.paySale(d.ada.In(d.holm), 1); refusal != ledger.AlreadyPaid {
		t.Errorf("a second payment is told %s", refusal.Code())
	}
	d.ends(45, 100, 115)
}

func TestAForgottenRefundIsChargedThoughAForgeryHadItsPaymentsIndex(t *testing.T) {
	d := forgeOverASale(t, 5)
	d.correct(d.holm)
	d.ends(90, 100, 110)
}

// forgetTheRefundOfAForgery has Holm forget Ada's payment of 15, and take a forged one with
// its index. Cai gives back 5 of that, which Holm forgets too, and then all is corrected.
func (d *disaster) forgetTheRefundOfAForgery(inTheNameOf charter.AccountID) {
	snapshot := d.holm.Books.Clone()
	d.ada.Pay(d.cai, 15)
	d.Settle()
	d.holm.Restart(snapshot)
	d.Now += 1000
	forged := certificate.Export{Payer: inTheNameOf, Payee: d.cai.Account, Amount: 15, Memo: "forged"}
	d.forge(d.skerry, d.holm, certificate.Exports, 0, forged.AppendLeaf(nil))
	d.announce(d.NewGeneration(d.holm.ID))
	d.announce(d.Cure(d.skerry.ID))

	d.holm.MarkReconciled()
	snapshot = d.holm.Books.Clone()
	d.refundLastLine(5)
	d.Settle()
	d.rollBack(d.holm, snapshot)
	d.correct(d.holm)
}

func TestAForgottenRefundOfAForgeryIsNotCountedAgainstAnothersPaymentWithItsIndex(t *testing.T) {
	d := beforeDisaster(t)
	d.forgetTheRefundOfAForgery(d.ben.Account)
	d.ends(85, 100, 115)
}

func TestAForgottenRefundOfAForgeryIsNotCountedAgainstItsPayersTruePayment(t *testing.T) {
	d := beforeDisaster(t)
	d.forgetTheRefundOfAForgery(d.ada.Account)
	d.ends(85, 100, 115)
}

func TestARefundIsNotChargedIfTheForgeryThatItGaveBackIsForgottenToo(t *testing.T) {
	d := beforeDisaster(t)
	snapshot := d.holm.Books.Clone()
	forged := certificate.Export{Payer: d.ben.Account, Payee: d.cai.Account, Amount: 15}
	d.forge(d.skerry, d.holm, certificate.Exports, 0, forged.AppendLeaf(nil))
	cure := d.Cure(d.skerry.ID)
	d.announce(cure)
	d.refundLastLine(5)
	d.Settle()

	d.holm.Restart(snapshot)
	d.Now += 1000
	d.announce(cure)
	d.announce(d.NewGeneration(d.holm.ID))
	d.correct(d.holm)
	d.ends(100, 100, 100)
}

func TestAForgottenRefundIsChargedThoughItsPaymentIsCreditedOnlyLater(t *testing.T) {
	d := beforeDisaster(t)
	snapshot := d.holm.Books.Clone()
	d.ada.Pay(d.cai, 15)
	d.Settle()
	d.refundLastLine(5)
	d.Settle()
	d.rollBack(d.holm, snapshot)

	isCredit := func(c order.ExportCorrection) bool { return c.Remedy == order.CreditPayee }
	d.order(d.holm, order.Reconcile{Exports: slices.DeleteFunc(d.plan(d.holm).Corrections, isCredit)}, ledger.Accepted)
	d.correct(d.holm)
	d.ends(90, 100, 110)
}

// correctInTwoOrders books the corrections with one remedy after all the others.
func (d *disaster) correctInTwoOrders(last order.Remedy) {
	d.Helper()
	isLast := func(c order.ExportCorrection) bool { return c.Remedy == last }
	d.order(d.holm, order.Reconcile{Exports: slices.DeleteFunc(d.plan(d.holm).Corrections, isLast)}, ledger.Accepted)
	d.correct(d.holm)
}

func TestAForgottenRefundOfARobbedRegionsTruePaymentIsCharged(t *testing.T) {
	d := beforeDisaster(t)
	snapshot := d.holm.Books.Clone()
	d.ada.Pay(d.cai, 15)
	d.Settle()
	d.refundLastLine(5)
	d.Settle()
	d.rollBack(d.holm, snapshot)
	d.announce(d.Cure(d.skerry.ID))

	d.correctInTwoOrders(order.CreditPayee)
	d.ends(90, 100, 110)
}

func TestAForgottenRefundCountsAgainstAForgeryThatIsTakenBackOnlyLater(t *testing.T) {
	d := beforeDisaster(t)
	forged := certificate.Export{Payer: d.ben.Account, Payee: d.cai.Account, Amount: 15}
	d.forge(d.skerry, d.holm, certificate.Exports, 0, forged.AppendLeaf(nil))
	d.announce(d.Cure(d.skerry.ID))
	snapshot := d.holm.Books.Clone()
	d.refundLastLine(5)
	d.Settle()
	d.rollBack(d.holm, snapshot)

	d.correctInTwoOrders(order.UndoCredit)
	d.ends(100, 100, 100)
}
