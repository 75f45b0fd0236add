package recovery

import (
	"kestrelsound.coop/islandline/certificate"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// An Uncollectable is what a peer says that a purse owes, beyond all that these books saw come back from it,
// or sent to it if that is more, or both together if it has had its last load. Home never pays that, or a captured peer could empty its accounts.
type Uncollectable struct {
	Home   charter.AccountID `json:"home"`
	Purse  charter.Address   `json:"purse"`
	Amount charter.Amount    `json:"amount"`
}

// judgeDebts has home pay what a peer says that its purses owe, out of what each has sent back, and then of its loads.
func (j *judge) judgeDebts(peer charter.RegionID) {
	debts := func(page *filedPage) []certificate.Debt { return page.Debts }
	for _, debt := range listedIn(j.plan.compared[peer].theirs.imports, debts, func(d certificate.Debt) charter.AccountID { return d.Home }) {
		key := ledger.CaseKey{Account: debt.Home, Peer: peer, Payment: charter.DebtOf(debt.Anchor)}
		cameBack, loaded := j.cameBack[key]
		delete(j.cameBack, key) // A peer gains nothing by listing a purse twice.
		d := j.of(key, debt.Purse)
		d.other = debt.Purse
		unseen := max(d.sent-debt.Collected, 0)
		owed := debt.Owes - unseen - j.view.Case(key).Waived

		var due charter.Amount
		kind, why := PurseDebt, "only the other region says that the purse owes this"
		switch _, exists := j.view.Account(debt.Home); {
		case !exists || debt.Home == charter.Treasury || !loaded:
		case debt.Pending:
			due, d.waits = owed, "some of the purse's money is still on its way"
		case cameBack <= d.sent && !j.takesLoads(peer, debt):
			due = max(min(owed, cameBack+j.loaded[key]-d.sent), 0)
			kind, why = UnprovedAdjustment, why+"; her next load goes to a new purse, and will not repay it"
		case cameBack <= d.sent && !j.isLoading(peer, debt.Home): // One loss lets each load be spent once more.
			due = max(min(owed, j.loaded[key]-d.sent), 0)
			kind, why = UnprovedAdjustment, why+"; she may have spent a load twice"
		default:
			due = max(min(owed, cameBack-d.sent), 0)
		}
		if due > 0 {
			j.open(d, order.Settle, due, kind, why)
		}
		if owed > due {
			j.Unsettled = j.Unsettled || j.isLoading(peer, debt.Home)
			j.Uncollectable = append(j.Uncollectable, Uncollectable{debt.Home, charter.Address{Region: peer, Account: debt.Purse}, owed - due})
		}
	}
}

// takesLoads reports whether the member's next load would go to the purse that owes, and so repay it. One of level 1 gets no more.
func (j *judge) takesLoads(peer charter.RegionID, debt certificate.Debt) bool {
	current := j.view.Deed(debt.Home, peer).Anchor(charter.Address{Region: j.region, Account: debt.Home})
	return debt.Anchor == current && current != charter.Anchor{}
}

// isLoading reports whether a load is on its way. It will repay a debt, or come back and have the purse retired.
func (j *judge) isLoading(peer charter.RegionID, member charter.AccountID) bool {
	for e := range j.view.Pending(member) {
		if e.Destination == peer && isLoad(e.Record.Purpose) {
			return true
		}
	}
	return false
}
