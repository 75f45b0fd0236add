package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// loadComesBack has Holm forget a load of 40, of which Ada's purse had paid Ben 10 and 20.
// Holm reopens before it has corrected anything, and so Ada has the whole load back.
func loadComesBack(t *testing.T) *disaster {
	d := beforeDisaster(t)
	d.holm.AsTrustees(order.Issue{Number: 99, Amount: 500})
	backup := d.holm.Books.Clone()
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
	d.skerry.Sail(d.holm)
	d.ada.In(d.holm).Pay(d.ben, 10)
	d.ada.In(d.holm).Pay(d.ben, 20)
	d.skerry.Unload(d.holm.Load(d.skerry, certificate.Exports))
	d.skerry.Unload(d.restore(d.holm, backup))
	d.order(d.holm, order.Reconcile{Fence: d.holm.Fence().Number}, ledger.Accepted)
	d.Settle()
	if d.ada.Balance() != 100 {
		t.Fatalf("Ada has %d, and so the load has not come back", d.ada.Balance())
	}
	return d
}

func TestJustWhatAPurseOwesIsSentAgainWhateverHoldsItUp(t *testing.T) {
	stories := map[string]func(*disaster){
		"nothing": func(d *disaster) { d.correct(d.holm) },
		"she has no money for a while": func(d *disaster) {
			d.ada.Pay(d.ben, 95)
			d.correct(d.holm)
			d.skerry.Restart(d.skerry.Books)
			d.ben.Pay(d.ada, 10)
			d.ben.Pay(d.ada, 85)
		},
		"she is frozen for a while": func(d *disaster) {
			d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true})
			d.correct(d.holm)
			d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account})
		},
		"a restart loses the word": func(d *disaster) {
			d.order(d.holm, order.Reconcile{Exports: d.plan(d.holm).Corrections}, ledger.Accepted)
			d.announce(d.NewGeneration(1))
		},
		"a restart strands the load again": func(d *disaster) {
			d.order(d.holm, order.Reconcile{Exports: d.plan(d.holm).Corrections}, ledger.Accepted)
			d.holm.Sail(d.skerry)
			d.announce(d.NewGeneration(1))
		},
	}
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			d := loadComesBack(t)
			story(d)
			d.Settle()
			d.ends(70, 130, 100)
			if purse, treasury := d.ada.In(d.holm).Balance(), d.holm.Treasury().Balance(); purse != 0 || treasury != 500 {
				t.Errorf("the purse holds %d and Holm's treasury %d, want 0 and 500", purse, treasury)
			}
		})
	}
}

func TestARegionThatClaimsADebtIsSentNoMoreThanCameBackFromIt(t *testing.T) {
	d := loadComesBack(t)
	for i, victim := range []charter.Address{d.ada.Address(), d.ben.Address(), d.ada.Address(), {Region: 1, Account: 99}} {
		lie := order.ExportCorrection{Remedy: order.ChargePayer, Peer: 1, Generation: 1, Index: uint64(i), Payer: 77, PayerHome: victim, Amount: 1000}
		d.order(d.holm, order.Reconcile{Exports: []order.ExportCorrection{lie}}, ledger.Accepted)
		d.Settle()
	}
	if d.ada.Balance() != 60 || d.ben.Balance() != 130 {
		t.Errorf("Ada has %d and Ben %d, want 60 and 130", d.ada.Balance(), d.ben.Balance())
	}
}

func TestALoadIsNotSentAgainToARegionThatHasLostNoHistory(t *testing.T) {
	d := beforeDisaster(t)
	d.ada.Order(order.LoadPurse{Region: 2, Amount: 40})
	d.announce(d.Cure(2))
	d.Settle()
	lie := order.ExportCorrection{Remedy: order.ChargePayer, Peer: 1, Generation: 1, Payer: 77, PayerHome: d.ada.Address(), Amount: 40}
	d.order(d.holm, order.Reconcile{Exports: []order.ExportCorrection{lie}}, ledger.Accepted)
	d.Settle()
	if found := d.deep(d.skerry); d.ada.Balance() != 100 || len(found) > 0 {
		t.Errorf("Ada has %d, and the audit finds %v", d.ada.Balance(), found)
	}
}
