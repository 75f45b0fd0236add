package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

func TestALoadThatWasSpentTwiceIsCollectedAtHome(t *testing.T) {
	d := beforeDisaster(t)
	d.ada.Order(order.LoadPurse{Region: d.holm.ID, Amount: 40})
	d.Settle()
	backup := d.holm.Books.Clone()
	d.ada.In(d.holm).Pay(d.ben, 40)
	d.Settle()
	d.announce(d.restore(d.holm, backup)[0])
	d.holm.AsTrustees(order.Reconcile{Fence: d.holm.Fence().Number})
	d.Settle()
	d.ada.In(d.holm).Pay(d.cai, 40)
	if d.loop(func(q recovery.Question) recovery.Answer {
		if q.Kind == recovery.UnprovedAdjustment {
			return recovery.Undecided
		}
		return recovery.ApproveAll(q)
	}) {
		t.Error("the recovery ended, and nobody was asked about her debt")
	}
	d.holdsAndOwes("Ada, until the trustees name her debt,", d.ada, 60, 0)
	d.finish()
	if owes := d.holm.View.Debt(d.ada.In(d.holm).Account); owes != 0 {
		t.Errorf("the purse still owes %d", owes)
	}
	d.ends(20, 140, 140)
}
