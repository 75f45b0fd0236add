package audit_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// crosses has Ada pay Cai each amount, and demands that Holm has then taken so much in all.
func (d *disaster) crosses(want charter.Amount, amounts ...charter.Amount) {
	d.Helper()
	for _, amount := range amounts {
		d.ada.Pay(d.cai, amount)
	}
	d.Settle()
	if taken := d.cai.Balance() - 100; taken != want {
		d.Fatalf("Holm has taken %d, want %d", taken, want)
	}
	if found := d.deep(d.holm); len(found) > 0 {
		d.Fatalf("the deep audit finds %v", found)
	}
}

func TestTheChartersCapHoldsUntilAnAmendmentRenewsIt(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewCapped(2, 30))
	d.crosses(20, 20, 20, 20)
	d.announce(d.SetQuorum(2))
	d.crosses(20)
	d.announce(d.SetInflowCap(30))
	d.crosses(40)
	d.cai.Pay(d.ben, 10)
	d.crosses(50)
}

func TestAPairsOwnCapTakesThePlaceOfTheCharters(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewCapped(2, 10))
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 40})
	d.crosses(35, 35, 15, 15)
	d.announce(d.SetInflowCap(20))
	d.crosses(35)
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID})
	d.crosses(50)
}

func TestARegionThatIsAddedHasTheChartersCap(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewCapped(2, 30))
	d.announce(d.Amend(d.NewRegion(3)))
	if added, _ := d.holm.View.Peer(3); added.Cap != 30 || len(d.deep(d.holm)) > 0 {
		t.Errorf("its cap is %d, and the deep audit finds %v", added.Cap, d.deep(d.holm))
	}
}

func TestAnUpgradedNetworkKeepsItsPairsCapsBesideTheCharters(t *testing.T) {
	d := goOnFrom(t, "Skerry has a cap of 5, and 50 has crossed")
	d.announce(d.SetInflowCap(30))
	d.crosses(70, 20, 20)
	if from, _ := d.skerry.View.Peer(d.holm.ID); from.Cap != 5 || len(d.deep(d.skerry)) > 0 {
		t.Errorf("Skerry has a cap of %d, and the deep audit finds %v", from.Cap, d.deep(d.skerry))
	}
}

func TestALiftStatesEveryCap(t *testing.T) {
	const none = -1
	for _, caps := range []struct{ backedUp, behindTheFence, stated, want, room charter.Amount }{
		{0, none, 0, 30, 30}, {80, none, 0, 30, 0}, {0, none, 50, 50, 0}, {10, none, 50, 50, 0}, {80, 20, 80, 20, 20}, {0, 60, 0, 60, 60}, {0, 60, 40, 40, 40},
	} {
		d := beforeDisasterIn(t, ledgertest.NewCapped(2, 30))
		d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: caps.backedUp})
		d.announce(d.restore(d.holm, d.holm.Books)[0])
		if caps.behindTheFence != none {
			d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: caps.behindTheFence})
		}
		lift := order.Reconcile{Fence: d.holm.Fence().Number, StatesCaps: true, Caps: []order.Cap{{Source: 9, Cap: 1}}}
		d.order(d.holm, lift, ledger.UnknownRegion)
		if lift.Caps = nil; caps.stated != 0 {
			lift.Caps = []order.Cap{{Source: d.skerry.ID, Cap: caps.stated}}
		}
		d.order(d.holm, lift, ledger.Accepted)
		if from, _ := d.holm.View.Peer(d.skerry.ID); from.Cap != caps.want {
			t.Errorf("with the caps %+v, Holm has one of %d", caps, from.Cap)
		}
		d.holm.MarkReconciled()
		d.crosses(caps.room, slices.Repeat([]charter.Amount{10}, 10)...)
	}
}

func TestALiftThatStatesNoCapsIsRejected(t *testing.T) {
	d := beforeDisaster(t)
	d.announce(d.restore(d.holm, d.holm.Books)[0])
	lift := d.holm.Sign(charter.Treasury, order.Reconcile{}).Order
	lift.Body = order.Reconcile{Fence: d.holm.Fence().Number}
	signed, _ := lift.Sign(d.Trustees...)
	if _, _, err := d.holm.Submit(signed); err != ledger.ErrCapsUnstated || !d.holm.Fence().Up {
		t.Errorf("it gave %v", err)
	}
}

func TestACreditBeyondTheChartersCapIsFound(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewCapped(2, 60))
	d.crosses(50, 50)
	tighter := *d.Founding
	tighter.InflowCap = 40
	report, _ := audit.Deep(t.Context(), &tighter, d.holm.Books)
	if !slices.ContainsFunc(report.Findings, func(f audit.Finding) bool { return f.Code == audit.BeyondCap }) {
		t.Errorf("the deep audit finds %v", report.Findings)
	}
}

func TestACapThatLevel1TookBackFromAStatementPassesTheDeepAudit(t *testing.T) {
	d := goOnFrom(t, "Holm has taken a cap back from its own statement")
	if from, _ := d.holm.View.Peer(d.skerry.ID); from.Cap != 50 || len(d.deep(d.holm)) > 0 {
		t.Errorf("Holm has a cap of %d, and the deep audit finds %v", from.Cap, d.deep(d.holm))
	}
}
