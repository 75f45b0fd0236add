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
}

func (l *Ledger) addDebt(account charter.AccountID, amount charter.Amount) {
	debt := min(l.debts[account]+amount, charter.MaxAmount)
	if debt == 0 {
		delete(l.debts, account)
		l.books.Delete(debtTable, key(uint64(account)))
		return
	}
	l.debts[account] = debt
	l.putCount(debtTable, key(uint64(account)), uint64(debt))
}

// collectDebts must follow whatever credits an account. Its lines are no part of
// an order, and so come after that order's receipt.
func (l *Ledger) collectDebts() {
	for _, account := range l.paidDebtors {
		l.repay(account)
	}
	l.paidDebtors = l.paidDebtors[:0]
}

func (l *Ledger) repay(account charter.AccountID) {
	amount := min(l.debts[account], l.balances[l.Slot(account)])
	if amount == 0 {
		return
	}
	l.addDebt(account, -amount)
	l.post(Posting{Account: account, Kind: Corrected, Amount: -amount, Counterparty: l.address(charter.Treasury), Memo: RepaymentMemo})
	l.post(Posting{Account: charter.Treasury, Kind: Corrected, Amount: amount, Counterparty: l.address(account), Memo: RepaymentMemo})
}
