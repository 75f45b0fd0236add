package ledger

import "kestrelsound.coop/islandline/charter"

// purseState is what the rules of purses keep in memory. A purse's balance is in the core, as any account's is.
type purseState struct {
	visitors, retired SlotSet // see repeatFlags
	allowances        map[charter.AccountID][]Allowance
}

func newPurseState() purseState {
	return purseState{allowances: map[charter.AccountID][]Allowance{}}
}

func (s *purseState) load(view View) {
	for allowance := range rows[Allowance](view, allowanceTable, nil, nil) {
		s.allowances[allowance.Holder] = append(s.allowances[allowance.Holder], allowance)
	}
}
