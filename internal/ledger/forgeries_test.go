package ledger_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/certificate/certificatetest"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// decide tells Holm, in Skerry's name, what became of one of its exports.
func (f thief) decide(index uint64, verdict certificate.Verdict) {
	outcome := certificate.Outcome{Judged: f.holm.Checkpoint(f.holm.Stream(1, exports), index+1).Head}
	outcome.Add(index, verdict)
	f.tellHolm(outcome)
}

func (f thief) plan(region *ledgertest.Region) recovery.Plan {
	f.Helper()
	var held recovery.Confirmations
	if err := held.Add(f.Charter, slices.Concat(f.skerry.Confirm(f.holm), f.holm.Confirm(f.skerry))); err != nil {
		f.Fatal(err)
	}
	return recovery.Corrections(f.Charter, region.ID, &held)
}

// book carries out both regions' plans, after which nothing may be left to find.
func (f thief) book() audit.Report {
	f.Helper()
	for _, region := range f.Ledgers[:2] {
		for _, reconcile := range recovery.Orders(f.plan(region).Corrections, "a break-in") {
			f.accepted(region.AsTrustees(reconcile))
			f.refused(region.AsTrustees(reconcile), ledger.AlreadyCorrected)
		}
	}
	f.Settle()
	for _, region := range f.Ledgers[:2] {
		if left := f.plan(region); len(left.Corrections)+len(left.Unproved)+len(left.Forgeries)+len(left.Others) > 0 {
			f.Errorf("region %d has still to correct %+v", region.ID, left)
		}
		if deep, _ := audit.Deep(f.Context(), f.Founding, region.Books); len(deep.Findings) > 0 {
			f.Errorf("the deep audit of region %d finds %v", region.ID, deep.Findings)
		}
	}
	report := audit.Statements(f.Charter, f.holm.Notices())
	if !report.Settled || report.Difference != 0 || len(report.Findings) > 0 {
		f.Errorf("the audit says %+v", report)
	}
	return report
}

func TestAfterTheCureEachForgeryIsListedAndBookedAndTheAuditIsExact(t *testing.T) {
	f := rob(t)
	dee, fence := f.holm.Member("dee", 50), f.holm.Member("fence", 0)
	f.holm.AsTrustees(order.Issue{Number: 99, Amount: 1000}) // The treasury could pay, and must not.
	f.accepted(f.ada.Pay(fence, 1))
	f.Settle()
	ada, ben := f.ada.Balance(), f.ben.Balance()

	// He pays Cai 70 in Ada's name, of which 30 is passed on, and loads a purse of his own.
	f.takes(f.holm, f.mint(70), nil)
	f.accepted(f.cai.Pay(fence, 30))
	load := certificatetest.FoundingLoad(1, certificate.Export{Payer: 77, Amount: 9, Purpose: certificate.Purse, Keys: []charter.Key{f.secret.Key()}})
	f.takes(f.holm, f.forge(exports, load.AppendLeaf(nil)), nil)
	purse := ledgertest.Member{Region: f.skerry, Account: 77}.In(f.holm)
	// He refuses a payment that Ben has had, and signs for one that Ben never gets.
	delivered := dee.Pay(f.ben, 20).Number
	f.takes(f.skerry, f.holm.Slice(f.skerry, exports, delivered, delivered+1), nil)
	f.decide(delivered, certificate.UnknownPayee)
	f.decide(dee.Pay(f.ben, 6).Number, certificate.Imported)
	// This refusal did no harm, since the payment never arrives. Nor does the true one at sea.
	f.decide(dee.Pay(f.ben, 3).Number, certificate.TooLate)
	f.accepted(f.ada.Pay(f.cai, 5))
	f.cure()
	f.Settle()

	type listed struct {
		region charter.RegionID
		remedy order.Remedy
		amount charter.Amount
	}
	var got []listed
	plan := f.plan(f.skerry)
	for _, forgery := range plan.Forgeries {
		got = append(got, listed{forgery.Region, forgery.Correction.Remedy, forgery.Correction.Amount})
	}
	want := []listed{{1, order.CreditPayee, 6}, {2, order.UndoRefund, 20}, {2, order.UndoCredit, 70}, {2, order.UndoCredit, 9}}
	if !slices.Equal(got, want) || len(plan.Corrections) != 1 || len(plan.Unproved) != 0 {
		t.Fatalf("the forgeries are %v, want %v, in the plan %+v", got, want, plan)
	}
	if report := f.book(); report.Loss != -30 {
		t.Errorf("the loss is %d, want the 30 that was passed on, held twice", report.Loss)
	}
	f.has(f.ada, ada)
	f.has(f.ben, ben+26)
	f.has(dee, 24)
	f.has(f.cai, 0)
	f.has(purse, 0)
	f.has(f.holm.Treasury(), 1000)

	// Cai owes what she passed on. When that comes back it is destroyed, and the treasury keeps none.
	f.accepted(fence.Pay(f.cai, 30))
	if report := f.book(); report.Loss != 0 {
		t.Errorf("once Cai has repaid it, the loss is %d", report.Loss)
	}
	f.has(f.cai, 0)
	f.has(f.holm.Treasury(), 1000)

	// A later restart finds nothing more to correct, and trade goes on.
	restart := [][]byte{f.NewGeneration(1)}
	f.skerry.Unload(restart)
	f.holm.Unload(restart)
	f.book()
	f.skerry.MarkReconciled()
	f.tradesAsBefore()
}

func TestARestoreBeforeATheftDoesNotMakeAForgeryLookForgotten(t *testing.T) {
	f := rob(t)
	f.skerry.Unload([][]byte{f.NewGeneration(1)})
	f.Settle()
	f.takes(f.holm, f.mint(70), nil)
	f.cure()
	f.book()
	f.has(f.cai, 0)
}

func TestWhatMayBeForgedOrForgottenIsLeftToTheTrustees(t *testing.T) {
	f := rob(t)
	f.takes(f.holm, f.mint(70), nil)
	f.skerry.Unload([][]byte{f.NewGeneration(1)})
	f.Settle()
	f.cure()
	skerry, holm := f.plan(f.skerry), f.plan(f.holm)
	if len(skerry.Corrections)+len(holm.Corrections) != 0 || len(skerry.Unproved) != 1 {
		t.Errorf("the plans are %+v and %+v", skerry, holm)
	}
}
