package ledger

import "kestrelsound.coop/islandline/charter"

// After a restore, a member may be charged for an export before getting back the money
// that paid for it, or after spending that money a second time. The treasury stands in
// meanwhile. What it stood in for is a debt, and is repaid out of whatever the account is
// given next. So between entries, an account that owes anything holds nothing.
//
// A debt never lapses. A treasurer who forgives one, or has collected it in cash, pays the
// account that much, and the money comes straight back.

// RepaymentMemo is on both lines of a repayment.
const RepaymentMemo = "repaid to the treasury, which had stood in for a correction"

func (l *Ledger) loadDebts() {
	for key, debt := range keyedRows[count](l.view, debtTable, 1) {
		l.debts[narrow[charter.AccountID](key[0])] = charter.Amount(debt)
	}
	for r := range rows[reload](l.view, reloadTable, nil, nil) {
		if r.due() > 0 {
			l.reloading[r.account] = true
		}
	}
}

// owes reports whether some of an account's income may have to go elsewhere.
func (l *Ledger) owes(account charter.AccountID) bool {
	return len(l.debts)+len(l.reloading) > 0 && (l.debts[account] > 0 || l.reloading[account])
}

func (l *Ledger) addDebt(account charter.AccountID, amount charter.Amount) {
	debt := min(l.debts[account]+amount, charter.MaxAmount)
	if debt == 0 {
		delete(l.debts, account)
		l.books.Delete(debtTable, key(uint64(account)))
	} else {
		l.debts[account] = debt
		l.putCount(debtTable, key(uint64(account)), uint64(debt))
	}
	l.tellDebt(l.accounts.get(account))
}

// collectDebts must follow whatever credits an account. Its lines are no part of
// an order, and so come after that order's receipt.
func (l *Ledger) collectDebts() {
	for _, account := range l.paidDebtors {
		l.repay(account)
		if l.reloading[account] {
			l.sendAllAgain(account)
		}
	}
	l.paidDebtors = l.paidDebtors[:0]
}

func (l *Ledger) repay(account charter.AccountID) {
	amount := min(l.debts[account], l.balances[account.Slot()])
	if amount == 0 {
		return
	}
	l.addDebt(account, -amount)
	l.post(Posting{Account: account, Kind: Corrected, Amount: -amount, Counterparty: l.address(charter.Treasury), Memo: RepaymentMemo})
	l.post(Posting{Account: charter.Treasury, Kind: Corrected, Amount: amount, Counterparty: l.address(account), Memo: RepaymentMemo})
}
