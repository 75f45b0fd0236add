package ledger

import (
	"kestrelsound.coop/islandline/charter"
)

// A region may reopen before it has every correction, and then a purse can take home money that it had
// already spent. The correction leaves it in debt, and may never find anything in it again. So
// home keeps the sum of what has come home, and the trustees may charge the debt to that.

// addCameHome counts every generation: a restore may void what a purse was paid before it went home.
func (l *Ledger) addCameHome(from *peer, account charter.AccountID, change charter.Amount) {
	if account == charter.Treasury {
		return
	}
	at := key(uint64(from.Region), uint64(account))
	sum, _ := l.view.count(cameHomeTable, at)
	l.putCount(cameHomeTable, at, uint64(max(addUpToMax(charter.Amount(sum), change), 0)))
}
