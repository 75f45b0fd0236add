package audit_test

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// A robbery is at level 1. Ada has 60 in a purse on Holm, of which a thief has a key, and 1 in a purse on Fara.
type robbery struct {
	*disaster
	fara      *ledgertest.Region
	hers, his ledgertest.Member
}

// Each story ends before the cure, unless it makes one. Owed is what the previous release must then be told to repay.
var robberies = []struct {
	name     string
	owed     charter.Amount
	doubtful bool
	play     func(r robbery)
}{
	{"he spends, and so does she", 20, false, func(r robbery) {
		r.his.Pay(r.cai, 20)
		r.hers.Pay(r.cai, 5)
	}},
	{"he pays her account at home", 0, false, func(r robbery) { r.his.Pay(r.ada, 60) }},
	{"he pays her other purse", 0, false, func(r robbery) { r.his.Pay(r.ada.In(r.fara), 60) }},
	{"only void keys say that he paid her other purse", 60, true, func(r robbery) {
		r.his.Pay(r.ada.In(r.fara), 60)
		r.Settle()
		r.cureEverywhere(r.fara.ID)
	}},
	{"a correction credits her other purse", 0, false, func(r robbery) {
		fara := r.fara.Books.Clone()
		r.his.Pay(r.ada.In(r.fara), 60)
		holm := r.holm.Books.Clone()
		r.Settle()
		r.announce(r.restore(r.fara, fara)[0])
		r.creditAgain(r.holm, r.fara, r.ada.Address())
		r.reopen(r.fara)
		r.announce(r.restore(r.holm, holm)[0])
		r.reopen(r.holm)
	}},
	{"the money goes round and round", 180, true, func(r robbery) {
		for range 3 {
			r.his.Pay(r.cai, 60)
			r.cai.Pay(r.hers, 60)
		}
	}},
	{"a trader here refunds some", 5, true, func(r robbery) { r.isRefundedBy(r.cai) }},
	{"a trader abroad refunds some", 5, true, func(r robbery) { r.isRefundedBy(r.ben) }},
	{"he forges a refund to another account", 15, false, func(r robbery) {
		r.his.Pay(r.ben, 15)
		r.skerry.Unload(r.holm.Load(r.skerry, certificate.Exports))
		honest := r.skerry.Books.Clone()
		copied, _ := r.skerry.View.Export(r.holm.ID, r.refundLast(r.ben, 15).Number)
		r.skerry.Restart(honest)
		copied.Record.Payee = r.cai.Account
		r.forgeNext(&copied.Record)
	}},
	{"a refund and a forged refusal both bring it back", -10, true, func(r robbery) {
		r.his.Pay(r.ben, 15)
		r.skerry.Unload(r.holm.Load(r.skerry, certificate.Exports))
		r.refundLast(r.ben, 10)
		r.holm.Unload(r.skerry.Load(r.holm, certificate.Exports))
		r.forgeNext(certificate.Outcome{
			Judged: r.holm.Checkpoint(r.holm.Stream(r.skerry.ID, certificate.Exports), 1).Head,
			Runs:   []certificate.Run{{Count: 1, Verdict: certificate.Overflow}},
		})
	}},
	{"a correction gives his payment of a sale back", 0, false, func(r robbery) {
		snapshot := r.holm.Books.Clone()
		r.paySale(r.ada, 0)
		r.Settle()
		r.holm.Restart(snapshot)
		r.paySale(r.his, 1)
		r.announce(r.NewGeneration(r.holm.ID))
		r.creditAgain(r.skerry, r.holm, charter.Address{})
	}},
	{"the time goes back before the cure", 20, true, func(r robbery) {
		r.Now += 1_000_000
		r.his.Pay(r.cai, 20)
		r.Now -= 500_000
		r.holm.SetEra(order.EraAfter(1), 0)
	}},
	{"she spends after the cure with a new device", 0, false, func(r robbery) {
		r.Now += 1_000_000
		r.cureEverywhere(r.skerry.ID)
		r.Now -= 500_000
		r.hers.Secret = r.Secret("tablet")
		r.ada.Order(order.AddKey{Key: r.hers.Secret.Key()})
		r.Settle()
		r.hers.Pay(r.cai, 60)
	}},
}

func (r robbery) refundLast(trader ledgertest.Member, amount charter.Amount) ledger.Receipt {
	return trader.Order(order.Refund{Posting: trader.Region.Books.Posted(trader.Account), Amount: amount})
}

func (r robbery) isRefundedBy(trader ledgertest.Member) {
	r.his.Pay(trader, 15)
	r.Settle()
	r.cureEverywhere(r.skerry.ID)
	r.refundLast(trader, 10)
}

// creditAgain corrects the last export between two regions, which its destination has forgotten.
func (r robbery) creditAgain(source, destination *ledgertest.Region, payeeHome charter.Address) {
	page, _, _ := source.View.Confirm(r.Charter, ledger.Page{Peer: destination.ID, Outward: true})
	c := ledger.CorrectionFor(page.Entries[len(page.Entries)-1], order.CreditPayee, source.ID)
	c.Generation, c.PayeeHome = page.Generation, payeeHome
	r.order(destination, order.Reconcile{Exports: []order.ExportCorrection{c}}, ledger.Accepted)
}

// listed sums what a page of Holm's, and the stretches that it calls for, say of Ada's purse.
func (r robbery) listed(page ledger.Page) (owed charter.Amount, doubtful bool) {
	confirmation, _, err := r.holm.View.Confirm(r.Charter, page)
	if err != nil {
		r.Fatal(err)
	}
	for _, theft := range confirmation.Thefts {
		owed, doubtful = owed+theft.Spent-theft.Booked, theft.Doubtful
	}
	for _, stretch := range ledger.StretchesAfter(confirmation) {
		more, _ := r.listed(stretch)
		owed += more
	}
	return owed, doubtful
}

func TestAConfirmationOfLevel1ListsJustWhatAThiefTookOfAPurse(t *testing.T) {
	usual := ledger.MaxPurseLines
	defer func() { ledger.MaxPurseLines = usual }()
	for _, ledger.MaxPurseLines = range []uint64{usual, 2} {
		for _, story := range robberies {
			t.Run(fmt.Sprint(story.name, ", in stretches of ", ledger.MaxPurseLines), func(t *testing.T) {
				r := robbery{disaster: beforeDisasterIn(t, ledgertest.NewAtLevel1(3))}
				r.fara = r.Ledgers[2]
				r.ada.Order(order.LoadPurse{Region: r.fara.ID, Amount: 1})
				r.hers = r.loadAdasPurse(60)
				r.his = r.triesToEnter(r.ada)
				story.play(r)
				r.Settle()
				if r.Charter.Region(r.skerry.ID).Epoch == 0 {
					r.cureEverywhere(r.skerry.ID)
				}
				owed, doubtful := r.listed(ledger.Page{Peer: r.skerry.ID})
				if owed != story.owed || ledger.MaxPurseLines == usual && doubtful != story.doubtful {
					t.Errorf("%d is listed, and doubtful is %t", owed, doubtful)
				}
				r.amend(owed)
			})
		}
	}
}

// amend books what is owed, and demands that the purse gets just that, and is then listed no more.
func (r robbery) amend(owed charter.Amount) {
	if owed == 0 {
		return
	}
	home, _ := r.holm.View.Peer(r.skerry.ID)
	c := order.ExportCorrection{Remedy: order.RepayPurse, Peer: home.Region, Generation: home.Generation, Payee: r.hers.Account, Amount: owed}
	if owed < 0 {
		c.Remedy, c.Amount = order.ChargePurse, -owed
	}
	before := r.hers.Balance()
	r.order(r.holm, order.Reconcile{Exports: []order.ExportCorrection{c}}, ledger.Accepted)
	if left, _ := r.listed(ledger.Page{Peer: home.Region}); left != 0 || r.hers.Balance() != before+owed || len(r.deep(r.holm)) > 0 {
		r.Errorf("the purse has gained %d, %d is still listed, and the deep audit finds %v", r.hers.Balance()-before, left, r.deep(r.holm))
	}
}

func TestAMemberIsNotChargedUnaskedForAThiefsPaymentFromAPurseOfLevel1(t *testing.T) {
	d, hers, his := robbedAtLevel1(t)
	backup := d.holm.Books.Clone()
	his.Pay(d.ben, 60)
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
	d.announce(d.Cure(1))
	d.switchMidway()
	d.announce(d.restore(d.holm, backup)[0])
	if plan := d.plan(d.holm); len(plan.Corrections) > 0 || len(plan.Unproved) != 1 || hers.Balance() != 60 {
		t.Errorf("the purse holds %d, and the plan is %+v", hers.Balance(), plan)
	}
}
