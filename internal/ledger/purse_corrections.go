package ledger

import (
	"iter"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// This file is all that recovery at level 2 knows of purses.

// correctPurse follows each correction, once its money has moved. Party is the treasury if it was waived.
func (l *Ledger) correctPurse(with *peer, party charter.AccountID, c order.ExportCorrection) {
	l.correctPurseAtLevel1(with, party, c)
}

// purseFor opens the purse if need be, and gives the treasury if it cannot.
func (l *Ledger) purseFor(home charter.Address, _ charter.Anchor) charter.AccountID {
	from := l.peer(home.Region)
	if from == nil {
		return charter.Treasury
	}
	if purse := l.visitor(from, home.Account); purse != nil {
		return purse.ID
	}
	return charter.Treasury
}

// pairReconciled follows the trustees' word that nothing is left to correct with a peer.
func (l *Ledger) pairReconciled(*peer) {}

// VisitorsOf yields the purses of some of a peer's accounts, in the order of those accounts' numbers.
func (v View) VisitorsOf(peer charter.RegionID, homes certificate.Interval) iter.Seq[Account] {
	return func(yield func(Account) bool) {
		for id := range rows[count](v, visitorTable, key(uint64(peer), homes.First), key(uint64(peer), homes.End)) {
			if visitor, _ := v.Account(charter.AccountID(id)); !yield(visitor) {
				return
			}
		}
	}
}
