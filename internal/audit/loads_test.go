package audit_test

import (
	"slices"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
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

func (d *disaster) chargeSpentLoads() {
	d.Helper()
	d.order(d.skerry, order.Reconcile{Exports: d.plan(d.skerry).SpentLoads}, ledger.Accepted)
	if again := d.plan(d.skerry).SpentLoads; len(again) > 0 {
		d.Fatalf("still to charge: %+v", again)
	}
	d.correct(d.holm)
}

func TestJustWhatAPurseOwesIsTakenFromItsLoadOnce(t *testing.T) {
	stories := map[string]func(d *disaster, restoreSkerry func()){
		"plainly": func(d *disaster, _ func()) {
			d.correct(d.holm)
			if others := d.plan(d.holm).Others; !slices.Equal(others, []charter.RegionID{1}) {
				d.Errorf("Holm's treasurer is sent to %v", others)
			}
			draft := order.Reconcile{Exports: d.plan(d.skerry).SpentLoads}
			d.chargeSpentLoads()
			d.order(d.skerry, draft, ledger.AlreadyCorrected)
		},
		"she has no money for a while": func(d *disaster, _ func()) {
			d.ada.Pay(d.ben, 95)
			d.correct(d.holm)
			d.chargeSpentLoads()
			d.ben.Pay(d.ada, 95)
		},
		"she is frozen for a while": func(d *disaster, _ func()) {
			d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true})
			d.correct(d.holm)
			d.chargeSpentLoads()
			d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account})
		},
		"home restarts while she owes": func(d *disaster, _ func()) {
			d.ada.Pay(d.ben, 95)
			d.correct(d.holm)
			d.chargeSpentLoads()
			d.skerry.Restart(d.skerry.Books)
			d.ben.Pay(d.ada, 10)
			d.ben.Pay(d.ada, 85)
		},
		"home is cured between the two ends": func(d *disaster, _ func()) {
			d.correct(d.holm)
			d.order(d.skerry, order.Reconcile{Exports: d.plan(d.skerry).SpentLoads}, ledger.Accepted)
			d.announce(d.Cure(1))
			d.chargeSpentLoads()
		},
		"the purse's region then forgets its credit": func(d *disaster, _ func()) {
			d.correct(d.holm)
			backup := d.holm.Books.Clone()
			d.chargeSpentLoads()
			d.recover(d.holm, backup)
			d.chargeSpentLoads()
		},
		"home then forgets the charge, and is cured too": func(d *disaster, _ func()) {
			d.correct(d.holm)
			backup := d.skerry.Books.Clone()
			d.chargeSpentLoads()
			d.announce(d.Cure(1))
			d.recover(d.skerry, backup)
			d.chargeSpentLoads()
		},
		"a restart comes between the two ends": func(d *disaster, _ func()) {
			d.correct(d.holm)
			d.order(d.skerry, order.Reconcile{Exports: d.plan(d.skerry).SpentLoads}, ledger.Accepted)
			d.announce(d.NewGeneration(1))
			d.chargeSpentLoads()
		},
		"home then forgets that the load came back": func(d *disaster, restoreSkerry func()) {
			d.correct(d.holm)
			d.chargeSpentLoads()
			restoreSkerry()
			d.chargeSpentLoads()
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
	d.order(d.holm, order.Reconcile{Exports: []order.ExportCorrection{lie}}, ledger.Accepted)
	d.Settle()
}

func TestARegionThatClaimsADebtTakesNothingWithoutTheTrustees(t *testing.T) {
	d, _ := loadComesBack(t)
	d.correct(d.holm)
	d.claimDebt(7, d.ada.Address(), 1000)
	if plan := d.plan(d.skerry); len(plan.Corrections)+len(plan.Unproved) > 0 || d.ada.Balance() != 100 {
		t.Errorf("Ada has %d, and the plan is %+v", d.ada.Balance(), plan)
	}
}

func TestTrusteesWhoBelieveInADebtAreAskedForNoMoreThanCameBack(t *testing.T) {
	d, _ := loadComesBack(t)
	d.correct(d.holm)
	d.chargeSpentLoads()
	for i, victim := range []charter.Address{d.ada.Address(), d.ben.Address(), d.ada.Address(), {Region: 1, Account: 99}} {
		d.claimDebt(uint64(7+i), victim, 1000)
		d.order(d.skerry, order.Reconcile{Exports: d.plan(d.skerry).SpentLoads}, ledger.Accepted)
	}
	if d.ada.Balance() != 60 || d.ben.Balance() != 130 {
		t.Errorf("Ada has %d and Ben %d, want 60 and 130", d.ada.Balance(), d.ben.Balance())
	}
}

func TestNoLoadIsChargedForARegionThatHasLostNoHistory(t *testing.T) {
	d := beforeDisaster(t)
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
	d.announce(d.Cure(2))
	d.Settle()
	d.claimDebt(0, d.ada.Address(), 40)
	if loads := d.plan(d.skerry).SpentLoads; len(loads) > 0 || d.ada.Balance() != 100 {
		t.Errorf("Ada has %d, and the plan has %+v", d.ada.Balance(), loads)
	}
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
	if plan := d.plan(d.skerry); len(plan.SpentLoads) > 0 || !slices.ContainsFunc(plan.Missing, func(m audit.Missing) bool { return m.From == 3 && m.Of == 2 }) {
		t.Errorf("without the third region's word, the plan is %+v", plan)
	}
	all := [][]byte{d.skerry.Confirm(d.holm), d.holm.Confirm(d.skerry), third.Confirm(d.holm), d.holm.Confirm(third)}
	if plan := d.planFrom(d.skerry, all...); len(plan.SpentLoads) > 0 || !slices.Contains(plan.Others, d.holm.ID) || ada.Balance() != 99 {
		t.Errorf("before Holm has booked it, Ada has %d and the plan is %+v", ada.Balance(), plan)
	}
}

func TestHomesPlanIsUnsettledWhileAThirdRegionMayShowThatALoadWasSpent(t *testing.T) {
	d := &disaster{T: t, Network: ledgertest.New(3)}
	d.skerry, d.holm = d.Ledgers[0], d.Ledgers[1]
	third := d.Ledgers[2]
	d.skerry.Member("ada", 100).Order(order.LoadPurse{Region: 2, Amount: 40})
	d.announce(d.restore(d.holm, d.holm.Books)[0])
	if plan := d.plan(d.skerry); !slices.Equal(plan.Unsettled, []charter.RegionID{2}) {
		t.Errorf("without the third region's word, the plan is %+v", plan)
	}
	all := [][]byte{d.skerry.Confirm(d.holm), d.holm.Confirm(d.skerry), third.Confirm(d.holm), d.holm.Confirm(third)}
	for _, region := range []*ledgertest.Region{d.skerry, d.holm} {
		if plan := d.planFrom(region, all...); len(plan.Unsettled) > 0 {
			t.Errorf("though nothing of the load was spent, the plan is %+v", plan)
		}
	}
}
