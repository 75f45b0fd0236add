package audit

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// followKeys works out who may spend from the signed orders alone, so that a key
// slipped into an account's row gives no right.
func (d *deep) followKeys(o *order.Order, receipt ledger.Receipt) {
	switch body := o.Body.(type) {
	case order.Open:
		for i, member := range body.Members {
			d.entrust(charter.AccountID(receipt.Number)+charter.AccountID(i), member.Key)
		}
	case order.Enrol:
		d.entrust(charter.AccountID(receipt.Number), body.Key)
	case order.AddKey:
		if !body.ReadOnly {
			d.entrust(o.Account, body.Key)
		}
	case order.RevokeKey:
		d.revoke(o.Account, func(key charter.Key) bool { return key == body.Key })
	case order.Recover:
		d.revoke(body.Account, func(charter.Key) bool { return true })
		d.entrust(body.Account, body.Key)
	}
}

// followOffices moves on to the charter under which the treasury's next order
// was answered.
func (d *deep) followOffices() {
	for len(d.ahead) > 0 && d.view.InForceAfter(d.ahead[0].Number) <= d.official {
		d.inForce, d.ahead = d.ahead[0], d.ahead[1:]
	}
	d.official++
}

func (d *deep) entrust(account charter.AccountID, key charter.Key) {
	if d.opened(account) {
		d.keys[account.Slot()] = append(d.keys[account.Slot()], key)
	}
}

func (d *deep) revoke(account charter.AccountID, which func(charter.Key) bool) {
	if d.opened(account) {
		d.keys[account.Slot()] = slices.DeleteFunc(d.keys[account.Slot()], which)
	}
}
