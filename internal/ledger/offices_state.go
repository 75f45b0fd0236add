package ledger

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// officeState is what the rules of trustees, registrars, treasurers and operators keep in memory.
type officeState struct {
	officers    [3]map[charter.Key]bool // all who ever held each office here
	leastQuorum int                     // the fewest trustees that ever sufficed
	suspended   []charter.Key           // repeats [Suspensions]
	pauses      Pauses

	invitations  map[charter.Key]bool                   // used or not
	placeholders map[order.MemberHash]charter.AccountID // the last account that each has opened
}

func newOfficeState() officeState {
	return officeState{
		officers:     [...]map[charter.Key]bool{{}, {}, {}},
		invitations:  map[charter.Key]bool{},
		placeholders: map[order.MemberHash]charter.AccountID{},
	}
}

func (s *officeState) load(view View) {
	s.suspended = view.Suspensions().Keys()
	view.get(pausesTable, key(0), &s.pauses)
	for invitation := range rows[invitation](view, invitationTable, nil, nil) {
		s.invitations[invitation.Key] = true
	}
}
