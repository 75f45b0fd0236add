package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/knownbug"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// forgeCap returns a statement of a generation of Holm's, as a thief of its keys would sign it. It caps Skerry at 1.
func (d *disaster) forgeCap(generation uint32) [][]byte {
	forged := d.holm.Statement(d.Now)
	forged.Number = certificate.Floor(generation) + 1000
	forged.Pairs[0].Cap = 1
	return [][]byte{forged.Seal(d.Quorum(d.holm.ID, forged))}
}

func (d *disaster) importsAfterTheCure() {
	d.Helper()
	d.announce(d.Cure(d.holm.ID))
	d.ada.Pay(d.cai, 5)
	d.Settle()
	if taken := d.cai.Balance() - 100; taken != 5 {
		from, _ := d.holm.View.Peer(d.skerry.ID)
		d.Fatalf("after the cure Holm took %d of 5, under a cap of %d", taken, from.Cap)
	}
	d.ends(95, 100, 105)
}

func TestARestartLongAfterARestoreTakesNoCapFromAForgedStatement(t *testing.T) {
	d := beforeDisaster(t)
	d.recover(d.holm, d.holm.Books.Clone())
	d.Settle()
	forged := d.forgeCap(1)

	d.announce(d.NewGeneration(d.holm.ID))
	d.holm.Unload(forged)
	d.importsAfterTheCure()
}

func TestACapThatWasForgedDuringARestoreEndsWithTheCure(t *testing.T) {
	if knownbug.StillFails(t, "a-cap-forged-during-a-restore-outlasts-the-cure", `Holm took 0 of 5, under a cap of 1\n`) {
		return
	}
	d := beforeDisaster(t)
	d.announce(d.restore(d.holm, d.holm.Books.Clone())[0])
	d.holm.Unload(d.forgeCap(0))
	d.correct(d.holm)
	d.importsAfterTheCure()
}

func TestATrueCapComesBackWhateverRestoresAndRestartsSurroundIt(t *testing.T) {
	nothing := func(*disaster) {}
	restart := func(d *disaster) { d.announce(d.NewGeneration(d.holm.ID)) }
	restore := func(d *disaster) { d.recover(d.holm, d.holm.Books.Clone()) }
	lift := func(d *disaster) { d.order(d.holm, order.Reconcile{Fence: d.holm.Fence().Number}, ledger.Accepted) }
	for name, story := range map[string]struct{ beforeTheCap, beforeItComesBack func(*disaster) }{
		"an earlier restore that the backup forgot": {restore, nothing},
		"an earlier restart that the backup forgot": {restart, nothing},
		"a second amendment for the same fence":     {nothing, restart},
		"a restart just after the fence is lifted":  {nothing, func(d *disaster) { lift(d); restart(d) }},
	} {
		t.Run(name, func(t *testing.T) {
			d := beforeDisaster(t)
			backup := d.holm.Books.Clone()
			story.beforeTheCap(d)
			d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 50})
			d.Settle()

			d.announce(d.restore(d.holm, backup)[0])
			story.beforeItComesBack(d)
			d.skerry.Sail(d.holm)
			if from, _ := d.holm.View.Peer(d.skerry.ID); from.Cap != 50 {
				t.Errorf("Holm has a cap of %d, want 50", from.Cap)
			}
		})
	}
}

// The cure makes void the keys of the statement that brought the cap back, as it does a thief's.
func TestATrueCapThatCameBackOutlastsACure(t *testing.T) {
	d := beforeDisaster(t)
	backup := d.holm.Books.Clone()
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 50})
	d.Settle()
	d.announce(d.restore(d.holm, backup)[0])
	d.skerry.Sail(d.holm)
	d.correct(d.holm)

	d.announce(d.Cure(d.holm.ID))
	d.ada.Pay(d.cai, 100)
	d.Settle()
	if taken := d.cai.Balance() - 100; taken > 50 {
		t.Errorf("Holm took %d under a cap of 50", taken)
	}
}
