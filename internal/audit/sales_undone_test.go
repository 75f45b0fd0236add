package audit_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/order"
)

// Either payment of a sale may be undone long after a correction has credited the other.

// forgetsASale has Holm forget that Ada paid from home, and reopen.
func forgetsASale(t *testing.T) (d threeIslands, loseAgain func()) {
	d = onThreeIslands(t)
	backup := d.holm.Books.Clone()
	d.paySale(d.ada, 0)
	d.Settle()
	d.tellAll(d.restore(d.holm, backup))
	d.reopen(d.holm)
	return d, func() { d.tellAll(d.restore(d.holm, backup)) }
}

func TestTwoPaymentsOfOneSaleToAForgottenAccountAreCorrected(t *testing.T) {
	d := onThreeIslands(t)
	backup := d.holm.Books.Clone()
	d.cai = d.holm.Member("newcomer", 0)
	d.paySale(d.ada, 0)
	d.Settle()
	d.cai.Order(order.Refund{Posting: d.holm.Books.Posted(d.cai.Account), Amount: 15}) // It never leaves Holm.
	d.paySale(d.ada.In(d.third), 1)
	d.holm.Unload(d.third.Load(d.holm, certificate.Exports))
	d.third.Unload(d.holm.Load(d.third, certificate.Controls))
	d.tellAll(d.restore(d.holm, backup))
	d.correctAll(d.holm)
	d.reopen(d.holm)
	d.passesBothAudits()
	report, _ := audit.Deep(t.Context(), d.Founding, d.holm.Books)
	if want := []audit.Unclaimed{{Account: d.cai.Account, Amount: 30}}; !slices.Equal(report.Unclaimed, want) {
		t.Errorf("the treasury holds %+v, and not both payments for that number", report.Unclaimed)
	}
}

func TestATraderKeepsACorrectedSaleWhoseOtherPaymentLaterProvesForged(t *testing.T) {
	d, _ := forgetsASale(t)
	honest := d.third.Books.Clone()
	d.paySale(d.ada.In(d.third), 1) // A thief with that island's keys does this, in a copy of its books.
	d.holm.Unload(d.third.Load(d.holm, certificate.Exports))
	d.third.Restart(honest)
	d.correctAll(d.holm)
	d.bookRound(d.holm, answerNothing)
	d.cureEverywhere(d.third.ID)
	d.correctAll(d.holm)
	d.endsPaidOnce()
}

func TestATraderKeepsACorrectedSaleWhoseOtherPaymentIsLaterLost(t *testing.T) {
	d, loseAgain := forgetsASale(t)
	d.paySale(d.ada.In(d.third), 1)
	d.holm.Unload(d.third.Load(d.holm, certificate.Exports)) // The outcome never goes back.
	d.correctAll(d.holm)
	d.bookRound(d.holm, answerNothing)
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
	loseAgain()
	d.correctAll(d.holm)
	d.reopen(d.holm)
	d.endsPaidOnce()
}
