package ledger

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A cap or a recovery is drafted into a file, which may spend weeks on a boat or in
// a pocket, and which anyone may hand in. Each replaces the one before it, so each
// says when it was drafted, and an older one never undoes a newer. A thaw that got
// no answer may likewise be sent again long after, and must not undo a later freeze.

// elapsedRow ends the key under which is kept the elapsed time at which the latest was carried out.
const elapsedRow = 1

// superseded reports whether an order about the same region or account, drafted later, has been carried out.
func (l *Ledger) superseded(kind order.Kind, subject uint64, drafted charter.Time) bool {
	latest, found := l.view.count(draftedTable, key(uint64(kind), subject))
	if drafted > l.now+day {
		return found // It was drafted by a wrong clock, and so may be older than any.
	}
	if charter.Time(latest) > l.now {
		// The date was ahead then, and has come back. Work out when that truly was.
		elapsedThen, _ := l.view.count(draftedTable, key(uint64(kind), subject, elapsedRow))
		return drafted < l.now-charter.Time(l.elapsed-int64(elapsedThen))
	}
	return drafted < charter.Time(latest)
}

// noteDrafted believes no date in the future, or one drafter's wrong clock would
// shut out every later order.
func (l *Ledger) noteDrafted(kind order.Kind, subject uint64, drafted charter.Time) {
	l.putCount(draftedTable, key(uint64(kind), subject), uint64(max(0, min(drafted, l.now))))
	l.putCount(draftedTable, key(uint64(kind), subject, elapsedRow), uint64(l.elapsed))
}
