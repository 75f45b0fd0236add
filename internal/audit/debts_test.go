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

// payTwice has Ada pay a wrong address before the backup, and the right one, with the
// money that came back, after it. The restored books must refund the first again.
func payTwice(t *testing.T) *disaster {
	d := beforeDisaster(t)
	d.skerry.AsTrustees(order.Issue{Number: 99, Amount: 500})
	d.ada.Order(order.Pay{To: charter.Address{Region: 2, Account: 99}, Amount: 100})
	backup := d.skerry.Books.Clone()
	d.Settle()
	d.ada.Pay(d.cai, 70)
	d.Settle()
	d.recover(d.skerry, backup)
	return d
}

func TestAStrandedRefundFirstRepaysTheTreasuryThatStoodIn(t *testing.T) {
	d := payTwice(t)
	d.ends(30, 100, 170)
	if held := d.skerry.Treasury().Balance(); held != 500 {
		t.Errorf("the treasury holds %d", held)
	}

	d.ada.Order(order.Pay{To: charter.Address{Region: 2, Account: 99}, Amount: 30})
	d.skerry.Unload([][]byte{d.NewGeneration(2)})
	d.Settle()
	d.ends(30, 100, 170)
}

func TestCorrectionsComeToTheSameWhicheverRegionConfirmsFirst(t *testing.T) {
	for _, peers := range [][]int{{1, 2}, {2, 1}} {
		d := &disaster{T: t, Network: ledgertest.New(3)}
		skerry := d.Ledgers[0]
		ada, cai, dee := skerry.Member("ada", 0), d.Ledgers[1].Member("cai", 0), d.Ledgers[2].Member("dee", 100)
		skerry.AsTrustees(order.Issue{Number: 99, Amount: 500})
		backup := skerry.Books.Clone()
		dee.Pay(ada, 100)
		d.Settle()
		ada.Pay(cai, 80)
		d.Settle()

		restart := d.restore(skerry, backup)
		for _, at := range peers {
			peer := d.Ledgers[at]
			peer.Unload(restart)
			plan := d.planFrom(skerry, skerry.Confirm(peer), peer.Confirm(skerry))
			d.order(skerry, order.Reconcile{Exports: plan.Corrections}, ledger.Accepted)
			skerry.Restart(skerry.Books)
		}
		if ada.Balance() != 20 || skerry.Treasury().Balance() != 500 {
			t.Errorf("in the order %v, Ada has %d and the treasury %d", peers, ada.Balance(), skerry.Treasury().Balance())
		}
		if found := d.deep(skerry); len(found) > 0 {
			t.Errorf("in the order %v, the findings are %v", peers, found)
		}
	}
}

func TestARepaymentThatWasNotOwedIsFound(t *testing.T) {
	d := payTwice(t)
	lines := d.skerry.Books.Postings(d.ada.Account)
	taken := lines[len(lines)-1]
	given := *lastOf(d.skerry.Books, ledger.Corrected)
	taken.Amount = -5
	given.Amount = 5
	repost(d.skerry.Books, taken)
	repost(d.skerry.Books, given)
	d.finds(d.skerry, audit.UnorderedEntry)
}

func TestACorrectionThatCreditsAnImportAgainIsFound(t *testing.T) {
	d := beforeDisaster(t)
	d.ada.Pay(d.cai, 30)
	d.Settle()
	d.holm.Unload([][]byte{d.NewGeneration(1)})
	page, _, _ := d.holm.View.Confirm(d.Charter, ledger.Page{Peer: 1})
	again := order.ExportCorrection{
		Remedy: order.CreditPayee, Peer: 1, Generation: 1, Mark: page.Entries[0].Mark, Payee: d.cai.Account, Amount: 30,
	}
	d.order(d.holm, order.Reconcile{Exports: []order.ExportCorrection{again}}, ledger.Accepted)
	d.finds(d.holm, audit.DecidedTwice)
}

// owesSeventy has Ada give Ben all that she has, before Skerry corrects for the 70 that she had paid Cai.
func owesSeventy(t *testing.T) *disaster {
	d := beforeDisaster(t)
	d.skerry.AsTrustees(order.Issue{Number: 99, Amount: 500})
	backup := d.skerry.Books.Clone()
	d.ada.Pay(d.cai, 70)
	d.Settle()
	d.holm.Unload(d.restore(d.skerry, backup))
	d.order(d.skerry, order.Reconcile{Fence: d.skerry.Fence().Number}, ledger.Accepted)
	d.ada.Pay(d.ben, 100)
	d.correct(d.skerry)
	return d
}

func TestADebtIsRepaidOnceOutOfEveryKindOfIncome(t *testing.T) {
	d := owesSeventy(t)
	d.ben.Order(order.PayMany{Shares: []order.Share{{To: d.ada.Account, Amount: 10}, {To: d.ada.Account, Amount: 10}}})
	d.skerry.Restart(d.skerry.Books)
	d.cai.Pay(d.ada, 20)
	d.Settle()
	byHand := []order.Correction{{Account: d.ben.Account, Amount: -20}, {Account: d.ada.Account, Amount: 20}}
	d.order(d.skerry, order.Reconcile{Corrections: byHand}, ledger.Accepted)
	d.ends(0, 160, 150)

	d.ben.Pay(d.ada, 15)
	d.skerry.Restart(d.skerry.Books)
	d.ben.Pay(d.ada, 15)
	d.ends(20, 130, 150)
	if held := d.skerry.Treasury().Balance(); held != 500 {
		t.Errorf("the treasury holds %d", held)
	}
}

func TestATreasurerWritesOffADebtByPayingIt(t *testing.T) {
	d := owesSeventy(t)
	d.skerry.Treasury().Pay(d.ada, 70)
	d.ben.Pay(d.ada, 10)
	d.ends(10, 190, 170)
	if held := d.skerry.Treasury().Balance(); held != 430 {
		t.Errorf("the treasury holds %d", held)
	}
}

// Each story has 70 pass through Skerry, whose treasury is empty, and has it charged before it is credited.
func TestWhatAnEmptyTreasuryCouldNotPayIsNotGivenToItLater(t *testing.T) {
	passThrough := func(tr trip, account ledgertest.Member) {
		tr.cai.Pay(account, 70)
		tr.Settle()
		account.Pay(tr.dee, 70)
	}
	idle := func(trip) {}
	issue := func(tr trip) { tr.skerry.AsTrustees(order.Issue{Number: 99, Amount: 70}) }
	stories := map[string]struct{ lost, later func(tr trip) }{
		"a member":            {func(tr trip) { passThrough(tr, tr.ada) }, idle},
		"a forgotten account": {func(tr trip) { passThrough(tr, tr.skerry.Member("eve", 0)) }, idle},
		"the treasury":        {func(tr trip) { passThrough(tr, tr.skerry.Treasury()) }, idle},
		"an issue that is made again": {func(tr trip) {
			issue(tr)
			tr.skerry.Treasury().Pay(tr.dee, 70)
		}, issue},
		"a local payment that is made again": {func(tr trip) {
			tr.ben.Pay(tr.ada, 70)
			tr.ada.Pay(tr.dee, 70)
		}, func(tr trip) {
			tr.ben.Pay(tr.ada, 30)
			tr.ben.Pay(tr.ada, 40)
		}},
	}
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			tr := setOut(t)
			backup := tr.skerry.Books.Clone()
			story.lost(tr)
			tr.Settle()
			tr.announce(tr.restore(tr.skerry, backup)[0])
			tr.correctFor(tr.skerry, tr.fara)
			if loss := tr.skerry.View.Totals().Loss; loss != -70 {
				t.Fatalf("the loss is %d, and so the treasury was not empty", loss)
			}
			tr.skerry.Restart(tr.skerry.Books)
			tr.correctFor(tr.skerry, tr.holm)
			tr.reopen(tr.skerry)
			story.later(tr)
			tr.Settle()

			report := audit.Statements(tr.Charter, slices.Concat(tr.skerry.Notices(), tr.holm.Notices(), tr.fara.Notices()))
			if held := tr.skerry.Treasury().Balance(); held != 0 || report.Balances != report.Issued || report.Loss != 0 {
				t.Errorf("the treasury holds %d, and the audit says %+v", held, report)
			}
			tr.owesNothing(0, 100)
		})
	}
}
