package audit_test

import (
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/order"
)

func TestAnOlderOrderThatUndidANewerIsFound(t *testing.T) {
	for name, orders := range map[string]func(d *disaster) (newer, older func()){
		"a cap": func(d *disaster) (newer, older func()) {
			return func() { d.skerry.AsTrustees(order.SetCap{Source: 2, Cap: 1}) },
				func() { d.skerry.Order(charter.Treasury, order.SetCap{Source: 2}, d.Trustees[:2]...) }
		},
		"a thaw": func(d *disaster) (newer, older func()) {
			return func() { d.skerry.AsRegistrars(order.Freeze{Account: d.ada.Account, Frozen: true}) },
				func() {
					d.skerry.Order(charter.Treasury, order.Freeze{Account: d.ada.Account}, d.Regions[1].Registrars...)
				}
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
