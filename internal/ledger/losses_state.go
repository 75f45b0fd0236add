package ledger

import "kestrelsound.coop/islandline/charter"

// lossState is what the rules that follow a loss of history keep in memory.
type lossState struct {
	debts       map[charter.AccountID]charter.Amount // to the treasury
	paidDebtors []charter.AccountID                  // credited since collectDebts
	forgetful   map[charter.AccountID]bool           // those with a row in forgottenIDTable
}

func newLossState() lossState {
	return lossState{debts: map[charter.AccountID]charter.Amount{}, forgetful: map[charter.AccountID]bool{}}
}

func (s *lossState) load(view View) {
	s.loadDebts(view)
	s.loadForgottenIDs(view)
}
