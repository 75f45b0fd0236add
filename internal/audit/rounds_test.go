package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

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
