package audit

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// checkRepayment judges a correction that no order caused. It must take all that an account
// can pay of its debt, or else be the very next line, which gives that to the treasury.
// What the treasury pays of its own debt goes to nobody, and is no longer held twice.
func (d *deep) checkRepayment(p *ledger.Posting) {
	if d.booked == d.repaidAt && sameLine(p, d.repaid) {
		return
	}
	a := d.account(p.Account)
	if a == nil {
		d.unexplained(p)
		return
	}
	amount := min(a.debt, a.balance)
	due := ledger.Posting{
		Account: p.Account, Time: p.Time, Kind: ledger.Corrected, Amount: -amount,
		Counterparty: d.here(charter.Treasury), Memo: ledger.RepaymentMemo,
	}
	if p.Account == charter.Treasury {
		due.Amount = -min(amount, charter.MaxAmount-d.loss)
		due.Memo = ledger.HeldTwiceMemo
	}
	if amount <= 0 || !sameLine(p, due) {
		d.unexplained(p)
		return
	}
	a.debt -= amount
	if p.Account == charter.Treasury {
		d.loss -= due.Amount
		return
	}
	if destroyed := d.cases.ForgedDebts[p.Account] - a.debt; destroyed > 0 {
		setSum(d.cases.ForgedDebts, p.Account, a.debt)
		treasury := d.account(charter.Treasury)
		treasury.debt = bounded(treasury.debt + destroyed)
	}
	d.repaid = ledger.Posting{
		Account: charter.Treasury, Time: p.Time, Kind: ledger.Corrected, Amount: amount,
		Counterparty: d.here(p.Account), Memo: ledger.RepaymentMemo,
	}
	d.repaidAt = d.booked + 1
}

func (d *deep) debts() map[charter.AccountID]charter.Amount {
	debts := map[charter.AccountID]charter.Amount{}
	for _, a := range d.accounts {
		if a.debt != 0 {
			debts[a.row.ID] = a.debt
		}
	}
	return debts
}
