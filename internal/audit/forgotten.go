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

// A KeylessPurse holds money, and has no key. A correction opens one if home has forgotten it too, and a retired purse is one until its money can go home.
type KeylessPurse struct {
	Home   charter.Address `json:"home"`
	Amount charter.Amount  `json:"amount"`
}

// reclaim works out the lines that give a purse what the treasury took in for its forgotten number.
func (d *deep) reclaim(r *reconciliation, c order.ExportCorrection) {
	id, shown := c.Payer, c.Remedy == order.ChargePayer
	if c.Remedy == order.CreditPayee && c.PayeeHome.Region != 0 {
		id = c.Payee
		shown = true
	}
	number := d.forgotten[id]
	if !shown || d.account(id) != nil || number.Purse != charter.Treasury {
		return
	}
	purse := d.partyTo(c)
	if purse == id || purse == charter.Treasury {
		return
	}
	if number.Held > 0 {
		d.correctAccount(r, id, order.ChargePayee, number.Held, ledger.ReclaimedMemo)
		d.correctAccount(r, purse, order.CreditPayee, number.Held, ledger.ReclaimedMemo)
	}
	d.forgotten[id] = ledger.ForgottenNumber{Purse: purse}
}

// passStranger has the treasury stand in where a number has been given out again. No line
// tells of an outage, so when the account was opened is taken on its row's word.
func (d *deep) passStranger(party charter.AccountID, c order.ExportCorrection) charter.AccountID {
	a := d.account(party)
	if a == nil || !ledger.MayNameStranger(c, party) || a.row.Downtime < c.OpenedBefore {
		return party
	}
	change := -c.Due()
	if c.Remedy == order.CreditPayee {
		change = c.Due()
	}
	held := d.forgotten[party].Held + change
	d.forgotten[party] = ledger.ForgottenNumber{Held: max(-charter.MaxAmount, min(held, charter.MaxAmount))}
	return charter.Treasury
}

func (d *deep) listUnclaimed() {
	for _, account := range slices.Sorted(maps.Keys(d.forgotten)) {
		if held := d.forgotten[account].Held; held > 0 {
			d.report.Unclaimed = append(d.report.Unclaimed, Unclaimed{account, held})
		}
	}
}

func (d *deep) listKeyless() {
	for _, a := range d.accounts {
		if a.purse != nil && len(a.keys) == 0 && a.balance > 0 {
			d.report.Keyless = append(d.report.Keyless, KeylessPurse{a.row.Home, a.balance})
		}
	}
}
