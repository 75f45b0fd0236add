package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/recovery"
)

// robbedAtLevel1 goes on from a beginning in which Ada put 60 in a purse, and a thief gave that his own key too.
func robbedAtLevel1(t *testing.T, name ...any) (d *disaster, hers, his ledgertest.Member) {
	d = goOnFrom(t, name...)
	hers = d.ada.In(d.holm)
	return d, hers, ledgertest.Member{Region: d.holm, Account: hers.Account, Secret: d.Secret("thief")}
}

func TestATheftFromAPurseOfLevel1ThatIsFoundAfterTheSwitchCanBeMadeGood(t *testing.T) {
	for _, forged := range []charter.Amount{0, 500} {
		d, hers, his := robbedAtLevel1(t, "a thief has spent 20 of a purse of 60, and forged money: ", forged)
		his.Pay(d.cai, 10)
		his.Pay(d.ada, 2)
		d.Settle()
		his.Pay(d.ben, 7) // The cure strands it.
		d.announce(d.Cure(d.skerry.ID))
		d.loop(answerNothing)
		d.wantAsked(d.holm, recovery.RobbedPurse, forged+30)

		d.holm.Member("rich", 1000).Pay(d.holm.Treasury(), 1000)
		for range 2 {
			d.loop(answering(recovery.RobbedPurse, recovery.Honour))
			d.finish()
			d.holdsAndOwes("the purse", hers, 0, 0)
			if loss := d.ends(95, 100, 135+forged).Loss; loss != 0 {
				t.Errorf("with %d forged, the loss is %d", forged, loss)
			}
		}
		d.wantAsked(d.holm, recovery.RobbedPurse)
	}
}

func TestWhatAMemberSpentOfHerPurseOfLevel1IsNotOffered(t *testing.T) {
	d := goOnFrom(t, "another key spent 20 of her purse, and a second later she spent 5")
	since := d.Now // Before the theft, as the trustees date it, that key can only have been hers.
	d.announce(d.CureSince(d.skerry.ID, since))
	d.finish()
	d.wantAsked(d.holm, recovery.RobbedPurse)
}

func TestForgedMoneyThatAThiefSpentAtLevel1IsNotAskedOfThePursesOwner(t *testing.T) {
	d := goOnFrom(t, "a thief spent 500 that he had forged, and the purse was spared")
	d.announce(d.NewGeneration(d.holm.ID))
	d.finish()
	d.ends(100, 100, 600)
}

func TestAMemberIsNotChargedUnaskedForAThiefsPaymentFromAPurseOfLevel1(t *testing.T) {
	d, hers, _ := robbedAtLevel1(t, "Holm has forgotten that a thief spent her purse of 60")
	if plan := d.plan(d.holm); len(plan.Corrections) > 0 || len(plan.Unproved) != 1 || hers.Balance() != 60 {
		t.Errorf("the purse holds %d, and the plan is %+v", hers.Balance(), plan)
	}
}

func TestAKeyThatAThiefGaveBeforeTheSwitchCannotBeGivenAgain(t *testing.T) {
	d, hers, his := robbedAtLevel1(t, "a thief had a key of her purse of 60 until the cure")
	d.Settle()
	if d.triesToEnter(d.ada); d.spends(his, 1) || !d.spends(hers, 60) {
		t.Errorf("the purse is not Ada's alone, and holds %d", hers.Balance())
	}
}
