package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func TestARevocationIsOfferedThoughThePeerHasLostItsProofOfThePurse(t *testing.T) {
	d := beforeDisaster(t)
	thief := ledgertest.Member{Region: d.skerry, Account: d.ada.Account, Secret: d.Secret("stolen")}
	d.ada.Order(order.AddKey{Key: thief.Secret.Key()})
	backup := d.skerry.Books.Clone()
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 10})
	d.ada.Order(order.RevokeKey{Key: thief.Secret.Key()})
	d.Settle()
	lost := lostVolume{slices: certificate.Interval{End: uint64(len(d.holm.Books.Kept))}}
	d.holm.Unload(d.restore(d.skerry, backup))

	plan := d.planWithout(d.skerry, d.holm, lost)
	if len(plan.Stops) != 0 || len(plan.UnprovedStops) != 1 {
		t.Fatalf("the plan has the stops %v, and asks about %v", plan.Stops, plan.UnprovedStops)
	}
	d.order(d.skerry, order.Reconcile{Stops: plan.UnprovedStops}, ledger.Accepted)
	if d.skerry.Access(d.ada.Account, thief.Secret.Key()).MayRead || !d.skerry.Access(d.ada.Account, d.ada.Secret.Key()).MayRead {
		t.Error("the stop does not revoke just the thief's key")
	}
}
