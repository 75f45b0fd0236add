package level1

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// sendRound has a thief pay Ada's purse to Ben, who loads that into his own, and then spend it again.
func (d *disaster) sendRound(adas, bens ledgertest.Member, meanwhile func()) {
	d.Now += 1_000_000
	adas.Pay(d.ben, 59)
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
	meanwhile()
	d.Now += 1000
	d.ben.Order(order.LoadPurse{Region: 2, Amount: 59})
	d.holm.Unload(d.skerry.Load(d.holm, certificate.Exports))
	d.Now += 1000
	if got := bens.Pay(d.cai, 59).Refusal; got != ledger.Accepted {
		d.Fatalf("the second theft got %s", got.Code())
	}
	d.announce(d.Cure(1))
	d.Settle()
}

func TestOneStolenSumIsNotRepaidTwiceThoughTheTimeWentBack(t *testing.T) {
	d := beforeDisaster(t)
	adas, bens := d.thiefAtTwoPurses()
	d.sendRound(adas, bens, func() {
		d.Now -= 500_000
		d.holm.SetEra(order.EraAfter(1), 0)
	})
	d.holm.Restart(d.holm.Books)
	if repaid := d.repaidUnasked(); repaid > 59 {
		t.Errorf("a theft of 59 is repaid with %d", repaid)
	}
	d.ends(40, 99, 159)
}

func TestOneStolenSumIsNotRepaidTwiceThoughItsFirstPurseHasAPaymentAtSea(t *testing.T) {
	d := &disaster{T: t, Network: ledgertest.NewAtLevel1(3)}
	d.skerry, d.holm = d.Ledgers[0], d.Ledgers[1]
	third := d.Ledgers[2]
	d.ada, d.ben, d.cai = d.skerry.Member("ada", 100), d.skerry.Member("ben", 100), d.holm.Member("cai", 100)
	dee := third.Member("dee", 0)
	adas, bens := d.thiefAtTwoPurses()
	d.Ledgers = d.Ledgers[:2] // No boat calls at the third region.
	d.sendRound(adas, bens, func() { adas.Pay(dee, 1) })
	repaid := d.repaidUnasked()
	d.order(d.holm, order.Reconcile{Exports: d.plan(d.holm).Corrections}, ledger.Accepted)

	d.Ledgers = append(d.Ledgers, third)
	d.Settle()
	if repaid += d.repaidUnasked(); repaid != 60 {
		t.Errorf("a theft of 60 is repaid with %d", repaid)
	}
}

// No books can tell this from a member who works with the thief, and sends one sum through both purses.
func TestAMemberWhoIsRobbedInTwoRegionsIsRepaidInBoth(t *testing.T) {
	d := &disaster{T: t, Network: ledgertest.NewAtLevel1(3)}
	d.skerry, d.holm = d.Ledgers[0], d.Ledgers[1]
	third := d.Ledgers[2]
	d.ada, d.cai = d.skerry.Member("ada", 60), d.holm.Member("cai", 0)
	dee := third.Member("dee", 0)
	thief := d.Secret("thief")
	rob := func(shop ledgertest.Member) {
		d.ada.Order(order.LoadPurse{Region: shop.Region.ID, Amount: 60})
		shop.Region.Unload(d.skerry.Load(shop.Region, certificate.Exports))
		change := certificate.VisitorChange{Home: d.ada.Account, Keys: []charter.Key{thief.Key()}}
		d.forge(d.skerry, shop.Region, certificate.Controls, 99, change.AppendLeaf(nil))
		his := ledgertest.Member{Region: shop.Region, Account: d.ada.In(shop.Region).Account, Secret: thief}
		if got := his.Pay(shop, 60).Refusal; got != ledger.Accepted {
			t.Fatalf("the theft got %s", got.Code())
		}
	}
	rob(d.cai)
	d.cai.Pay(d.ada, 60) // For her wool.
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
	rob(dee)
	cure := [][]byte{d.Cure(1)}
	for _, region := range d.Ledgers {
		region.Unload(cure)
	}
	d.Settle()

	for _, region := range d.Ledgers[1:] {
		plan := d.planFrom(region, d.skerry.Confirm(region), region.Confirm(d.skerry))
		d.order(region, order.Reconcile{Exports: plan.Corrections}, ledger.Accepted)
		if got := d.ada.In(region).Balance(); got != 60 {
			t.Errorf("her purse in region %d holds %d of its 60", region.ID, got)
		}
	}
}

func (d *disaster) cureEverywhere(region charter.RegionID) {
	cure := [][]byte{d.Cure(region)}
	for _, hearer := range d.Ledgers {
		hearer.Unload(cure)
	}
	d.Settle()
}

func TestWhatAThiefPaidToAnotherPurseOfTheSameMemberIsNotRepaid(t *testing.T) {
	d := &disaster{T: t, Network: ledgertest.NewAtLevel1(3)}
	d.skerry, d.holm = d.Ledgers[0], d.Ledgers[1]
	third := d.Ledgers[2]
	d.ada = d.skerry.Member("ada", 100)
	d.ada.Order(order.LoadPurse{Region: third.ID, Amount: 1})
	_, his := d.thiefAtAdasPurse()
	his.Pay(d.ada.In(third), 60)
	d.Settle()
	d.cureEverywhere(d.skerry.ID)
	d.correct(d.holm)
	if held := d.ada.Balance() + d.ada.In(d.holm).Balance() + d.ada.In(third).Balance(); held != 100 {
		t.Errorf("Ada has %d of her 100", held)
	}
}

func TestAThiefCannotHideATheftBySayingThatHePaidTheMembersOtherPurse(t *testing.T) {
	for _, payee := range []charter.RegionID{1, 3} { // He has the keys of that region too.
		d := &disaster{T: t, Network: ledgertest.NewAtLevel1(3)}
		d.skerry, d.holm = d.Ledgers[0], d.Ledgers[1]
		d.ada = d.skerry.Member("ada", 100)
		there := d.Ledgers[payee-1]
		friend := there.Member("friend", 0)
		hers, his := d.thiefAtAdasPurse()
		his.Pay(friend, 60)
		there.Unload(d.holm.Load(there, certificate.Exports))
		lie := certificate.Outcome{
			Judged: d.holm.Checkpoint(d.holm.Stream(payee, certificate.Exports), 1).Head,
			Runs:   []certificate.Run{{Count: 1, Verdict: certificate.Imported}},
			Purses: []certificate.PurseNumber{{Account: friend.Account, Home: d.ada.Address()}},
		}
		d.forge(there, d.holm, certificate.Controls, 200, lie.AppendLeaf(nil))
		d.cureEverywhere(d.skerry.ID)
		if there != d.skerry {
			d.cureEverywhere(payee)
		}
		d.correctHolmFor(d.skerry)
		if there != d.skerry { // Holm cannot tell that outcome from a true one, so the trustees are asked.
			d.order(d.holm, order.Reconcile{Exports: d.plan(d.holm).Unproved}, ledger.Accepted)
		}
		if hers.Balance() != 60 {
			t.Errorf("with the friend in region %d, the purse holds %d of its 60", payee, hers.Balance())
		}
	}
}

func TestWhatAThiefMayHavePaidToTheMembersOtherPurseIsNotRepaidUnasked(t *testing.T) {
	d := onThreeIslands(t)
	hers, his := d.thiefAtAdasPurse()
	his.Pay(d.ada.In(d.third), 60)
	d.Settle()
	d.cureEverywhere(d.skerry.ID)
	d.cureEverywhere(d.third.ID)
	plan := d.planFor(d.holm)
	d.book(d.holm, plan.Corrections)
	if hers.Balance() != 0 || len(plan.Unproved) != 1 {
		t.Errorf("her other purse has the 60, this one %d, and the trustees are asked about %+v", hers.Balance(), plan.Unproved)
	}
}

func TestWhatAThiefPaidToTheOtherPurseIsNotRepaidThoughACorrectionCreditedIt(t *testing.T) {
	d := onThreeIslands(t)
	hers, his := d.thiefAtAdasPurse()
	third := d.third.Books.Clone()
	his.Pay(d.ada.In(d.third), 60)
	holm := d.holm.Books.Clone()
	d.Settle()
	d.tellAll(d.restore(d.third, third))
	d.correctAll(d.third)
	d.reopen(d.third)
	d.tellAll(d.restore(d.holm, holm))
	d.reopen(d.holm)
	d.cureEverywhere(d.skerry.ID)
	d.correctAll(d.holm)
	if held := d.ada.Balance() + hers.Balance() + d.ada.In(d.third).Balance(); held != 100 {
		t.Errorf("Ada has %d of her 100", held)
	}
}
