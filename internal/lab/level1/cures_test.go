package level1

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func TestAThiefCannotBarAMemberFromAPurseThatSheHasYetToLoad(t *testing.T) {
	d := beforeDisaster(t)
	thief := d.Secret("thief")
	change := certificate.VisitorChange{Home: d.ada.Account, Keys: []charter.Key{d.ada.Secret.Key(), thief.Key()}}
	d.forge(d.skerry, d.holm, certificate.Controls, 99, change.AppendLeaf(nil))
	hers := d.ada.In(d.holm)
	d.holm.Order(hers.Account, order.RevokeKey{Key: hers.Secret.Key()}, thief)
	d.announce(d.Cure(1))
	d.Settle()

	d.ada.Order(order.LoadPurse{Region: 2, Amount: 60})
	d.Settle()
	if hers.Balance() != 60 {
		t.Fatalf("the purse was loaded with 60, and holds %d", hers.Balance())
	}
	if err := tries(hers, d.cai); err != nil {
		t.Errorf("Ada is told %v", err)
	}
	d.ends(40, 100, 160)
}

func TestAPurseIsNotRepaidItsOwnersSpendingAfterTheTimeHasGoneBack(t *testing.T) {
	d := beforeDisaster(t)
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 60})
	d.Settle()
	d.Now += 1_000_000
	d.announce(d.Cure(1))
	d.Settle()
	d.Now -= 500_000
	tablet := d.Secret("tablet")
	d.ada.Order(order.AddKey{Key: tablet.Key()})
	d.Settle()
	d.holm.Order(d.ada.In(d.holm).Account, order.Pay{To: d.cai.Address(), Amount: 60}, tablet)
	if plan := d.plan(d.holm); len(plan.Corrections)+len(plan.Unproved) > 0 {
		t.Errorf("no thief spent anything, and the plan is %+v", plan)
	}
}

func TestAPurseIsRepaidWhatAThiefSpentBeforeTheTimeWentBack(t *testing.T) {
	d := beforeDisaster(t)
	hers, his := d.thiefAtAdasPurse()
	d.Now += 1_000_000
	his.Pay(d.cai, 20)
	d.Now -= 500_000
	d.announce(d.Cure(1))
	d.Settle()
	d.correct(d.holm)
	if hers.Balance() != 60 {
		t.Errorf("the purse holds %d of 60", hers.Balance())
	}
}
