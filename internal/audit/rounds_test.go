package audit_test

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

func TestAMemberWhoWorksWithAThiefGainsNothing(t *testing.T) {
	d := beforeDisaster(t)
	hers, his := d.thiefAtAdasPurse()
	his.Pay(d.cai, 60)
	d.announce(d.Cure(1))
	d.Settle()
	d.correct(d.holm)
	if held := d.ada.Balance() + hers.Balance() + d.cai.Balance(); held != 200 {
		t.Errorf("Ada and her friend Cai have %d of their 200", held)
	}
}

// underRetiredKeys has a thief put Holm's first export under a list of outages of his own, and bring it first.
func (d *disaster) underRetiredKeys(outages ...certificate.Outage) {
	checkpoint := d.holm.Checkpoint(d.holm.Stream(1, certificate.Exports), 2).Checkpoint
	checkpoint.Outages = certificate.LastOutages(outages)
	forged := d.holm.Cut(certificate.SignedCheckpoint{Checkpoint: checkpoint, Quorum: d.Quorum(2, checkpoint)}, certificate.Interval{End: 1})
	d.announce(d.Rotate(2))
	d.skerry.Unload(d.holm.Notices())
	d.skerry.Take(forged[0])
	d.Settle()
}

func TestRetiredKeysCannotMakeAPayerPassForAStranger(t *testing.T) {
	d := beforeDisaster(t)
	d.startsAfter(1, d.holm.Books)
	dee := d.holm.Member("dee", 10)
	backup := d.holm.Books.Clone()
	dee.Pay(d.ben, 7)
	d.cai.Pay(d.ben, 1)
	d.underRetiredKeys()
	d.recover(d.holm, backup)
	if dee.Balance() != 3 {
		t.Errorf("Dee paid 7 of her 10, and holds %d", dee.Balance())
	}
	d.ends(100, 108, 99)
}

func TestRetiredKeysCannotMakeAStrangerPassForAPayer(t *testing.T) {
	for _, index := range []uint64{0, 1} {
		d := beforeDisaster(t)
		snapshot := d.holm.Books.Clone()
		d.holm.Member("eve", 7).Pay(d.ben, 7)
		d.cai.Pay(d.ben, 1)
		d.underRetiredKeys(certificate.Outage{Index: index, Downtime: 1 << 30})
		d.startsAfter(5, snapshot)
		stranger := d.holm.Member("stranger", 10)
		d.holm.Unload(d.skerry.Notices()[:1]) // The rotation.
		d.rollBack(d.holm, d.holm.Books)
		d.correct(d.holm)
		if stranger.Balance() != 10 {
			t.Errorf("with an outage made up at %d, the stranger holds %d of his 10", index, stranger.Balance())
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
	d := &disaster{T: t, Network: ledgertest.New(3)}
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
