package audit_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// loadComesBack has Holm forget a load of 40, of which Ada's purse had paid Ben 10 and 20. Holm reopens
// before it has corrected anything, and so Ada has the whole load back. It returns a way to
// restore Skerry to when the load was on its way.
func loadComesBack(t *testing.T) (*disaster, func()) {
	d := beforeDisaster(t)
	d.holm.AsTrustees(order.Issue{Number: 99, Amount: 500})
	backup := d.holm.Books.Clone()
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
	d.skerry.Sail(d.holm)
	d.ada.In(d.holm).Pay(d.ben, 10)
	d.ada.In(d.holm).Pay(d.ben, 20)
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
	inFlight := d.skerry.Books.Clone()
	d.skerry.Unload(d.restore(d.holm, backup))
	d.order(d.holm, order.Reconcile{Fence: d.holm.Fence().Number}, ledger.Accepted)
	d.Settle()
	if d.ada.Balance() != 100 {
		t.Fatalf("Ada has %d, and so the load has not come back", d.ada.Balance())
	}
	return d, func() { d.recover(d.skerry, inFlight) }
}

func TestJustWhatAPurseOwesIsTakenFromItsLoadOnce(t *testing.T) {
	stories := map[string]func(d *disaster, restoreSkerry func()){
		"plainly": func(d *disaster, _ func()) {
			d.correctExports(d.holm)
			if others := d.round(d.holm, answerNothing).Debtors; !slices.Equal(others, []charter.RegionID{1}) {
				d.Errorf("Holm's treasurer is sent to %v", others)
			}
			draft := d.round(d.skerry, recovery.ApproveAll).Orders("twice")[0]
			d.finish()
			d.order(d.skerry, draft, ledger.CorrectionOutdated)
		},
		"she has no money for a while": func(d *disaster, _ func()) {
			d.ada.Pay(d.ben, 95)
			d.correctExports(d.holm)
			d.finish()
			d.ben.Pay(d.ada, 95)
		},
		"she is frozen for a while": func(d *disaster, _ func()) {
			d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true})
			d.correctExports(d.holm)
			d.finish()
			d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account})
		},
		"home restarts while she owes": func(d *disaster, _ func()) {
			d.ada.Pay(d.ben, 95)
			d.correctExports(d.holm)
			d.finish()
			d.skerry.Restart(d.skerry.Books)
			d.ben.Pay(d.ada, 10)
			d.ben.Pay(d.ada, 85)
		},
		"home is cured between the two ends": func(d *disaster, _ func()) {
			d.correctExports(d.holm)
			d.bookRound(d.skerry, recovery.ApproveAll)
			d.announce(d.Cure(1))
			d.finish()
		},
		"the purse's region then forgets its credit": func(d *disaster, _ func()) {
			d.correctExports(d.holm)
			backup := d.holm.Books.Clone()
			d.finish()
			d.recover(d.holm, backup)
			d.finish()
		},
		"home then forgets the charge, and is cured too": func(d *disaster, _ func()) {
			d.correctExports(d.holm)
			backup := d.skerry.Books.Clone()
			d.finish()
			d.announce(d.Cure(1))
			d.recover(d.skerry, backup)
			d.finish()
		},
		"a restart comes between the two ends": func(d *disaster, _ func()) {
			d.correctExports(d.holm)
			d.bookRound(d.skerry, recovery.ApproveAll)
			d.announce(d.NewGeneration(1))
			d.finish()
		},
		"home then forgets that the load came back": func(d *disaster, restoreSkerry func()) {
			d.correctExports(d.holm)
			d.finish()
			restoreSkerry()
			d.finish()
		},
	}
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			d, restoreSkerry := loadComesBack(t)
			story(d, restoreSkerry)
			d.Settle()
			d.ends(70, 130, 100)
			if purse, treasury := d.ada.In(d.holm).Balance(), d.holm.Treasury().Balance(); purse != 0 || treasury != 500 {
				t.Errorf("the purse holds %d and Holm's treasury %d, want 0 and 500", purse, treasury)
			}
		})
	}
}

// claimDebt has Holm's books say that somebody's purse owes some more.
func (d *disaster) claimDebt(index uint64, home charter.Address, amount charter.Amount) {
	lie := order.ExportCorrection{Remedy: order.ChargePayer, Peer: 1, Generation: 1, Index: index, Payer: 77, PayerHome: home, Amount: amount}
	lie.Anchor = d.skerry.View.Deed(home.Account, d.holm.ID).Anchor(home)
	d.order(d.holm, order.Reconcile{Exports: []order.ExportCorrection{lie}}, ledger.Accepted)
	d.Settle()
}

func TestARegionThatClaimsADebtTakesNothingWithoutTheTrustees(t *testing.T) {
	d, _ := loadComesBack(t)
	d.correctExports(d.holm)
	d.claimDebt(7, d.ada.Address(), 1000)
	d.loop(answerNothing)
	d.holdsAndOwes("Ada", d.ada, 100, 0)
}

func TestTrusteesWhoBelieveInADebtAreAskedForNoMoreThanCameBack(t *testing.T) {
	d, _ := loadComesBack(t)
	d.correctExports(d.holm)
	d.finish()
	for i, victim := range []charter.Address{d.ada.Address(), d.ben.Address(), d.ada.Address(), {Region: 1, Account: 99}} {
		d.claimDebt(uint64(7+i), victim, 1000)
		d.bookRound(d.skerry, recovery.ApproveAll)
	}
	if d.ada.Balance() != 60 || d.ben.Balance() != 130 {
		t.Errorf("Ada has %d and Ben %d, want 60 and 130", d.ada.Balance(), d.ben.Balance())
	}
}

func TestNoLoadIsChargedUnaskedForARegionThatHasLostNoHistory(t *testing.T) {
	d := beforeDisaster(t)
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
	d.announce(d.Cure(2))
	d.Settle()
	d.claimDebt(0, d.ada.Address(), 40)
	d.loop(answerNothing)
	d.holdsAndOwes("Ada", d.ada, 100, 0)
	if found := d.deep(d.skerry); len(found) > 0 {
		t.Errorf("the audit finds %v", found)
	}
}

func TestNoLoadIsChargedForADebtThatAThirdRegionsConfirmationWillRepay(t *testing.T) {
	d := &disaster{T: t, Network: ledgertest.New(3)}
	d.skerry, d.holm = d.Ledgers[0], d.Ledgers[1]
	third := d.Ledgers[2]
	ada, ben, dee := d.skerry.Member("ada", 100), d.skerry.Member("ben", 0), third.Member("dee", 100)
	ada.Order(order.LoadPurse{Region: 2, Amount: 1})
	d.Settle()
	backup := d.holm.Books.Clone()
	dee.Pay(ada.In(d.holm), 30)
	d.Settle()
	ada.In(d.holm).Pay(ben, 31)
	d.Settle()
	ada.Order(order.LoadPurse{Region: 2, Amount: 40}) // It never arrives.

	d.announce(d.restore(d.holm, backup)[0])
	d.order(d.holm, order.Reconcile{Exports: d.plan(d.holm).Corrections, Fence: d.holm.Fence().Number}, ledger.Accepted)
	d.Settle()
	if round := d.roundFrom(d.skerry, recovery.ApproveAll, d.skerry.Confirm(d.holm), d.holm.Confirm(d.skerry)); len(round.Adjustments) > 0 ||
		!slices.ContainsFunc(round.Plan.Missing, func(m recovery.Missing) bool { return m.From == 3 && m.Of == 2 }) {
		t.Errorf("without the third region's word, the round is %+v", *round)
	}
	if round := d.round(d.skerry, recovery.ApproveAll); len(round.Adjustments) > 0 || !slices.Contains(round.Plan.Others, d.holm.ID) || ada.Balance() != 99 {
		t.Errorf("before Holm has booked it, Ada has %d and the round is %+v", ada.Balance(), *round)
	}
}

func TestHomesRoundIsNotFinalWhileAThirdRegionMayShowThatALoadWasSpent(t *testing.T) {
	d := beforeDisasterIn(t, ledgertest.New(3))
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
	d.announce(d.restore(d.holm, d.holm.Books)[0])
	d.reopen(d.holm)
	if d.roundFrom(d.skerry, answerNothing, d.skerry.Confirm(d.holm), d.holm.Confirm(d.skerry)).Final() {
		t.Error("without the third region's word, the round is final")
	}
	if !d.loop(answerNothing) {
		t.Error("though nothing of the load was spent, the recovery does not end")
	}
}
