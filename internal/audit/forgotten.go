package audit

import (
	"maps"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// Unclaimed is what corrections have left with the treasury for a number that a restore
// forgot. The books cannot say whose account or purse it was, nor whether the treasurer
// has since paid its owner.
type Unclaimed struct {
	Account charter.AccountID `json:"account"`
	Amount  charter.Amount    `json:"amount"`
}

// A forgottenNumber names no account. It has a purse once an export shows that it was one.
type forgottenNumber struct {
	purse charter.AccountID
	held  charter.Amount
}

// reclaim works out the lines that give a purse what the treasury took in for its forgotten number.
func (d *deep) reclaim(r *reconciliation, c order.ExportCorrection) {
	id, shown := c.Payer, c.Remedy == order.ChargePayer
	if c.Remedy == order.CreditPayee && c.PayeeHome.Region != 0 {
		id = c.Payee
		shown = true
	}
	number := d.forgotten[id]
	if !shown || d.account(id) != nil || number.purse != charter.Treasury {
		return
	}
	purse := d.partyTo(c)
	if purse == id || purse == charter.Treasury {
		return
	}
	if number.held > 0 {
		d.correctAccount(r, id, order.ChargePayee, number.held, ledger.ReclaimedMemo)
		d.correctAccount(r, purse, order.CreditPayee, number.held, ledger.ReclaimedMemo)
	}
	d.forgotten[id] = forgottenNumber{purse: purse}
}

func (d *deep) listUnclaimed() {
	for _, account := range slices.Sorted(maps.Keys(d.forgotten)) {
		if held := d.forgotten[account].held; held > 0 {
			d.report.Unclaimed = append(d.report.Unclaimed, Unclaimed{account, held})
		}
	}
}
