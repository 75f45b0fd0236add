package audit

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// checkRepayment judges a correction that no order caused. It must take all that an account
// can pay of its debt, or else be the very next line, which gives that to the treasury.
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
	if amount <= 0 || !sameLine(p, due) {
		d.unexplained(p)
		return
	}
	a.debt -= amount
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

type controlRecord struct {
	source charter.RegionID
	index  uint64
}

// reload reports whether a load may be sent again: so much must have come back stranded,
// and the purse's region must have said that so much is owed.
func (d *deep) reload(purse ledger.Reload, load certificate.Export) bool {
	debt, told := d.controlAt(purse.Region, load.Ref).(certificate.PurseDebt)
	word := controlRecord{purse.Region, load.Ref}
	if !told || debt.Home != purse.Account || load.Amount > min(d.stranded[purse], debt.Owed-d.reloaded[word]) {
		return false
	}
	d.reloaded[word] += load.Amount
	d.stranded[purse] -= load.Amount
	if d.stranded[purse] == 0 {
		delete(d.stranded, purse)
	}
	return true
}

// mayBeSpent reports whether a stranded load was of a history that its destination had lost
// by the time that it answered, or was sent again in the place of such a load.
func (d *deep) mayBeSpent(load *ledger.Export) bool {
	for _, known := range d.charters {
		own := known.Region(d.report.Region)
		peer := known.Region(load.Destination)
		if own != nil && peer != nil && own.Generation+peer.Generation == generationOf(load.Outcome) {
			return load.Index < pastOf(known, peer.ID, own.ID).forgotBelow || load.Record.Memo == ledger.ReloadMemo
		}
	}
	return false
}
