package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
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
	d := beforeDisaster(t)
	d.announce(d.restore(d.holm, d.holm.Books.Clone())[0])
	d.holm.Unload(d.forgeCap(0))
	d.correct(d.holm)
	d.importsAfterTheCure()
}

// takesCapFrom returns the cap that a restored Holm has, once a thief has sent it a statement with that order for a cap of 1.
func (d *disaster) takesCapFrom(backup *ledgertest.Books, capOrder []byte) charter.Amount {
	d.announce(d.restore(d.holm, backup)[0])
	forged := d.holm.Statement(d.Now)
	forged.Number = min(forged.Number+1000, certificate.Floor(d.Charter.Region(d.holm.ID).Generation))
	forged.Pairs[0].Cap = 1
	forged.Pairs[0].CapOrder = capOrder
	d.holm.Unload([][]byte{forged.Seal(d.Quorum(d.holm.ID, forged))})
	from, _ := d.holm.View.Peer(d.skerry.ID)
	return from.Cap
}

// caps has Holm's trustees cap Skerry, and returns their signed order.
func (d *disaster) caps(limit charter.Amount) []byte {
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: limit})
	return d.holm.View.CapOrder(d.skerry.ID)
}

// dismissTrustees puts others in their place, who can sign at once.
func (d *disaster) dismissTrustees() {
	successors := chartertest.New("successors", 1)
	amendment := d.Sign(d.Charter.Next(charter.Amendment{Trustees: &successors.Charter.Trustees}).Draft())
	amended, err := d.Charter.Amend(amendment)
	if err != nil {
		d.Fatal(err)
	}
	d.Charter = amended
	d.Trustees = successors.Trustees
	d.announce(amendment)
}

func TestTrusteesWhoWereDismissedSinceTheBackupSetNoCap(t *testing.T) {
	d := beforeDisaster(t)
	backup := d.holm.Books.Clone()
	former := d.Trustees[:2]
	d.dismissTrustees()
	forged := d.holm.Sign(charter.Treasury, order.SetCap{Source: d.skerry.ID, Cap: 1}, former...)
	d.takesCapFrom(backup, forged.Bytes())
	d.correct(d.holm)
	d.importsAfterTheCure()
}

func TestACapThatAThiefRevivedEndsWithTheCure(t *testing.T) {
	d := beforeDisaster(t)
	backup := d.holm.Books.Clone()
	old := d.caps(1)
	d.caps(0)
	d.takesCapFrom(backup, old)
	d.correct(d.holm)
	d.importsAfterTheCure()
}

func TestTrusteesWhoWereDismissedBehindAnEarlierFenceSetNoCap(t *testing.T) {
	d := beforeDisaster(t)
	former := d.Trustees[:2]
	d.announce(d.restore(d.holm, d.holm.Books)[0])
	d.dismissTrustees()
	forged := d.holm.Sign(charter.Treasury, order.SetCap{Source: d.skerry.ID, Cap: 1}, former...)
	if got := d.takesCapFrom(d.holm.Books, forged.Bytes()); got != 0 {
		t.Errorf("Holm has a cap of %d, which nobody in office signed", got)
	}
}
