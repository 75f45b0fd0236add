package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

const day = 24 * 3600 * 1000

func TestARecoveryAfterTheDateHasComeBackIsNoFinding(t *testing.T) {
	d := beforeDisaster(t)
	d.Now += 400 * day
	d.skerry.AsRegistrars(order.Recover{Account: d.ada.Account, Key: d.Secret("second").Key(), Drafted: d.Now})
	d.Now -= 399 * day
	d.skerry.SetElapsed(day)
	receipt := d.skerry.AsRegistrars(order.Recover{Account: d.ada.Account, Key: d.Secret("third").Key(), Drafted: d.Now})
	if found := d.deep(d.skerry); receipt.Refusal != ledger.Accepted || len(found) > 0 {
		t.Errorf("the answer is %s, and the findings are %v", receipt.Refusal.Code(), found)
	}
}

func TestAnOlderOrderThatUndidANewerIsFound(t *testing.T) {
	for name, orders := range map[string]func(d *disaster) (newer, older func()){
		"a cap": func(d *disaster) (newer, older func()) {
			return func() { d.skerry.AsTrustees(order.SetCap{Source: 2, Cap: 1, Drafted: d.Now}) },
				func() { d.skerry.AsTrustees(order.SetCap{Source: 2, Drafted: d.Now - 1}) }
		},
		"a thaw": func(d *disaster) (newer, older func()) {
			return func() { d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true}) },
				func() { d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Drafted: d.Now - 1}) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := beforeDisaster(t)
			newer, older := orders(d)
			newer()
			d.through(d.skerry, blind{d.skerry.Books}, older)
			d.finds(d.skerry, audit.ForbiddenOrder)
		})
	}
}
