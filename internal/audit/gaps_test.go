package audit_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// A lostVolume hides some archived slices, and perhaps every shelved block or every posting.
type lostVolume struct {
	ledger.Reader
	slices            certificate.Interval
	shelved, postings bool
}

func (lostVolume) LacksVolume() bool { return true }

func (l lostVolume) Archived(number uint64) []byte {
	if l.slices.Contains(number) {
		panic(l)
	}
	return l.Reader.Archived(number)
}

func (l lostVolume) Shelved(key []byte) []byte {
	block := l.Reader.Shelved(key)
	if l.shelved && block != nil {
		panic(l)
	}
	return block
}

func (l lostVolume) Posting(account charter.AccountID, seq uint64) (ledger.Posting, bool) {
	posting, found := l.Reader.Posting(account, seq)
	if l.postings && found {
		panic(l)
	}
	return posting, found
}

func (d *disaster) planWithout(region, loser *ledgertest.Region, lost lostVolume) recovery.Plan {
	whole := loser.View
	defer func() { loser.View = whole }()
	lost.Reader = whole.Reader
	loser.View = ledger.View{Reader: lost}
	return d.plan(region)
}

func TestForgottenPaymentsAreCorrectedThoughOldHistoryIsLost(t *testing.T) {
	for loser := range 2 {
		d := beforeDisaster(t)
		for range 32 {
			d.ada.Pay(d.cai, 1)
			d.cai.Pay(d.ada, 1)
		}
		d.Settle()
		lost := lostVolume{slices: certificate.Interval{End: uint64(len(d.Ledgers[loser].Books.Kept))}}
		backup := d.skerry.Books.Clone()
		d.ada.Pay(d.cai, 30)
		d.cai.Pay(d.ben, 4)
		d.Settle()
		d.holm.Unload(d.restore(d.skerry, backup))
		lost.shelved = loser == 0

		plan := d.planWithout(d.skerry, d.Ledgers[loser], lost)
		old := []certificate.Interval{{End: 32}}
		if len(plan.Unchecked) != 1 || !slices.Equal(plan.Unchecked[0].Imports, old) || lost.shelved != slices.Equal(plan.Unchecked[0].Exports, old) {
			t.Errorf("it says that it has not checked %+v", plan.Unchecked)
		}
		if len(plan.Corrections) != 2 || len(plan.Unproved)+len(plan.Missing) > 0 {
			t.Fatalf("the plan is %+v", plan)
		}
		d.order(d.skerry, order.Reconcile{Exports: plan.Corrections}, ledger.Accepted)
		d.order(d.skerry, order.Reconcile{Fence: d.skerry.Fence().Number}, ledger.Accepted)
		d.Settle()
		d.ends(70, 104, 126)
	}
}

// wantNoGuess loses each part of either region's history in turn. A plan may then be shorter, if it says so, but never other.
func (d *disaster) wantNoGuess(region *ledgertest.Region) {
	d.Helper()
	all := func(plan recovery.Plan) []order.ExportCorrection {
		corrections := slices.Concat(plan.Corrections, plan.Unproved, plan.Disputed)
		for i := range corrections { // Only a proof gives these.
			corrections[i].OpenedBefore = 0
			corrections[i].Made = 0
			corrections[i].PayeeHome = charter.Address{}
			corrections[i].PayeeAnchor = charter.Anchor{}
		}
		return corrections
	}
	whole := all(d.plan(region))
	for _, loser := range []*ledgertest.Region{d.skerry, d.holm} {
		kept := uint64(len(loser.Books.Kept))
		losses := []lostVolume{{shelved: true}, {postings: true}, {slices: certificate.Interval{End: kept}}}
		for number := range kept {
			losses = append(losses, lostVolume{slices: certificate.Interval{First: number, End: number + 1}})
		}
		for _, lost := range losses {
			plan := d.planWithout(region, loser, lost)
			for _, c := range all(plan) {
				if !slices.Contains(whole, c) {
					d.Errorf("region %d lacks %+v, and it makes up %+v", loser.ID, lost, c)
				}
			}
			if len(plan.Unchecked) == 0 && len(all(plan)) != len(whole) {
				d.Errorf("region %d lacks %+v, and it leaves something out in silence", loser.ID, lost)
			}
		}
	}
}

func TestNoCorrectionRestsOnLostHistory(t *testing.T) {
	t.Run("refunds", func(t *testing.T) {
		d := beforeDisaster(t)
		d.ada.Pay(d.cai, 15)
		d.Settle()
		refund := order.Refund{Posting: d.holm.Books.Posted(d.cai.Account), Amount: 5}
		d.cai.Order(refund)
		d.Settle()
		backup := d.holm.Books.Clone()
		d.cai.Order(refund)
		d.Settle()
		d.skerry.Unload(d.restore(d.holm, backup))
		d.wantNoGuess(d.holm)
		d.wantNoGuess(d.skerry)
	})
	t.Run("a sale that was refunded", func(t *testing.T) {
		d := paidTwice(t, 5)
		d.wantNoGuess(d.holm)
	})
	t.Run("a forged load", func(t *testing.T) {
		d := beforeDisaster(t)
		d.ada.Order(order.LoadPurse{Region: d.holm.ID, Amount: 10})
		d.Settle()
		thief := d.Open(d.skerry.ID, d.skerry.Books.Clone())
		copied := d.ada
		copied.Region = thief
		copied.Order(order.LoadPurse{Region: d.holm.ID, Amount: 40})
		thief.Sail(d.holm)
		d.ada.In(d.holm).Pay(d.cai, 25)
		d.announce(d.Cure(d.skerry.ID))
		d.wantNoGuess(d.holm)
	})
}
