package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// From [charter.GateOldPursesRetired] home replaces each purse that has no anchor, as its next load would. The purse's
// region sends its money home once it hears that. One that home has forgotten is never retired, and stays spendable.

// beginRetiring leaves all the work to Release, since a region may have hundreds of thousands of purses.
func (l *Ledger) beginRetiring() {
	if _, found := first(rows[purse](l.view, purseTable, nil, nil)); found {
		l.summary.Unretired = 1
	}
}

// retireOldPurses goes through the next few purses. It also restates those that have yet
// to hear of a confined key, or may have failed to follow a link and have had no way to say so.
func (l *Ledger) retireOldPurses() {
	var next []purse
	next, l.summary.Unretired = l.view.pursesFrom(l.summary.Unretired)
	for _, abroad := range next {
		switch account := l.accounts.get(abroad.account); {
		case len(abroad.deed.Founders) == 0:
			l.foundAnew(account, l.peer(abroad.region))
		case l.confinedPlaces(account) != 0 || len(abroad.deed.Links) > 0:
			l.tellOf(account, abroad)
		}
	}
}

// HasRetiredOldPurses reports whether an account's purses abroad must all have anchors by now.
func (v View) HasRetiredOldPurses(account charter.AccountID) bool {
	unretired := v.summary().Unretired
	return v.NetworkLevel() >= charter.GateOldPursesRetired && (unretired == 0 || uint64(account)+1 < unretired)
}

// takeLevel1Recall takes a recall of level 1, or its answer. Once purses are retired, that does their work.
func (l *Ledger) takeLevel1Recall(from *peer, at uint64, record certificate.Control) {
	if l.NetworkLevel() >= charter.GateOldPursesRetired {
		return
	}
	switch record := record.(type) {
	case certificate.SendHome:
		l.recall(from, at, record)
	case certificate.NothingLeft:
		l.noteAnswer(from, record.Home, record.Number+1, record.Behind)
	}
}

// OldPurses lists the purses here that have no anchor and are in use, among a few of one peer's accounts from
// some number on. Next is the number to go on from, or zero after the last.
func (v View) OldPurses(peer charter.RegionID, from charter.AccountID) (purses []charter.AccountID, next charter.AccountID) {
	read := 0
	for id := range rows[count](v, visitorTable, key(uint64(peer), uint64(from)), after(key(uint64(peer)))) {
		current, _ := v.Account(charter.AccountID(id))
		if read++; read > resumeStep {
			return purses, current.Home.Account
		}
		if !current.isSwept() {
			purses = append(purses, current.ID)
		}
	}
	return purses, 0
}
