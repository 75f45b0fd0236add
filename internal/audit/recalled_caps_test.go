package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/knownbug"
	"kestrelsound.coop/islandline/internal/ledger"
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

// caps has Holm's trustees cap Skerry, and returns their order as a statement shows it.
func (d *disaster) caps(limit charter.Amount) []byte {
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: limit})
	return d.holm.Statement(d.Now).Pairs[0].CapOrder
}

func TestACapComesBackOnlyByTheTrusteesOwnOrderForIt(t *testing.T) {
	for name, c := range map[string]struct {
		want   charter.Amount
		change func(d *disaster, o order.Order, signers []order.Signer) (*order.Signed, error)
	}{
		"as it was": {1, func(_ *disaster, o order.Order, signers []order.Signer) (*order.Signed, error) {
			return o.With(signers...)
		}},
		"short of a quorum": {0, func(_ *disaster, o order.Order, signers []order.Signer) (*order.Signed, error) {
			return o.With(signers[0])
		}},
		"with another's signatures": {0, func(_ *disaster, o order.Order, signers []order.Signer) (*order.Signed, error) {
			o.ID[15]++
			return o.With(signers...)
		}},
		"for another amount": {0, func(d *disaster, _ order.Order, _ []order.Signer) (*order.Signed, error) {
			return order.Parse(d.caps(2))
		}},
		"for another source": {0, func(d *disaster, _ order.Order, _ []order.Signer) (*order.Signed, error) {
			d.holm.AsTrustees(order.SetCap{Source: 3, Cap: 1})
			return order.Parse(d.holm.View.CapOrder(3))
		}},
		"for another region": {0, func(d *disaster, _ order.Order, _ []order.Signer) (*order.Signed, error) {
			d.Ledgers[2].AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 1})
			return order.Parse(d.Ledgers[2].View.CapOrder(d.skerry.ID))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			d := beforeDisasterIn(t, ledgertest.New(3))
			backup := d.holm.Books.Clone()
			signed, err := order.Parse(d.caps(1))
			if err == nil {
				signed, err = c.change(d, signed.Order, signed.Signers)
			}
			if err != nil {
				t.Fatal(err)
			}
			if got := d.takesCapFrom(backup, signed.Bytes()); got != c.want {
				t.Errorf("Holm has a cap of %d, want %d", got, c.want)
			}
		})
	}
}

func TestAThiefCannotBringBackACapThatTheBackupHasLeftBehind(t *testing.T) {
	for _, forgotten := range []bool{false, true} {
		d := beforeDisaster(t)
		uncapped := d.holm.Books.Clone()
		old := d.caps(1)
		if forgotten {
			d.recover(d.holm, uncapped)
		}
		d.caps(0)
		if got := d.takesCapFrom(d.holm.Books, old); got != 0 {
			t.Errorf("with the old cap forgotten %t, Holm has one of %d, which the trustees had lifted", forgotten, got)
		}
	}
}

func TestACapThatCameBackComesBackAfterASecondRestore(t *testing.T) {
	d := beforeDisaster(t)
	backup := d.holm.Books.Clone()
	d.caps(50)
	for range 2 {
		d.Settle()
		d.announce(d.restore(d.holm, backup)[0])
		d.skerry.Sail(d.holm)
		d.correct(d.holm)
	}
	if from, _ := d.holm.View.Peer(d.skerry.ID); from.Cap != 50 {
		t.Errorf("Holm has a cap of %d, want 50", from.Cap)
	}
}

func TestAThiefCannotBringBackACapThatARollbackLostAndTheTrusteesReplaced(t *testing.T) {
	d := beforeDisaster(t)
	uncapped := d.holm.Books.Clone()
	old := d.caps(1)
	d.holm.Restart(uncapped)
	d.announce(d.NewGeneration(d.holm.ID))
	d.caps(500)
	if got := d.takesCapFrom(d.holm.Books, old); got != 500 {
		t.Errorf("Holm has a cap of %d, want 500", got)
	}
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

func TestTrusteesWhoWereDismissedBeforeTheBackupSetNoCap(t *testing.T) {
	d := beforeDisaster(t)
	former := d.Trustees[:2]
	d.dismissTrustees()
	forged := d.holm.Sign(charter.Treasury, order.SetCap{Source: d.skerry.ID, Cap: 1}, former...)
	if got := d.takesCapFrom(d.holm.Books, forged.Bytes()); got != 0 {
		t.Errorf("Holm has a cap of %d, which nobody in office signed", got)
	}
}

func TestACapComesBackThoughItsTrusteesHaveLeftSinceTheBackup(t *testing.T) {
	d := beforeDisaster(t)
	backup := d.holm.Books.Clone()
	set := d.caps(1)
	d.dismissTrustees()
	if got := d.takesCapFrom(backup, set); got != 1 {
		t.Errorf("Holm has a cap of %d, want 1", got)
	}
}

func TestTrusteesWhoWereDismissedSinceTheBackupSetNoCap(t *testing.T) {
	if knownbug.StillFails(t, "a-thief-can-revive-a-cap-during-a-restore", `Holm took 0 of 5, under a cap of 1\n`) {
		return
	}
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
	if knownbug.StillFails(t, "a-thief-can-revive-a-cap-during-a-restore", `Holm took 0 of 5, under a cap of 1\n`) {
		return
	}
	d := beforeDisaster(t)
	backup := d.holm.Books.Clone()
	old := d.caps(1)
	d.caps(0)
	d.takesCapFrom(backup, old)
	d.correct(d.holm)
	d.importsAfterTheCure()
}

func TestTrusteesWhoWereDismissedBeforeAStrayFenceSetNoCap(t *testing.T) {
	d := beforeDisaster(t)
	former := d.Trustees[:2]
	d.dismissTrustees()
	forged := d.holm.Sign(charter.Treasury, order.SetCap{Source: d.skerry.ID, Cap: 1}, former...)
	live := d.holm.Books.Clone()
	stray := d.restore(d.holm, live)[0]
	d.holm.Restart(live)
	d.announce(stray)
	if !d.holm.Fence().Up {
		t.Fatal("an amendment for other books has not fenced these")
	}
	if got := d.takesCapFrom(d.holm.Books, forged.Bytes()); got != 0 {
		t.Errorf("Holm has a cap of %d, which nobody in office signed", got)
	}
}

func TestTrusteesWhoWereDismissedBehindAnEarlierFenceSetNoCap(t *testing.T) {
	if knownbug.StillFails(t, "a-thief-can-revive-a-cap-during-a-restore", `Holm has a cap of 1, which`) {
		return
	}
	d := beforeDisaster(t)
	former := d.Trustees[:2]
	d.announce(d.restore(d.holm, d.holm.Books)[0])
	d.dismissTrustees()
	forged := d.holm.Sign(charter.Treasury, order.SetCap{Source: d.skerry.ID, Cap: 1}, former...)
	if got := d.takesCapFrom(d.holm.Books, forged.Bytes()); got != 0 {
		t.Errorf("Holm has a cap of %d, which nobody in office signed", got)
	}
}
