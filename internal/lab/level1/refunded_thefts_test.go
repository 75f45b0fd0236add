package level1

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// correctToTheEnd books even what is unproved, for as long as the plan says that it is not final.
func (d threeIslands) correctToTheEnd(region *ledgertest.Region) {
	for range 3 {
		plan := d.planFor(region)
		d.book(region, append(plan.Corrections, plan.Unproved...))
		if len(plan.Provisional)+len(plan.Unread) == 0 {
			return
		}
	}
	d.Error("the corrections come to no end")
}

func TestWhatATraderRefundsOfAThiefsPaymentIsNotRepaidToo(t *testing.T) {
	usual := ledger.MaxPurseLines
	defer func() { ledger.MaxPurseLines = usual }()
	for _, ledger.MaxPurseLines = range []uint64{usual, 2} {
		for island := range 3 {
			for _, repaidFirst := range []bool{true, false} {
				t.Run(fmt.Sprint(ledger.MaxPurseLines, island, repaidFirst), func(t *testing.T) { refundATheft(t, island, repaidFirst) })
			}
		}
	}
}

// refundATheft has a trader give back 10 of the thief's 15, and all 4 that Ada paid him herself.
func refundATheft(t *testing.T, island int, repaidFirst bool) {
	d := onThreeIslands(t)
	hers := d.ada.In(d.third)
	trader := d.Ledgers[island].Member("trader", 0)
	pays := func(payer ledgertest.Member, amount charter.Amount) (line uint64) {
		payer.Pay(trader, amount)
		d.Settle()
		return trader.Region.Books.Posted(trader.Account)
	}
	own := pays(hers, 4)
	stolen := pays(d.thiefAt(hers), 15)
	d.cureEverywhere(d.skerry.ID)
	if repaidFirst {
		d.correctToTheEnd(d.third)
	}
	for _, refund := range []order.Refund{{Posting: own, Amount: 4}, {Posting: stolen, Amount: 7}, {Posting: stolen, Amount: 3}} {
		trader.Order(refund)
	}
	d.Settle()
	for range 2 {
		d.correctToTheEnd(d.third)
		if hers.Balance() != 40 || trader.Balance() != 5 {
			t.Errorf("the purse holds %d of its 40, and the trader %d of his 5", hers.Balance(), trader.Balance())
		}
	}
	if found := d.deep(d.third); len(found) > 0 {
		t.Errorf("the deep audit finds %+v", found)
	}
}

func TestAThiefCannotHideATheftByForgingItsRefund(t *testing.T) {
	for _, spendsIt := range []bool{false, true} {
		d := onThreeIslands(t)
		hers := d.ada.In(d.third)
		his := d.thiefAt(hers)
		friend := d.skerry.Member("friend", 0)
		his.Pay(friend, 15)
		d.skerry.Unload(d.third.Load(d.skerry, certificate.Exports))
		honest := d.skerry.Books.Clone()
		made := friend.Order(order.Refund{Posting: d.skerry.Books.Posted(friend.Account), Amount: 15})
		copied, _ := d.skerry.View.Export(d.third.ID, made.Number)
		d.skerry.Restart(honest)
		d.forge(d.skerry, d.third, certificate.Exports, 99, copied.Record.AppendLeaf(nil))
		if hers.Balance() != 40 {
			t.Fatalf("the forged refund was not credited: %+v", made)
		}
		if spendsIt {
			his.Pay(d.third.Member("fence", 0), 15)
		}
		d.cureEverywhere(d.skerry.ID)
		d.correctToTheEnd(d.third)
		if hers.Balance() != 40 {
			t.Errorf("where he spent the refund is %t, the purse holds %d of its 40", spendsIt, hers.Balance())
		}
	}
}

func TestAThiefCannotHideATheftByForgingItsRefundToAnotherAccount(t *testing.T) {
	for _, passesItOn := range []bool{false, true} {
		d := onThreeIslands(t)
		hers := d.ada.In(d.third)
		friend, accomplice := d.skerry.Member("friend", 0), d.third.Member("accomplice", 0)
		d.thiefAt(hers).Pay(friend, 15)
		d.skerry.Unload(d.third.Load(d.skerry, certificate.Exports))
		honest := d.skerry.Books.Clone()
		made := friend.Order(order.Refund{Posting: d.skerry.Books.Posted(friend.Account), Amount: 15})
		copied, _ := d.skerry.View.Export(d.third.ID, made.Number)
		d.skerry.Restart(honest)
		copied.Record.Payee = accomplice.Account
		d.forge(d.skerry, d.third, certificate.Exports, 99, copied.Record.AppendLeaf(nil))
		if accomplice.Balance() != 15 {
			t.Fatalf("the forged refund was not credited: %+v", made)
		}
		if passesItOn {
			accomplice.Pay(d.third.Member("fence", 0), 15)
		}
		d.cureEverywhere(d.skerry.ID)
		d.correctToTheEnd(d.third)
		if hers.Balance() != 40 {
			t.Errorf("where the refund was passed on is %t, the purse holds %d of its 40", passesItOn, hers.Balance())
		}
	}
}

func TestARefundOfAPaymentWhoseRefusalWasForgedIsNotKeptToo(t *testing.T) {
	usual := ledger.MaxPurseLines
	defer func() { ledger.MaxPurseLines = usual }()
	for _, ledger.MaxPurseLines = range []uint64{usual, 2} {
		for _, payer := range []string{"the thief", "Ada"} {
			for _, refund := range []string{"before the refusal", "before the corrections", "after the corrections", "forged"} {
				t.Run(fmt.Sprint(ledger.MaxPurseLines, ", ", payer, ", ", refund), func(t *testing.T) { refundWhatCameBack(t, payer, refund) })
			}
		}
	}
}

// refundWhatCameBack has the purse pay a trader 15, which a forged refusal returns. The trader gives back 10.
func refundWhatCameBack(t *testing.T, payer, refund string) {
	d := onThreeIslands(t)
	hers := d.ada.In(d.third)
	his := d.thiefAt(hers)
	trader := d.skerry.Member("trader", 0)
	var paid, refunded charter.Amount // of and to Ada's own money
	if payer == "Ada" {
		hers.Pay(trader, 15)
		paid, refunded = 15, 10
	} else {
		his.Pay(trader, 15)
	}
	d.skerry.Unload(d.third.Load(d.skerry, certificate.Exports))
	giveBack := order.Refund{Posting: d.skerry.Books.Posted(trader.Account), Amount: 10}
	switch refund {
	case "before the refusal":
		trader.Order(giveBack)
		d.third.Unload(d.skerry.Load(d.third, certificate.Exports))
	case "forged":
		honest := d.skerry.Books.Clone()
		copied, _ := d.skerry.View.Export(d.third.ID, trader.Order(giveBack).Number)
		d.skerry.Restart(honest)
		d.forge(d.skerry, d.third, certificate.Exports, 99, copied.Record.AppendLeaf(nil))
	}
	before := hers.Balance()
	refusal := certificate.Outcome{
		Judged: d.third.Checkpoint(d.third.Stream(d.skerry.ID, certificate.Exports), 1).Head,
		Runs:   []certificate.Run{{Count: 1, Verdict: certificate.Overflow}},
	}
	d.forge(d.skerry, d.third, certificate.Controls, 200, refusal.AppendLeaf(nil))
	if hers.Balance() != before+15 {
		t.Fatal("the forged refusal was not believed")
	}
	d.cureEverywhere(d.skerry.ID)
	switch refund {
	case "before the corrections":
		trader.Order(giveBack)
	case "after the corrections":
		d.correctToTheEnd(d.third)
		trader.Order(giveBack)
	}
	d.Settle()
	kept := charter.Amount(5)
	if refund == "forged" || refund == "before the corrections" { // That one is refused, since its payment has come back.
		kept, refunded = 15, 0
	}
	for range 2 {
		d.correctToTheEnd(d.third)
		if want := 40 - paid + refunded; hers.Balance() != want || trader.Balance() != kept {
			t.Errorf("the purse holds %d of its %d, and the trader %d of his %d", hers.Balance(), want, trader.Balance(), kept)
		}
	}
	if found := d.deep(d.third); len(found) > 0 {
		t.Errorf("the deep audit finds %+v", found)
	}
}

func TestAThiefsPaymentOfASaleIsNotRepaidIfARefundAndACorrectionGaveItBack(t *testing.T) {
	for _, story := range []struct {
		name                  string
		toHome, before, after charter.Amount // refunded of home's payment, and of his before and after the correction
		paidAgain             bool
		purse, trader         charter.Amount
	}{
		{"more of his than of home's", 5, 8, 0, false, 63, 107},
		{"more of his afterwards", 5, 5, 3, false, 63, 107},
		{"all of his, and she pays again", 0, 0, 15, true, 60, 115},
	} {
		t.Run(story.name, func(t *testing.T) {
			longOrShort(t, func(d *disaster) {
				refund := func(line uint64, amount charter.Amount) {
					if amount == 0 {
						return
					}
					if refusal := d.cai.Order(order.Refund{Posting: line, Amount: amount}).Refusal; refusal != ledger.Accepted {
						d.Fatalf("the refund got %s", refusal.Code())
					}
				}
				d.ada.Order(order.LoadPurse{Region: d.holm.ID, Amount: 60})
				d.Settle()
				hers := d.ada.In(d.holm)
				snapshot := d.holm.Books.Clone()
				d.paySale(d.ada, 0)
				d.Settle()
				refund(d.holm.Books.Posted(d.cai.Account), story.toHome)
				d.Settle()
				d.holm.Restart(snapshot)
				d.Now += 1000
				d.paySale(threeIslands{disaster: d}.thiefAt(hers), 1)
				stolen := d.holm.Books.Posted(d.cai.Account)
				refund(stolen, story.before)
				d.announce(d.NewGeneration(d.holm.ID))
				d.correct(d.holm)
				refund(stolen, story.after)
				d.announce(d.Cure(d.skerry.ID))
				d.Settle()
				if story.paidAgain {
					d.paySale(hers, 2)
				}
				d.correct(d.holm)
				if loss := d.ends(25+story.toHome, 100, story.trader).Loss; hers.Balance() != story.purse || loss != 0 {
					d.Errorf("the purse holds %d of its %d, and the loss is %d", hers.Balance(), story.purse, loss)
				}
			})
		})
	}
}
