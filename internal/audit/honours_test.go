package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// forgeFromSkerry has a thief act in a copy of Skerry's books, and deliver the exports to Holm.
func (d *disaster) forgeFromSkerry(act func()) {
	honest := d.skerry.Books.Clone()
	act()
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Exports))
	d.skerry.Restart(honest)
}

func TestOfTwoForgedPaymentsOfOneSaleOnlyOneIsHonoured(t *testing.T) {
	d := beforeDisaster(t)
	d.holm.AsTrustees(order.Issue{Number: 99, Amount: 500})
	for attempt := range 2 {
		d.forgeFromSkerry(func() { d.paySale(d.ada, byte(attempt)) })
		d.cureEverywhere(d.skerry.ID)
		d.finish()
		d.wantAsked(d.holm, recovery.ForgedPayment, 15)
	}
	for range 2 {
		d.loop(answering(recovery.ForgedPayment, recovery.Honour))
		d.holdsAndOwes("Cai", d.cai, 115, 0)
		d.holdsAndOwes("the treasury", d.holm.Treasury(), 485, 0)
		d.wantAsked(d.holm, recovery.ForgedPayment)
	}
}

func TestAChargeThatWasBookedBeforeATheftWasKnownCanBeMadeGood(t *testing.T) {
	d := beforeDisaster(t)
	d.skerry.AsTrustees(order.Issue{Number: 99, Amount: 500})
	stolen := d.Now
	d.forgeFromSkerry(func() { d.ada.Pay(d.cai, 40) })
	d.announce(d.restore(d.skerry, d.skerry.Books.Clone())[0])
	d.finish()
	d.holdsAndOwes("while it looks forgotten, Ada", d.ada, 60, 0)

	d.Now += 1000
	d.announce(d.CureSince(d.skerry.ID, d.Now))
	d.finish()
	d.wantAsked(d.skerry, recovery.DoubtedCharge) // That theft began later.

	d.announce(d.CureSince(d.skerry.ID, stolen))
	d.finish()
	d.wantAsked(d.skerry, recovery.DoubtedCharge, 40)
	for range 2 {
		d.loop(answering(recovery.DoubtedCharge, recovery.Honour))
		d.holdsAndOwes("Ada", d.ada, 100, 0)
		d.holdsAndOwes("the treasury", d.skerry.Treasury(), 460, 0)
	}

	d.refundLastLine(10)
	d.finish()
	d.holdsAndOwes("after a refund of it, Ada", d.ada, 100, 0)
	d.holdsAndOwes("the treasury", d.skerry.Treasury(), 470, 0)
}

func TestARecoveryDoesNotEndWhileTheRefundOfAForgeryIsOnItsWay(t *testing.T) {
	d := beforeDisaster(t)
	d.forgeFromSkerry(func() { d.ada.Pay(d.cai, 15) })
	d.cureEverywhere(d.skerry.ID)
	d.refundLastLine(15)
	d.bookRound(d.holm, recovery.ApproveAll)
	if d.round(d.holm, recovery.ApproveAll).Final() {
		t.Error("the round is final")
	}
	d.finish()
	d.ends(100, 100, 100)
}
