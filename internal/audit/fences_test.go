package audit_test

import (
	"fmt"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

func TestAThawDoesNotReviveAKeyWhoseRevocationWasBuried(t *testing.T) {
	for _, frozenAlready := range []bool{false, true} {
		d := beforeDisaster(t)
		thief := d.secondKey()
		thief.Region, thief.Account = d.skerry, d.ada.Account
		backup := d.skerry.Books.Clone()
		for i := range certificate.MaxKeysEver {
			decoy := d.Secret(fmt.Sprint("decoy ", i)).Key()
			thief.Order(order.AddKey{Key: decoy})
			thief.Order(order.RevokeKey{Key: decoy})
		}
		d.ada.Order(order.RevokeKey{Key: thief.Secret.Key()})
		d.Settle()
		d.holm.Unload(d.restore(d.skerry, backup))
		if frozenAlready {
			d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true})
		}
		d.correct(d.skerry)

		if got := d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account}).Refusal; got != ledger.RecoverFirst {
			t.Errorf("the thaw got %s", got.Code())
		}
		_ = tries(thief, d.ben)
		d.endsWithPurse(100, 100, 100)

		d.ada.Secret = d.Secret("new phone")
		d.skerry.AsRegistrars(order.Recover{Account: d.ada.Account, Key: d.ada.Secret.Key()})
		d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account})
		d.Settle()
		d.ada.Pay(d.ben, 9)
		d.loadAdasPurse(1).Pay(d.cai, 1) // The decoys had retired the last.
		d.ends(90, 109, 101)
	}
}

// Each letter of a story is a freeze, a thaw, or the revocation of a spare key.
func TestAPurseEndsAsItsAccountDoesWhateverWasDoneBehindTheFence(t *testing.T) {
	for _, inBackup := range []string{"", "f"} {
		for _, lost := range []string{"", "f", "t"} {
			for _, fenced := range []string{"", "r", "f", "t", "rt", "rf", "ft", "rft"} {
				for _, heard := range []bool{false, true} {
					t.Run(fmt.Sprint(inBackup, ",", lost, ",", fenced, ",", heard), func(t *testing.T) {
						followsThroughAFence(beforeDisaster(t), inBackup, lost, fenced, heard)
					})
				}
			}
		}
	}
}

func followsThroughAFence(d *disaster, inBackup, lost, fenced string, heard bool) {
	spare := d.secondKey()
	act := func(story string) {
		for _, step := range story {
			if step == 'r' {
				d.ada.Order(order.RevokeKey{Key: spare.Secret.Key()})
			} else {
				d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: step == 'f'})
			}
		}
	}
	act(inBackup)
	backup := d.skerry.Books.Clone()
	act(lost)
	d.Settle()
	d.holm.Unload(d.restore(d.skerry, backup))
	act(fenced)
	if heard {
		d.skerry.Sail(d.holm)
	}
	d.correct(d.skerry)

	account, _ := d.skerry.Account(d.ada.Account)
	purse, _ := d.holm.Account(spare.Account)
	if purse.FrozenAtHome != account.Frozen {
		d.Errorf("the account is frozen: %t, and the purse: %t", account.Frozen, purse.FrozenAtHome)
	}
	if lost == "f" && (fenced == "" || fenced == "r") && !account.Frozen {
		d.Error("the freeze is forgotten, and no registrar thawed it")
	}
	act("t")
	d.Settle()
	d.ada.In(d.holm).Pay(d.cai, 1)
	d.ends(99, 100, 101)
}

// restoreAndRestate leaves what Skerry then says of its purses written, and undelivered.
func (d *disaster) restoreAndRestate(backup *ledgertest.Books) {
	d.holm.Unload(d.restore(d.skerry, backup))
	d.order(d.skerry, order.Reconcile{Fence: d.skerry.Fence().Number}, ledger.Accepted)
	d.skerry.Unload(nil)
}

func TestARevocationOutlastsARestartOfItsHomeAndThenARestoreFromAnOlderBackup(t *testing.T) {
	restarts := map[string]func(d *disaster){
		"a cure":    func(d *disaster) { d.announce(d.Cure(1)) },
		"a restore": func(d *disaster) { d.restoreAndRestate(d.skerry.Books) },
	}
	for name, restart := range restarts {
		for _, heard := range []bool{true, false} {
			for _, backwards := range []bool{false, true} {
				t.Run(fmt.Sprint(name, ", heard ", heard, ", backwards ", backwards), func(t *testing.T) {
					d := beforeDisaster(t)
					atPurse := d.secondKey()
					atHome := ledgertest.Member{Region: d.skerry, Account: d.ada.Account, Secret: atPurse.Secret}
					backup := d.skerry.Books.Clone()
					d.ada.Order(order.RevokeKey{Key: atHome.Secret.Key()})
					if heard {
						d.Settle()
					}
					restart(d)
					for at := d.skerry.Size(d.skerry.Stream(2, certificate.Controls)); backwards && at > certificate.Floor(1); at-- {
						d.holm.Unload([][]byte{d.skerry.Slice(d.holm, certificate.Controls, at-1, at)})
					}
					d.Settle()

					d.recover(d.skerry, backup)
					_ = tries(atHome, d.ben)
					_ = tries(atPurse, d.cai)
					d.ends(99, 100, 100)
				})
			}
		}
	}
}

// Home lists the key after one restore, and forgets it in the next. That is no revocation, whichever of the first records arrived.
func TestAKeyThatASecondRestoreForgotSpendsThePurseOnceItIsAddedAgain(t *testing.T) {
	const restated = 2 // the visitor change, and the word that these are all
	for arrived := range 1 << restated {
		for _, backwards := range []bool{false, true} {
			t.Run(fmt.Sprintf("arrived %02b, backwards %t", arrived, backwards), func(t *testing.T) {
				d := beforeDisaster(t)
				d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
				d.Settle()
				older := d.skerry.Books.Clone()
				spare := d.secondKey()
				deliver := func(generation uint32, which int) {
					for i := range uint64(restated) {
						if backwards {
							i = restated - 1 - i
						}
						if at := certificate.Floor(generation) + i; which>>i&1 == 1 {
							d.holm.Unload([][]byte{d.skerry.Slice(d.holm, certificate.Controls, at, at+1)})
						}
					}
				}

				d.restoreAndRestate(d.skerry.Books)
				if made := d.skerry.Size(d.skerry.Stream(2, certificate.Controls)) - certificate.Floor(1); made != restated {
					t.Fatalf("the restatement has %d records", made)
				}
				deliver(1, arrived)
				d.restoreAndRestate(older)
				deliver(2, 1<<restated-1)
				d.order(d.skerry, order.Reconcile{Exports: d.plan(d.skerry).Corrections}, ledger.Accepted)

				d.ada.Order(order.AddKey{Key: spare.Secret.Key()})
				d.Settle()
				if err := tries(spare, d.cai); err != nil {
					t.Errorf("the key that Ada added again gets %v", err)
				}
				d.ends(98, 100, 102)
			})
		}
	}
}
