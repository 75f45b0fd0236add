package audit_test

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/lab/knownbug"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// tries has a member pay all that it has, and returns the rejection, if any.
func tries(payer, payee ledgertest.Member) error {
	pay := order.Pay{To: payee.Address(), Amount: payer.Balance()}
	_, _, err := payer.Region.Submit(payer.Region.Sign(payer.Account, pay, payer.Secret))
	return err
}

// secondKey gives Ada another device, and a purse on Holm. It returns that device, at the purse.
func (d *disaster) secondKey() ledgertest.Member {
	stolen := d.Secret("stolen")
	d.ada.Order(order.AddKey{Key: stolen.Key()})
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
	d.Settle()
	return ledgertest.Member{Region: d.holm, Account: d.ada.In(d.holm).Account, Secret: stolen}
}

func TestAKeyRevokedAtHomeCannotSpendAPurseInARegionThatForgotIt(t *testing.T) {
	for _, fenced := range []bool{true, false} {
		d := beforeDisaster(t)
		thief := d.secondKey()
		backup := d.holm.Books.Clone()
		d.ada.Order(order.RevokeKey{Key: thief.Secret.Key()})
		d.ada.Order(order.LoadPurse{Region: 2, Amount: 99})
		d.Settle()
		if fenced {
			d.skerry.Unload(d.restore(d.holm, backup))
		} else {
			d.rollBack(d.holm, backup)
		}
		d.order(d.holm, order.Reconcile{Exports: d.plan(d.holm).Corrections, Fence: d.holm.Fence().Number}, ledger.Accepted)

		// The end of home's restatement comes first, and then the rest.
		end := d.skerry.Size(d.skerry.Stream(2, certificate.Controls))
		for _, cargo := range [][][]byte{nil, {d.skerry.Slice(d.holm, certificate.Controls, end-1, end)}, d.skerry.Load(d.holm, certificate.Controls)} {
			d.holm.Unload(cargo)
			d.holm.Restart(d.holm.Books)
			if err := tries(thief, d.cai); !errors.Is(err, ledger.ErrNotEntitled) {
				t.Fatalf("with a fence %t, the revoked key is told %v, and has left %d of 100 in the purse", fenced, err, thief.Balance())
			}
		}
		d.ada.In(d.holm).Pay(d.cai, 100)
		d.Settle()
		d.ends(0, 100, 200)
	}
}

func TestARevocationMadeAtAPurseCanBeMadeAgainBeforeItThaws(t *testing.T) {
	d := beforeDisaster(t)
	thief := d.secondKey()
	d.skerry.Unload(d.restore(d.holm, d.holm.Books))
	d.ada.In(d.holm).Order(order.RevokeKey{Key: thief.Secret.Key()})
	d.correct(d.holm)
	if err := tries(thief, d.cai); !errors.Is(err, ledger.ErrNotEntitled) {
		t.Errorf("the revoked key is told %v", err)
	}
}

func TestAKeyRevokedSinceTheBackupStaysRevoked(t *testing.T) {
	if knownbug.StillFails(t, "restore-revives-a-key-at-home", `the revoked key has left Ada 0 of 100`) {
		return
	}
	d := beforeDisaster(t)
	thief := ledgertest.Member{Region: d.skerry, Account: d.ada.Account, Secret: d.Secret("stolen")}
	d.ada.Order(order.AddKey{Key: thief.Secret.Key()})
	backup := d.skerry.Books.Clone()
	d.ada.Order(order.RevokeKey{Key: thief.Secret.Key()})
	d.Settle()

	d.recover(d.skerry, backup)
	if _ = tries(thief, d.ben); d.ada.Balance() != 100 {
		t.Errorf("the revoked key has left Ada %d of 100", d.ada.Balance())
	}
}

// forgetEve has Skerry lose, in some way, an account that has put 50 in a purse on Holm. It returns the purse.
func (d *disaster) forgetEve(lose func(*ledgertest.Books)) ledgertest.Member {
	d.announce(d.Rotate(1))
	backup := d.skerry.Books.Clone()
	eve := d.skerry.Member("eve", 0)
	d.ada.Pay(eve, 50)
	eve.Order(order.LoadPurse{Region: 2, Amount: 50})
	d.Settle()
	lose(backup)
	return eve.In(d.holm)
}

func TestThePurseOfAForgottenAccountStaysSpendable(t *testing.T) {
	stories := map[string]func(*disaster, *ledgertest.Books){
		"a rollback": func(d *disaster, backup *ledgertest.Books) {
			d.rollBack(d.skerry, backup)
			d.correct(d.skerry)
		},
		"a restore, a rotation and a restart": func(d *disaster, backup *ledgertest.Books) {
			d.recover(d.skerry, backup)
			d.announce(d.Rotate(1))
			d.announce(d.NewGeneration(1))
			d.Settle()
		},
		"a restore of each region": func(d *disaster, backup *ledgertest.Books) {
			d.recover(d.skerry, backup)
			d.recover(d.holm, d.holm.Books)
		},
	}
	for _, name := range slices.Sorted(maps.Keys(stories)) {
		d := beforeDisaster(t)
		purse := d.forgetEve(func(backup *ledgertest.Books) { stories[name](d, backup) })
		if err := tries(purse, d.cai); err != nil || d.cai.Balance() != 150 {
			t.Errorf("after %s, Eve cannot spend her purse: %v", name, err)
		}
	}
}

func TestThePurseOfAForgottenAccountOutlivesACureForStolenKeys(t *testing.T) {
	d := beforeDisaster(t)
	purse := d.forgetEve(func(backup *ledgertest.Books) { d.recover(d.skerry, backup) })
	d.announce(d.Cure(1))
	d.correct(d.skerry)
	if err := tries(purse, d.cai); !errors.Is(err, ledger.ErrInDoubt) {
		t.Fatalf("a key that nobody has vouched for is told %v", err)
	}
	d.recoverPurse(&purse, "mistaken", ledger.Accepted)
	d.recoverPurse(&purse, "new phone", ledger.Accepted)
	d.holm.Restart(d.holm.Books)
	if err := tries(purse, d.cai); err != nil || d.cai.Balance() != 150 {
		t.Errorf("Eve cannot spend the %d in her purse: %v", purse.Balance(), err)
	}
	if found := d.deep(d.holm); len(found) > 0 {
		t.Errorf("the deep audit finds %v", found)
	}
}

// recoverPurse has Holm's registrars give a purse to a new key.
func (d *disaster) recoverPurse(purse *ledgertest.Member, name string, want ledger.Refusal) {
	d.Helper()
	purse.Secret = d.Secret(name)
	if got := d.holm.AsRegistrars(order.Recover{Account: purse.Account, Key: purse.Secret.Key()}).Refusal; got != want {
		d.Errorf("the recovery for %q got %s, want %s", name, got.Code(), want.Code())
	}
}

func TestRegistrarsAbroadCannotTakeAPurseThatItsHomeMayKnow(t *testing.T) {
	d := beforeDisaster(t)
	purse := d.secondKey()
	d.recoverPurse(&purse, "before any restart", ledger.NotForVisitors)
	d.announce(d.Cure(1))
	d.recoverPurse(&purse, "before the restatement", ledger.NotForVisitors)
	end := d.skerry.Size(d.skerry.Stream(2, certificate.Controls))
	d.holm.Unload([][]byte{d.skerry.Slice(d.holm, certificate.Controls, end-1, end)})
	d.recoverPurse(&purse, "with only its end", ledger.NotForVisitors)
	d.Settle()
	d.recoverPurse(&purse, "after it", ledger.NotForVisitors)
}

func TestAHomeThatLearnsOfItsPurseAgainTakesItBackFromARecovery(t *testing.T) {
	d := beforeDisaster(t)
	backup := d.skerry.Books.Clone()
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
	d.Settle()
	d.holm.Unload(d.restore(d.skerry, backup))
	d.order(d.skerry, order.Reconcile{Fence: d.skerry.Fence().Number}, ledger.Accepted)
	d.Settle()
	stranger := d.ada.In(d.holm)
	d.recoverPurse(&stranger, "stranger", ledger.Accepted)

	d.correct(d.skerry)
	if err := tries(stranger, d.cai); !errors.Is(err, ledger.ErrNotEntitled) {
		t.Errorf("the stranger is told %v", err)
	}
	d.recoverPurse(&stranger, "stranger again", ledger.NotForVisitors)
	d.ada.Secret = d.Secret("her new phone") // The purse had revoked her key, and so home has.
	d.skerry.AsRegistrars(order.Recover{Account: d.ada.Account, Key: d.ada.Secret.Key()})
	d.ada.Order(order.SendHome{Region: 2})
	d.Settle()
	d.ends(100, 100, 100)
}

func TestAnAllowanceKeepsItsCapWheneverTheCorrectionsCome(t *testing.T) {
	for _, late := range []bool{true, false} {
		for _, limit := range []charter.Amount{30, 45} {
			d := beforeDisaster(t)
			d.ben.Order(order.Standing{Region: 2, Cap: limit, Low: 10, High: 30})
			backup := d.skerry.Books.Clone()
			d.Settle()
			d.ben.In(d.holm).Pay(d.cai, 30)

			d.holm.Unload(d.restore(d.skerry, backup))
			if late {
				d.order(d.skerry, order.Reconcile{Fence: d.skerry.Fence().Number}, ledger.Accepted)
				d.Settle()
			}
			d.correct(d.skerry)
			d.ben.In(d.holm).Pay(d.cai, 100) // It is refused, and the purse asks again.
			d.Settle()
			d.ends(100, 100-limit, 130)
		}
	}
}

func TestAGrantWhoseRefusalWasForgedStillCountsAgainstTheCap(t *testing.T) {
	d := beforeDisaster(t)
	d.ben.Order(order.Standing{Region: 2, Cap: 30, Low: 10, High: 30})
	d.skerry.Sail(d.holm)
	d.holm.Sail(d.skerry)
	d.skerry.Sail(d.holm)
	refusal := certificate.Outcome{
		Judged: d.skerry.Checkpoint(d.skerry.Stream(2, certificate.Exports), 1).Head,
		Runs:   []certificate.Run{{Count: 1, Verdict: certificate.Overflow}},
	}
	d.forge(d.holm, d.skerry, certificate.Controls, 99, refusal.AppendLeaf(nil))
	d.announce(d.Cure(2))
	d.correct(d.skerry)

	d.ben.In(d.holm).Pay(d.cai, 30)
	d.Settle()
	d.ends(100, 70, 130)
}

func TestARestoreDoesNotBringBackAnAllowanceThatWasReplaced(t *testing.T) {
	d := beforeDisaster(t)
	d.ben.Order(order.Standing{Region: 2, Cap: 100, Low: 10, High: 30})
	d.Settle()
	backup := d.skerry.Books.Clone()
	d.ben.Order(order.Standing{Region: 2, Cap: 1, Low: 1, High: 1})
	d.Settle()

	d.recover(d.skerry, backup)
	d.ben.In(d.holm).Pay(d.cai, 30)
	d.Settle()
	d.ends(100, 70, 130)
}

func TestChangingWhetherAStopDemandsRecoveryIsFound(t *testing.T) {
	for _, demands := range []bool{false, true} {
		d := beforeDisaster(t)
		d.secondKey()
		d.recover(d.skerry, d.skerry.Books)
		stop := order.Stop{Peer: 2, Account: d.ada.Account, Frozen: true, MustRecover: demands} // Its lines are the same either way.
		d.order(d.skerry, order.Reconcile{Stops: []order.Stop{stop}}, ledger.Accepted)
		d.ends(99, 100, 100)
		last := 0
		for i, event := range d.skerry.Books.Events {
			if event.Order != nil {
				last = i
			}
		}

		stop.MustRecover = !demands
		changed := d.skerry.Books.Events[last].Order.Order
		body := changed.Body.(order.Reconcile)
		body.Stops = []order.Stop{stop}
		changed.Body = body
		doctored, err := changed.With()
		if err != nil {
			t.Fatal(err)
		}
		for _, trustee := range d.Trustees {
			doctored.Countersign(trustee)
		}
		d.skerry.Books.Events[last].Order = doctored
		// The statement's hash of the history would find any change.
		if !slices.ContainsFunc(codes(d.deep(d.skerry)), func(code audit.Code) bool { return code != audit.NotAsStated }) {
			t.Errorf("a stop whose demand was %v has been changed unseen", demands)
		}
	}
}
