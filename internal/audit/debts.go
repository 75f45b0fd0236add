package audit

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// A debt is what an account could not pay of the corrections in one generation of its region.
type debt struct {
	amount     charter.Amount
	generation uint32
}

// debtIn returns an account's debt, having let any of an earlier generation lapse.
func (a *account) debtIn(generation uint32) *debt {
	if a.debt.generation != generation {
		a.debt = debt{generation: generation}
	}
	return &a.debt
}

// repayment returns the two lines, without their time or order, that take an account's
// debt out of what it has just been given. There are none if it owes nothing.
func (d *deep) repayment(a *account, given charter.Amount) []ledger.Posting {
	amount := min(a.debt.amount, given)
	if amount <= 0 {
		return nil
	}
	return []ledger.Posting{
		{Account: a.row.ID, Kind: ledger.Corrected, Amount: -amount, Counterparty: d.here(charter.Treasury), Memo: ledger.RepaymentMemo},
		{Account: charter.Treasury, Kind: ledger.Corrected, Amount: amount, Counterparty: d.here(a.row.ID), Memo: ledger.RepaymentMemo},
	}
}

// allowRepayment lets one follow the refund of a stranded export. It is not demanded,
// since the history does not say whether the debt had lapsed by then.
func (d *deep) allowRepayment(refund *ledger.Posting) {
	payer := d.account(refund.Account)
	if payer == nil {
		return
	}
	d.repaying = d.repayment(payer, refund.Amount)
	for i := range d.repaying {
		d.repaying[i].Time = refund.Time
	}
	d.repayingAt = d.booked + 1
}

// checkRepayment judges a correction that no order caused.
func (d *deep) checkRepayment(p *ledger.Posting) {
	if len(d.repaying) == 0 || d.booked != d.repayingAt || !sameLine(p, d.repaying[0]) {
		d.unexplained(p)
		return
	}
	d.repaying = d.repaying[1:]
	d.repayingAt++
	if p.Amount < 0 {
		d.account(p.Account).debt.amount += p.Amount
	}
}
