package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

func TestATheftFromAPurseOfLevel1ThatIsFoundAfterTheSwitchCanBeMadeGood(t *testing.T) {
	for _, forged := range []charter.Amount{0, 500} {
		d, hers, his := robbedAtLevel1(t)
		if forged > 0 {
			d.forgeNext(&certificate.Export{Payer: d.ben.Account, Payee: hers.Account, Amount: forged})
		}
		hers.Pay(d.cai, 5)
		his.Pay(d.cai, forged+20)
		d.switchMidway()
		his.Pay(d.cai, 10)
		his.Pay(d.ada, 2)
		d.Settle()
		his.Pay(d.ben, 7) // The cure strands it.
		d.announce(d.Cure(d.skerry.ID))
		d.loop(answerNothing)
		d.wantAsked(d.holm, audit.RobbedPurse, forged+30)

		d.holm.Member("rich", 1000).Pay(d.holm.Treasury(), 1000)
		for range 2 {
			d.loop(answering(audit.RobbedPurse, audit.Honour))
			d.finish()
			d.holdsAndOwes("the purse", hers, 0, 0)
			if loss := d.ends(95, 100, 135+forged).Loss; loss != 0 {
				t.Errorf("with %d forged, the loss is %d", forged, loss)
			}
		}
		d.wantAsked(d.holm, audit.RobbedPurse)
	}
}

func TestWhatAMemberSpentOfHerPurseOfLevel1IsNotOffered(t *testing.T) {
	d, hers, his := robbedAtLevel1(t)
	his.Pay(d.cai, 20) // Before the theft, as the trustees date it, that key can only have been hers.
	d.Now += 1000
	since := d.Now
	hers.Pay(d.cai, 5)
	d.switchMidway()
	d.announce(d.CureSince(d.skerry.ID, since))
	d.finish()
	d.wantAsked(d.holm, audit.RobbedPurse)
}

func TestForgedMoneyThatAThiefSpentAtLevel1IsNotAskedOfThePursesOwner(t *testing.T) {
	d, hers, his := robbedAtLevel1(t)
	d.forgeNext(&certificate.Export{Payer: d.ben.Account, Payee: hers.Account, Amount: 500})
	his.Pay(d.cai, 500)
	d.cureEverywhere(d.skerry.ID)
	page, _, err := d.holm.View.Confirm(d.Charter, ledger.Page{Peer: d.skerry.ID})
	if err != nil {
		t.Fatal(err)
	}
	spared := ledger.CorrectionFor(page.Entries[1], order.UndoCredit, d.skerry.ID) // The first is her load.
	spared.Generation, spared.Spent = page.Generation, 500
	d.order(d.holm, order.Reconcile{Exports: []order.ExportCorrection{spared}}, ledger.Accepted)
	d.switchMidway()
	d.announce(d.NewGeneration(d.holm.ID))
	d.finish()
	d.ends(100, 100, 600)
}
