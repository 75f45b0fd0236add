package ledger

import "kestrelsound.coop/islandline/charter"

// After a restore, a member may be charged for an export before getting back the money
// that paid for it, or after spending that money a second time. The treasury stands in
// meanwhile. What it stood in for is a debt, and is repaid out of whatever the account is
// given next. So between entries, an account that owes anything holds nothing.
//
// The treasury is such an account too. What it could not pay is booked as held twice, and is its
// own debt, which it repays by destroying that much. So it never matters which money came first.
//
// The treasury does not stand in for forged money that has been spent. That is booked as held twice,
// and is the spender's debt all the same. It is repaid last, and the treasury destroys the repayment.
//
// A debt never lapses. A treasurer who forgives one, or has collected it in cash, pays the
// account that much, and the money comes straight back.

// RepaymentMemo is on both lines of a repayment.
const RepaymentMemo = "repaid to the treasury, which had stood in for a correction"

// HeldTwiceMemo is on the one line by which the treasury repays its own debt.
const HeldTwiceMemo = "taken out of the supply, for a correction that had been booked as held twice"

func (s *lossState) loadDebts(view View) {
	for key, debt := range keyedRows[count](view, debtTable, 1) {
		s.debts[narrow[charter.AccountID](key[0])] = charter.Amount(debt)
	}
}

func (l *Ledger) addDebt(account charter.AccountID, amount charter.Amount) {
	debt := min(l.losses.debts[account]+amount, charter.MaxAmount)
	if debt == 0 {
		delete(l.losses.debts, account)
		l.books.Delete(debtTable, key(uint64(account)))
		return
	}
	l.losses.debts[account] = debt
	l.putCount(debtTable, key(uint64(account)), uint64(debt))
}

// Debt returns what an account owes.
func (v View) Debt(account charter.AccountID) charter.Amount {
	debt, _ := v.count(debtTable, key(uint64(account)))
	return charter.Amount(debt)
}

func (v View) forgedDebt(account charter.AccountID) charter.Amount {
	debt, _ := v.count(forgedDebtTable, key(uint64(account)))
	return charter.Amount(debt)
}

func (l *Ledger) addForgedDebt(account charter.AccountID, amount charter.Amount) {
	l.addDebt(account, amount)
	l.putSum(forgedDebtTable, key(uint64(account)), bounded(l.view.forgedDebt(account)+amount))
}

// passOnForgedDebt has the treasury owe what an account has just repaid of forged money.
func (l *Ledger) passOnForgedDebt(account charter.AccountID) {
	if repaid := l.view.forgedDebt(account) - l.losses.debts[account]; repaid > 0 {
		l.putSum(forgedDebtTable, key(uint64(account)), l.losses.debts[account])
		l.addDebt(charter.Treasury, repaid)
	}
}

// collectDebts must follow whatever credits an account. Its lines are no part of
// an order, and so come after that order's receipt.
func (l *Ledger) collectDebts() {
	for i := 0; i < len(l.losses.paidDebtors); i++ { // A repayment may add the treasury.
		l.repay(l.losses.paidDebtors[i])
	}
	l.losses.paidDebtors = l.losses.paidDebtors[:0]
}

func (l *Ledger) repay(account charter.AccountID) {
	amount := min(l.losses.debts[account], l.balances[l.Slot(account)])
	if amount == 0 {
		return
	}
	l.addDebt(account, -amount)
	if account == charter.Treasury {
		l.destroy(amount)
		return
	}
	l.passOnForgedDebt(account)
	l.post(Posting{Account: account, Kind: Corrected, Amount: -amount, Counterparty: l.address(charter.Treasury), Memo: RepaymentMemo})
	l.post(Posting{Account: charter.Treasury, Kind: Corrected, Amount: amount, Counterparty: l.address(account), Memo: RepaymentMemo})
}

// destroy takes money that was held twice out of the treasury, and out of the supply.
func (l *Ledger) destroy(amount charter.Amount) {
	amount = min(amount, charter.MaxAmount-l.summary.Loss) // No statement can give a greater loss.
	l.correctBalance(Posting{Account: charter.Treasury, Amount: -amount, Counterparty: l.address(charter.Treasury), Memo: HeldTwiceMemo})
	l.summary.Loss += amount
	l.summary.Unstated = true
}
