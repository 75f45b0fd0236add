package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// In each story Skerry loses history, and is restarted again before anyone has confirmed.
var secondRestarts = map[string]func(d *disaster, backup *ledgertest.Books){
	"a restore and a cure": func(d *disaster, backup *ledgertest.Books) {
		d.holm.Unload(d.restore(d.skerry, backup))
		d.announce(d.Cure(1))
	},
	"a rollback and a cure": func(d *disaster, backup *ledgertest.Books) {
		d.rollBack(d.skerry, backup)
		d.announce(d.Cure(1))
	},
	"a rollback and a cure, with boats": func(d *disaster, backup *ledgertest.Books) {
		d.rollBack(d.skerry, backup)
		d.Settle()
		d.announce(d.Cure(1))
		d.Settle()
	},
	"a cure and two rollbacks, with boats": func(d *disaster, backup *ledgertest.Books) {
		d.skerry.Restart(backup)
		d.announce(d.Cure(1))
		for range 2 {
			d.rollBack(d.skerry, d.skerry.Books)
			d.Settle()
		}
	},
}

func TestARevocationOutlastsASecondRestartBeforeTheCorrections(t *testing.T) {
	for name, lose := range secondRestarts {
		t.Run(name, func(t *testing.T) {
			d := beforeDisaster(t)
			atPurse := d.secondKey()
			atHome := ledgertest.Member{Region: d.skerry, Account: d.ada.Account, Secret: atPurse.Secret}
			backup := d.skerry.Books.Clone()
			d.ada.Order(order.RevokeKey{Key: atHome.Secret.Key()})
			d.Settle()

			lose(d, backup)
			d.correctOnTrust()
			_ = tries(atHome, d.ben)
			_ = tries(atPurse, d.cai)
			d.ends(99, 100, 100)
		})
	}
}

func TestAFreezeOutlastsASecondRestartBeforeTheCorrections(t *testing.T) {
	for name, lose := range secondRestarts {
		t.Run(name, func(t *testing.T) {
			d := beforeDisaster(t)
			d.secondKey()
			backup := d.skerry.Books.Clone()
			d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true})
			d.Settle()

			lose(d, backup)
			d.correctOnTrust()
			_ = tries(d.ada, d.ben)
			_ = tries(d.ada.In(d.holm), d.cai)
			d.ends(99, 100, 100)
		})
	}
}

func TestAKeyThatAHeldLoadNamedIsOfferedAfterARollbackAndACure(t *testing.T) {
	for _, rolledBackAgain := range []bool{false, true} {
		d := beforeDisaster(t)
		d.holm.AsTrustees(order.SetCap{Source: d.skerry.ID, Cap: 1})
		thief := d.stolenPhone()
		backup := d.skerry.Books.Clone()
		d.ada.Order(order.RevokeKey{Key: thief.Secret.Key()})
		d.ada.Order(order.LoadPurse{Region: 2, Amount: 50})
		d.Settle()

		d.rollBack(d.skerry, backup)
		d.announce(d.Cure(1))
		if rolledBackAgain {
			d.rollBack(d.skerry, d.skerry.Books)
		}
		d.correctOnTrust()
		_ = tries(thief, d.ben)
		d.ends(100, 100, 100)
	}
}

// Skerry has lost nothing since the thief spoke, so it cannot have forgotten what he says.
func TestWhatAThiefRevokedAfterTheLastLossIsNotOfferedToTheTrustees(t *testing.T) {
	d := beforeDisaster(t)
	d.secondKey()
	d.recover(d.skerry, d.skerry.Books)
	stolen := d.skerry.Books.Clone()
	d.skerry.AsRegistrars(order.Recover{Account: d.ada.Account, Key: d.Secret("thief").Key()})
	d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true})
	d.skerry.Sail(d.holm)
	d.skerry.Restart(stolen)

	d.announce(d.Cure(1))
	d.stopsNobody("before the restatement")
	d.Settle()
	d.stopsNobody("after it")
}

func (d *disaster) stopsNobody(when string) {
	d.Helper()
	if plan := d.plan(d.skerry); len(plan.Stops)+len(plan.UnprovedStops)+len(plan.Missing) > 0 {
		d.Errorf("%s, the plan is %+v", when, plan)
	}
}

// The backup has the freeze, so nothing was forgotten.
func TestAnAccountThatRegistrarsThawedAfterALossIsNotFrozenAgain(t *testing.T) {
	losses := map[string]func(d *disaster){
		"a restore":             func(d *disaster) { d.holm.Unload(d.restore(d.skerry, d.skerry.Books)) },
		"a restore with a cure": func(d *disaster) { d.restoreAndCure(d.skerry.Books) },
	}
	boats := map[string]func(d *disaster){
		"in order":       func(*disaster) {},
		"the load first": func(d *disaster) { d.holm.Unload(d.skerry.Load(d.holm, certificate.Exports)) },
	}
	for loss, lose := range losses {
		for boat, overtake := range boats {
			t.Run(loss+", "+boat, func(t *testing.T) {
				d := beforeDisaster(t)
				d.secondKey()
				d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true})
				d.Settle()
				lose(d)
				d.stopsNobody("while she is frozen")
				d.order(d.skerry, order.Reconcile{Fence: d.skerry.Fence().Number}, ledger.Accepted)
				d.skerry.Unload(nil)
				d.holm.Unload(d.skerry.Notices())

				d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account})
				d.skerry.MarkReconciled()
				d.ada.Order(order.LoadPurse{Region: 2, Amount: 1})
				overtake(d)
				d.Settle()
				d.stopsNobody("once she is thawed")
				d.ends(98, 100, 100)
			})
		}
	}
}

// The purse is frozen, and home is not. That is a forgotten freeze only if the books lack the one that the purse last heard of.
func TestAThawThatHadYetToCrossOutlastsARestore(t *testing.T) {
	for name, frozenAgain := range map[string]bool{"the backup is the last word": false, "a second freeze is forgotten": true} {
		t.Run(name, func(t *testing.T) {
			d := beforeDisaster(t)
			d.secondKey()
			d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true})
			d.Settle()
			d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account})
			backup := d.skerry.Books.Clone()
			if frozenAgain {
				d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true})
				d.Settle()
			}
			d.holm.Unload(d.restore(d.skerry, backup))
			check := func(when string) {
				plan := d.plan(d.skerry)
				if freezes := len(plan.Stops) == 1 && plan.Stops[0].Frozen; freezes != frozenAgain || len(plan.UnprovedStops) > 0 {
					t.Errorf("%s, the plan is %+v", when, plan)
				}
			}
			check("behind the fence")
			d.order(d.skerry, order.Reconcile{Fence: d.skerry.Fence().Number}, ledger.Accepted)
			d.Settle()
			check("once the purse has been restated")
		})
	}
}
