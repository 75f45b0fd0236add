package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/order"
)

func TestAForgottenExportIsNotPaidAgainUnderItsOldID(t *testing.T) {
	if knownbug.StillFails(t, "a-forgotten-export-signed-afresh-is-paid-again", `Cai was paid 40`) {
		return
	}
	d := beforeDisaster(t)
	backup := d.skerry.Books.Clone()
	payment := d.skerry.Sign(d.ada.Account, order.Pay{To: d.cai.Address(), Amount: 20}, d.ada.Secret)
	d.skerry.Submit(payment)
	d.Settle()
	d.recover(d.skerry, backup)
	afresh := payment.Order
	afresh.Generation++
	signed, err := afresh.Sign(d.ada.Secret)
	if err != nil {
		t.Fatal(err)
	}
	d.skerry.Submit(signed)
	d.Settle()
	if paid := d.cai.Balance() - 100; paid != 20 {
		t.Errorf("Cai was paid %d", paid)
	}
}

func TestARecallThatIsObeyedAgainLeavesALaterGift(t *testing.T) {
	if knownbug.StillFails(t, "a-recall-obeyed-again-takes-a-later-gift", `the purse holds 0 of the gift`) {
		return
	}
	tr := setOut(t)
	eve := tr.fara.Member("eve", 20)
	unasked := tr.holm.Books.Clone()
	tr.asks()
	tr.Settle()
	eve.Pay(tr.ada.In(tr.holm), 20)
	tr.Settle()
	tr.announce(tr.restore(tr.holm, unasked)[0])
	tr.reopen(tr.holm)
	tr.correctFor(tr.holm, tr.fara)
	tr.correctFor(tr.holm, tr.skerry)
	tr.Settle()
	if holds := tr.ada.In(tr.holm).Balance(); holds != 20 {
		t.Errorf("the purse holds %d of the gift", holds)
	}
}
