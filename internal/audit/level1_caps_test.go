package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// liftHolmsFence is for stories in which nothing crossed after the backup.
func (d *disaster) liftHolmsFence() {
	d.Helper()
	d.order(d.holm, order.Reconcile{Fence: d.holm.Fence().Number}, ledger.Accepted)
	d.Settle()
}

func TestATrueCapComesBackWhateverRestoresAndRestartsSurroundIt(t *testing.T) {
	nothing := func(*disaster) {}
	restart := func(d *disaster) { d.announce(d.NewGeneration(d.holm.ID)) }
	restore := func(d *disaster) {
		d.announce(d.restore(d.holm, d.holm.Books)[0])
		d.liftHolmsFence()
	}
	lift := func(d *disaster) { d.order(d.holm, order.Reconcile{Fence: d.holm.Fence().Number}, ledger.Accepted) }
	for name, story := range map[string]struct{ beforeTheCap, beforeItComesBack func(*disaster) }{
		"an earlier restore that the backup forgot": {restore, nothing},
		"an earlier restart that the backup forgot": {restart, nothing},
		"a second amendment for the same fence":     {nothing, restart},
		"a restart just after the fence is lifted":  {nothing, func(d *disaster) { lift(d); restart(d) }},
	} {
		t.Run(name, func(t *testing.T) {
			d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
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
	d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
	backup := d.holm.Books.Clone()
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 50})
	d.Settle()
	d.announce(d.restore(d.holm, backup)[0])
	d.skerry.Sail(d.holm)
	d.liftHolmsFence()

	d.announce(d.Cure(d.holm.ID))
	d.ada.Pay(d.cai, 100)
	d.Settle()
	if taken := d.cai.Balance() - 100; taken > 50 {
		t.Errorf("Holm took %d under a cap of 50", taken)
	}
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
			d := beforeDisasterIn(t, ledgertest.NewAtLevel1(3))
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
		d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
		uncapped := d.holm.Books.Clone()
		old := d.caps(1)
		if forgotten {
			d.announce(d.restore(d.holm, uncapped)[0])
			d.liftHolmsFence()
		}
		d.caps(0)
		if got := d.takesCapFrom(d.holm.Books, old); got != 0 {
			t.Errorf("with the old cap forgotten %t, Holm has one of %d, which the trustees had lifted", forgotten, got)
		}
	}
}

func TestACapThatCameBackComesBackAfterASecondRestore(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
	backup := d.holm.Books.Clone()
	d.caps(50)
	for range 2 {
		d.Settle()
		d.announce(d.restore(d.holm, backup)[0])
		d.skerry.Sail(d.holm)
		d.liftHolmsFence()
	}
	if from, _ := d.holm.View.Peer(d.skerry.ID); from.Cap != 50 {
		t.Errorf("Holm has a cap of %d, want 50", from.Cap)
	}
}

func TestAThiefCannotBringBackACapThatARollbackLostAndTheTrusteesReplaced(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
	uncapped := d.holm.Books.Clone()
	old := d.caps(1)
	d.holm.Restart(uncapped)
	d.announce(d.NewGeneration(d.holm.ID))
	d.caps(500)
	if got := d.takesCapFrom(d.holm.Books, old); got != 500 {
		t.Errorf("Holm has a cap of %d, want 500", got)
	}
}

func TestTrusteesWhoWereDismissedBeforeTheBackupSetNoCap(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
	former := d.Trustees[:2]
	d.dismissTrustees()
	forged := d.holm.Sign(charter.Treasury, order.SetCap{Source: d.skerry.ID, Cap: 1}, former...)
	if got := d.takesCapFrom(d.holm.Books, forged.Bytes()); got != 0 {
		t.Errorf("Holm has a cap of %d, which nobody in office signed", got)
	}
}

func TestACapComesBackThoughItsTrusteesHaveLeftSinceTheBackup(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
	backup := d.holm.Books.Clone()
	set := d.caps(1)
	d.dismissTrustees()
	if got := d.takesCapFrom(backup, set); got != 1 {
		t.Errorf("Holm has a cap of %d, want 1", got)
	}
}

func TestTrusteesWhoWereDismissedBeforeAStrayFenceSetNoCap(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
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

func TestARestoredRegionTakesBackOnlyATighterCapThatItHasNotSetAgain(t *testing.T) {
	const notSet = -1
	for _, caps := range []struct{ backedUp, lost, setAgain, want charter.Amount }{
		{0, 50, notSet, 50}, {80, 50, notSet, 50}, {50, 80, notSet, 50}, {50, 0, notSet, 50}, {0, 50, 90, 90}, {0, 50, 0, 0},
	} {
		d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
		d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: caps.backedUp})
		d.Settle()
		backup := d.holm.Books.Clone()
		d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: caps.lost})
		d.Settle()

		d.announce(d.restore(d.holm, backup)[0])
		if caps.setAgain != notSet {
			d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: caps.setAgain})
			d.announce(d.NewGeneration(d.skerry.ID))
		}
		d.skerry.Sail(d.holm)
		d.holm.Restart(d.holm.Books)
		d.liftHolmsFence()
		if from, _ := d.holm.View.Peer(d.skerry.ID); from.Cap != caps.want {
			t.Errorf("with the caps %+v, Holm has one of %d", caps, from.Cap)
		}
		d.ends(100, 100, 100)
	}
}

func TestACapThatIsTakenBackMakesNoNewRoom(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 80})
	d.ada.Pay(d.cai, 70)
	d.Settle()
	backup := d.holm.Books.Clone()
	d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 50})
	d.Settle()

	d.announce(d.restore(d.holm, backup)[0])
	d.liftHolmsFence()
	d.ben.Pay(d.cai, 11)
	d.ben.Pay(d.cai, 10)
	d.Settle()
	if found := d.deep(d.holm); d.cai.Balance() != 170 || len(found) > 0 {
		t.Errorf("Cai has %d, want 170, and the audit finds %v", d.cai.Balance(), found)
	}

	d.cai.Pay(d.ada, 10)
	d.Settle()
	if found := d.deep(d.holm); d.cai.Balance() != 170 || len(found) > 0 {
		t.Errorf("after paying 10 Cai has %d, want 170 again, and the audit finds %v", d.cai.Balance(), found)
	}
}

func TestACapThatComesBackBeforeTheRestartHoldsUnlessItsKeysWereStolen(t *testing.T) {
	for stolen, want := range map[bool]charter.Amount{false: 50, true: 0} {
		d := beforeDisasterIn(t, ledgertest.NewAtLevel1(2))
		backup := d.holm.Books.Clone()
		d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 50})
		d.Settle()
		d.holm.Restart(backup)
		d.holm.PutUpFence()
		d.holm.NumberFence(1)
		d.skerry.Sail(d.holm)
		if stolen {
			d.announce(d.Cure(d.holm.ID))
		} else {
			d.announce(d.NewGeneration(d.holm.ID))
		}
		if from, _ := d.holm.View.Peer(d.skerry.ID); from.Cap != want {
			t.Errorf("with stolen keys %t, Holm has a cap of %d", stolen, from.Cap)
		}
	}
}
