package level1

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func TestAMemberIsNotChargedForLoadsForgedInHerName(t *testing.T) {
	for _, story := range []struct{ ownBefore, spent, ownAfter charter.Amount }{
		{0, 1000, 60}, {40, 1000, 0}, {40, 300, 60}, {40, 700, 60}, {40, 0, 60},
	} {
		d := beforeDisaster(t)
		if story.ownBefore > 0 {
			d.ada.Order(order.LoadPurse{Region: 2, Amount: story.ownBefore})
			d.Settle()
		}
		key := d.Secret("thief")
		load := certificate.Export{Payer: d.ada.Account, Amount: 500, Purpose: certificate.Purse, Keys: []charter.Key{key.Key()}, KeysAsOf: 50}
		d.forge(d.skerry, d.holm, certificate.Exports, 99, load.AppendLeaf(nil), load.AppendLeaf(nil))
		purse := d.ada.In(d.holm)
		if story.spent > 0 {
			ledgertest.Member{Region: d.holm, Account: purse.Account, Secret: key}.Pay(d.cai, story.spent)
		}

		d.announce(d.Cure(1))
		d.Now += 1000
		if story.ownAfter > 0 {
			d.ada.Order(order.LoadPurse{Region: 2, Amount: story.ownAfter})
		}
		d.Settle()
		purse.Pay(d.ben, 5) // What she spends after the cure is her own.
		d.Settle()
		d.correct(d.holm)

		report := d.ends(100-story.ownBefore-story.ownAfter, 105, 100+story.spent)
		if want := story.ownBefore + story.ownAfter - 5; purse.Balance() != want || report.Loss != -story.spent {
			t.Errorf("in %+v the purse holds %d, want %d, and the loss is %d", story, purse.Balance(), want, report.Loss)
		}
	}
}

func TestAThiefsPaymentOfASaleIsNotRepaidTooIfAnotherPeersCorrectionReturnsIt(t *testing.T) {
	for _, proved := range []bool{true, false} {
		d := onThreeIslands(t)
		hers, his := d.thiefAtAdasPurse()
		snapshot := d.holm.Books.Clone()
		d.paySale(d.ada.In(d.third), 0)
		d.Settle()
		d.holm.Restart(snapshot)
		d.Now += 1000
		d.paySale(his, 1)
		d.tellAll([][]byte{d.NewGeneration(d.holm.ID)})
		d.cureEverywhere(d.skerry.ID)
		files := [][]byte{d.holm.Confirm(d.skerry), d.skerry.Confirm(d.holm), d.holm.Confirm(d.third), d.third.Confirm(d.holm)}
		if !proved {
			bare, _, _ := d.third.View.Confirm(d.Charter, ledger.Page{Peer: d.holm.ID, Outward: true})
			files = append(files, bare.Seal(d.Quorum(d.third.ID, bare), nil))
		}
		plan := d.planFrom(d.holm, files...)
		if proved != (len(plan.Unproved) == 0) {
			t.Fatalf("where the credit is proved is %t, the plan is %+v", proved, plan)
		}
		d.book(d.holm, append(plan.Corrections, plan.Unproved...))
		if proved && hers.Balance() != 60 {
			t.Errorf("after one round the purse holds %d of its 60", hers.Balance())
		}
		if len(plan.Provisional) > 0 {
			d.correctAll(d.holm)
		}
		if hers.Balance() != 60 {
			t.Errorf("where the credit is proved is %t, the purse ends with %d of its 60", proved, hers.Balance())
		}
	}
}

func TestAThiefsPaymentOfASaleThatWentBackToThePurseIsNotRepaidToo(t *testing.T) {
	for _, curedFirst := range []bool{true, false} {
		longOrShort(t, func(d *disaster) {
			hers, his := d.thiefAtAdasPurse()
			snapshot := d.holm.Books.Clone()
			d.paySale(d.ada, 0)
			d.Settle()
			d.holm.Restart(snapshot)
			d.Now += 1000
			d.paySale(his, 1)
			payroll := d.holm.Sign(his.Account, order.PayMany{Shares: []order.Share{{To: d.cai.Account, Amount: 15}}}).Order
			payroll.ID = order.ID{'s', 'a', 'l', 'e', 1, 15: 2} // It pays no sale, and nothing of it goes back.
			signed, _ := payroll.Sign(his.Secret)
			d.holm.Submit(signed)
			d.announce(d.NewGeneration(d.holm.ID))
			if !curedFirst {
				d.correct(d.holm)
			}
			d.announce(d.Cure(1))
			d.Settle()
			plan := d.plan(d.holm)
			d.order(d.holm, order.Reconcile{Exports: append(plan.Corrections, plan.Unproved...)}, ledger.Accepted)
			if len(plan.Provisional) > 0 {
				d.correct(d.holm)
			}
			d.Settle()
			if loss := d.ends(25, 100, 130).Loss; hers.Balance() != 60 || loss != -15 {
				d.Errorf("where the cure came first is %t, the purse holds %d of 60, and the loss is %d", curedFirst, hers.Balance(), loss)
			}
		})
	}
}

func TestACorrectionGivesARepaidPurseNothingMoreOfAThiefsSale(t *testing.T) {
	d := onThreeIslands(t)
	backup := d.holm.Books.Clone()
	d.robbedAtCaisTill()
	d.tellAll(d.restore(d.holm, backup))
	d.reopen(d.holm)
	d.paySale(d.ada, 1)
	d.Settle()
	d.correctAll(d.holm)
	d.Settle()
	if held := d.ada.In(d.third).Balance(); held != 40 || d.ada.Balance() != 45 {
		t.Errorf("the purse holds %d of its 40, and Ada %d of her 45", held, d.ada.Balance())
	}
}

func TestARefundOfAThiefsPaymentThatOvertookItsRefusalIsTakenOnce(t *testing.T) {
	for _, curedFirst := range []bool{false, true} {
		d := onThreeIslands(t)
		hers := d.ada.In(d.third)
		d.thiefAt(hers).Pay(d.cai, 15)
		boat := d.third.Load(d.holm, certificate.Exports)
		snapshot := d.holm.Books.Clone()
		d.holm.AsRegistrars(order.Close{Account: d.cai.Account})
		d.holm.Unload(boat)
		refusal := d.holm.Load(d.third, certificate.Controls)
		d.holm.Restart(snapshot)
		d.holm.Unload(boat)
		d.refundLastLine(5)
		d.third.Unload(d.holm.Load(d.third, certificate.Exports))
		d.third.Unload(refusal)
		if curedFirst {
			d.cureEverywhere(d.skerry.ID)
			d.correctToTheEnd(d.third)
		}
		d.tellAll([][]byte{d.NewGeneration(d.holm.ID)})
		d.Settle()
		d.correctAll(d.holm)
		if !curedFirst {
			d.cureEverywhere(d.skerry.ID)
		}
		d.correctToTheEnd(d.third)
		d.Settle()
		if hers.Balance() != 40 || d.cai.Balance() != 100 {
			t.Errorf("where the cure came first is %t, the purse holds %d of its 40, and Cai %d", curedFirst, hers.Balance(), d.cai.Balance())
		}
		d.passesBothAudits()
	}
}
