package audit

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// due works out what a correction gives or takes, given what its party has refunded or had taken before.
func (d *deep) due(r *reconciliation, party charter.AccountID, c order.ExportCorrection, last order.Remedy) charter.Amount {
	due := c.Due()
	spent := c.Amount - due
	credit := payment{party, c.Peer, c.Index, c.Mark}
	if last == order.ChargePayee && (c.Remedy == order.CreditPayee || c.Remedy == order.VoidRefund) {
		d.refunded[credit] = max(d.refunded[credit]-c.Amount, 0)
		d.level1.spared[credit] -= min(due, d.refunded[credit])
		due = max(due-d.refunded[credit], 0)
	}
	if c.Remedy == order.UndoCredit || c.Remedy == order.ChargePayee {
		kept := max(c.Amount-d.refunded[credit], 0)
		d.level1.spared[credit] += c.Amount - kept
		if last == order.VoidRefund {
			kept = 0
		}
		spent = min(spent, kept)
		due = kept - spent
	}
	refunded := ledger.MarkedCrossing{Crossing: ledger.Crossing{Account: party, Peer: c.Peer, Index: c.Ref}, Mark: c.RefMark}
	whole := due
	switch forged, takenBack := d.forgeries[refunded]; {
	case !c.Remedy.Outward() || certificate.Purpose(c.Purpose) != certificate.Refund:
	case d.corrected[ledger.CorrectedExport{Peer: c.Peer, Index: c.Ref, Mark: c.RefMark}].Remedy == order.ChargePayee:
		due = 0
	case takenBack:
		spared := min(due, forged.Taken)
		due -= spared
		forged.Taken -= spared
		d.forgeries[refunded] = forged
	case c.Remedy == order.ChargePayer:
		due -= min(due, c.Spent)
	}
	d.level1.spared[payment{party, c.Peer, c.Ref, c.RefMark}] += whole - due
	if a := d.account(party); a != nil && c.Remedy.UndoesForgery() {
		at := ledger.Crossing{Account: party, Peer: c.Peer, Outward: c.Remedy.Outward(), Index: c.Index}
		taken := min(due, a.balance+r.changed[party])
		d.forgeries[ledger.MarkedCrossing{Crossing: at, Mark: c.Mark}] = ledger.Forgery{Amount: c.Amount, Spent: spent, Taken: taken}
		if a.purse != nil && c.Remedy == order.UndoCredit {
			d.level1.uncharged[party] = bounded(d.level1.uncharged[party] + spent + due - taken)
		}
	}
	return due
}

// expectRetaking calls for a line to follow the return of a refund, if the payment has been taken back by a correction.
func (d *deep) expectRetaking(returned *ledger.Posting, of payment) {
	if d.corrected[ledger.CorrectedExport{Peer: of.source, Index: of.number, Mark: of.mark}].Remedy == order.ChargePayee {
		d.retake(returned, of, min(returned.Amount, charter.MaxAmount-d.loss), ledger.ReturnedRefundMemo)
		return
	}
	at := ledger.MarkedCrossing{Crossing: ledger.Crossing{Account: of.payee, Peer: of.source, Index: of.number}, Mark: of.mark}
	forged := d.forgeries[at]
	amount := min(returned.Amount, forged.Amount-forged.Spent-forged.Taken, charter.MaxAmount-d.loss)
	if amount <= 0 {
		return
	}
	forged.Taken += amount
	d.forgeries[at] = forged
	d.retake(returned, of, amount, ledger.ForgedRefundMemo)
}

func (d *deep) retake(returned *ledger.Posting, of payment, amount charter.Amount, memo string) {
	d.level1.spared[of] -= amount
	d.retaking = retaking{d.booked + 1, ledger.Posting{
		Account: returned.Account, Time: returned.Time, Kind: ledger.Corrected, Amount: -amount,
		Counterparty: d.here(charter.Treasury), Memo: memo,
	}}
	d.loss += amount
}

// A retaking is a line that is due when so many have been booked.
type retaking struct {
	after uint64
	line  ledger.Posting
}

func (d *deep) isRetaking(p *ledger.Posting) bool {
	return d.booked == d.retaking.after && sameLine(p, d.retaking.line)
}

func (d *deep) amendPurse(r *reconciliation, c order.ExportCorrection) {
	a := d.account(c.Payee)
	if a == nil || a.purse == nil || a.row.Home.Region != c.Peer {
		d.forbid(r.ruling, true, "it names no purse of that region's")
		return
	}
	amends := d.amends[c.Payee]
	if c.Index != amends.Count {
		d.find(UsedTwice, "purse %d was amended out of turn", c.Payee)
	}
	amends.Count++
	change := c.Amount
	if c.Remedy == order.RepayPurse {
		amends.Repaid = min(amends.Repaid+c.Amount, charter.MaxAmount)
	} else {
		amends.Charged = min(amends.Charged+c.Amount, charter.MaxAmount)
		change = -min(c.Amount, a.balance+r.changed[c.Payee])
	}
	d.amends[c.Payee] = amends
	d.level1.uncharged[c.Payee] = bounded(d.level1.uncharged[c.Payee] + change)
	d.loss -= change
	r.changed[c.Payee] += change
	if change != 0 {
		r.post(ledger.Posting{
			Account: c.Payee, Kind: ledger.Corrected, Amount: change, Counterparty: d.here(charter.Treasury), Memo: c.Memo(d.report.Region),
		})
	}
}

// mayBeDisowned reports whether home, after a cure that was yet to be heard of, knows none of an order's signers at a purse.
func (d *deep) mayBeDisowned(a *account, signers []charter.Key) bool {
	if a.purse == nil {
		return false
	}
	robbedBelow := PastOf(d.newest(), a.row.Home.Region, d.report.Region).RobbedBelow
	return slices.ContainsFunc(a.purse.histories, func(h ledger.KeyHistory) bool {
		known := slices.ContainsFunc(signers, func(key charter.Key) bool { return a.spends(key) && slices.Contains(h.Keys, key) })
		return !known && a.purse.heard.rank < min(robbedBelow, certificate.Floor(generationOf(h.Index)))
	})
}

// keyHistoriesStand reports whether home signed each that the books hold.
func (d *deep) keyHistoriesStand(held map[charter.AccountID]ledger.KeyHistory) bool {
	for id, history := range held {
		same := func(told ledger.KeyHistory) bool {
			return told.Index == history.Index && slices.Equal(told.Keys, history.Keys)
		}
		if a := d.row(id); a == nil || a.purse == nil || !slices.ContainsFunc(a.purse.histories, same) {
			return false
		}
	}
	return true
}
