package ledger

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// After a restore, a member may be charged for an export before getting back the money
// that paid for it: another region's confirmation comes later, or a stranded export has
// yet to be refunded. The treasury stands in meanwhile. So what it stood in for is a debt,
// and is repaid out of such money, or the member would have that twice.
//
// A debt lapses with the region's generation, since by the next restore the treasurer
// may have collected it in other ways.

// RepaymentMemo is on both lines of a repayment.
const RepaymentMemo = "repaid to the treasury, which had stood in for a correction"

func (l *Ledger) debtKey(account charter.AccountID) []byte {
	return key(uint64(account), uint64(l.home().Generation))
}

func (l *Ledger) addDebt(account charter.AccountID, amount charter.Amount) {
	debt, _ := l.view.count(debtTable, l.debtKey(account))
	l.putCount(debtTable, l.debtKey(account), uint64(min(charter.Amount(debt)+amount, charter.MaxAmount)))
}

// repay takes an account's debt, if it has one, out of an amount that it has just been given.
func (l *Ledger) repay(account charter.AccountID, given charter.Amount, cause order.ID) {
	debt, _ := l.view.count(debtTable, l.debtKey(account))
	amount := min(charter.Amount(debt), given)
	if amount == 0 {
		return
	}
	l.addDebt(account, -amount)
	l.post(Posting{
		Account: account, Kind: Corrected, Amount: -amount,
		Counterparty: l.address(charter.Treasury), Order: cause, Memo: RepaymentMemo,
	})
	l.post(Posting{
		Account: charter.Treasury, Kind: Corrected, Amount: amount,
		Counterparty: l.address(account), Order: cause, Memo: RepaymentMemo,
	})
}

// trackDebt follows a correction of which an account has left some part unpaid, or none.
func (l *Ledger) trackDebt(party charter.AccountID, remedy order.Remedy, amount, unpaid charter.Amount, cause order.ID) {
	switch {
	case party == charter.Treasury || !l.Exists(party):
	case remedy == order.CreditPayee:
		l.repay(party, amount, cause)
	case unpaid < 0:
		l.addDebt(party, -unpaid)
	}
}
