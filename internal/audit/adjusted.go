package audit

import (
	"maps"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// adjustAll works out the lines of a reconciliation's adjustments.
func (d *deep) adjustAll(r *reconciliation, reconcile order.Reconcile) {
	for _, a := range reconcile.Adjustments {
		var refunded charter.Amount
		if of := ledger.CaseOf(a).Filed(d.report.Region); of.OfPayee() {
			refunded = min(d.refunded[payment{a.Account, of.Peer, of.Payment.Number, of.Payment.Mark}], charter.MaxAmount)
		}
		d.forbid(r.ruling, reconcile.Booked != d.cases.Booked || a.Refunded != refunded, "it was worked out from other books")
	}
	for _, a := range reconcile.Adjustments {
		d.adjust(r, a)
	}
}

func (d *deep) adjust(r *reconciliation, a order.Adjustment) {
	d.cases.Booked++
	if a.Kind == order.Claim {
		setSum(d.cases.Claims, ledger.ClaimOf(a), a.Amount)
		return
	}
	of := ledger.CaseOf(a).Filed(d.report.Region)
	record := d.cases.Cases[of]
	switch a.Kind {
	case order.Settle:
		record.Paid = bounded(record.Paid + d.force(r, a, a.Other))
		record.DuplicateOf = a.DuplicateOf
	case order.Honour:
		record.Honoured = bounded(record.Honoured - d.force(r, a, d.here(charter.Treasury)))
	case order.Supply:
		record.Supplied = bounded(record.Supplied - d.force(r, a, d.here(charter.Treasury)))
	case order.Waive:
		record.Waived = bounded(record.Waived + a.Amount)
	}
	d.cases.Cases[of] = record
}

// force returns what an adjustment has its account pay.
func (d *deep) force(r *reconciliation, a order.Adjustment, other charter.Address) charter.Amount {
	switch {
	case a.Amount > 0:
		return d.takeFor(r, a, a.Account, other, a.Amount)
	case a.Kind == order.Supply:
		r.change(a.Account, -a.Amount, other, ledger.SupplyMemo)
		d.loss += a.Amount
		return a.Amount
	}
	d.forbid(r.ruling, other.Region != d.report.Region, "it charges an account of another region")
	return -d.takeFor(r, a, other.Account, d.here(a.Account), -a.Amount)
}

func (d *deep) takeFor(r *reconciliation, a order.Adjustment, from charter.AccountID, to charter.Address, due charter.Amount) (paid charter.Amount) {
	payer := d.account(from)
	if payer == nil {
		d.forbid(r.ruling, true, "it charges an account that had not been opened")
		return 0
	}
	holds := payer.balance + r.changed[from]
	paid = min(due, holds+a.Advance)
	lent := max(paid-holds, 0)
	memo := ledger.AdjustmentMemo(a)
	r.change(from, lent, d.here(charter.Treasury), ledger.AdvanceMemo)
	switch {
	case a.Kind == order.Supply:
		r.change(from, -paid, to, memo)
		d.loss += paid
	case to.Region == d.report.Region:
		r.change(from, -paid, to, memo)
		r.change(to.Account, paid, d.here(from), memo)
	case paid > 0:
		record := certificate.Export{Payer: from, Payee: to.Account, Amount: paid, Purpose: certificate.Adjustment, Home: payer.row.Home, Case: &a.Case, Memo: memo}
		r.changed[from] -= paid
		r.lines = append(r.lines, d.exported(to.Region, d.nextExportTo(to.Region), record, r.ID, r.receipt.Time))
	}
	d.correctAccount(r, charter.Treasury, order.ChargePayer, lent, ledger.AdvanceMemo)
	if from != charter.Treasury {
		payer.debt = bounded(payer.debt + lent)
	}
	return paid
}

// nextExportTo returns the index of an export that one of the treasury's orders makes now.
func (d *deep) nextExportTo(peer charter.RegionID) uint64 {
	generation, _ := d.generationWith(peer)
	return max(d.tradeWith(peer).nextExport, certificate.Floor(generation))
}

// change expects a line, unless the amount is zero.
func (r *reconciliation) change(account charter.AccountID, amount charter.Amount, counterparty charter.Address, memo string) {
	if amount != 0 {
		r.changed[account] += amount
		r.post(ledger.Posting{Account: account, Kind: ledger.Corrected, Amount: amount, Counterparty: counterparty, Memo: memo})
	}
}

func (d *deep) addPaid(account charter.AccountID, peer charter.RegionID, of charter.PaymentName, change charter.Amount) {
	in := ledger.CaseKey{Account: account, Peer: peer, Payment: of}
	record := d.cases.Cases[in]
	record.Paid = bounded(record.Paid + change)
	d.cases.Cases[in] = record
	if a := d.account(account); of.IsDebt() && a != nil && a.purse != nil {
		a.purse.owe(max(-change, 0))
	}
}

// gaveBack returns how much of a payment its payee no longer holds.
func (d *deep) gaveBack(p payment) charter.Amount {
	name := charter.PaymentName{Source: p.source, Number: p.number, Mark: p.mark}
	adjusted := d.cases.Cases[ledger.CaseKey{Account: p.payee, Peer: p.source, Payment: name}].Paid
	if d.past3 {
		return max(d.refunded[p]+adjusted, 0)
	}
	return d.refunded[p] + max(adjusted, 0)
}

// isAdjustment reports whether a line sends one abroad.
func (d *deep) isAdjustment(p *ledger.Posting) bool {
	if p.Kind != ledger.Exported {
		return false
	}
	e, _ := d.view.Export(p.Counterparty.Region, p.Index)
	return e.Record.Purpose == certificate.Adjustment
}

// casesStand holds to the history the rows from which the trustees' next draft will be worked out.
func (d *deep) casesStand() bool {
	held := d.view.CaseIndexes()
	for s, payments := range d.rivals {
		for _, p := range payments {
			d.cases.Rivals[p.asFiled()] = s.asFiled()
		}
	}
	return held.Booked == d.cases.Booked && maps.Equal(held.Cases, d.cases.Cases) && maps.Equal(held.Claims, d.cases.Claims) &&
		maps.Equal(held.ForgedDebts, d.cases.ForgedDebts) && maps.Equal(held.CorrectedLines, d.cases.CorrectedLines) && maps.Equal(held.Rivals, d.cases.Rivals)
}

// setSum keeps no sum of zero.
func setSum[Key comparable](sums map[Key]charter.Amount, key Key, sum charter.Amount) {
	if sums[key] = sum; sum == 0 {
		delete(sums, key)
	}
}

func bounded(sum charter.Amount) charter.Amount {
	return max(-charter.MaxAmount, min(sum, charter.MaxAmount))
}
