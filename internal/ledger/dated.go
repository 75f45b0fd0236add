package ledger

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A cap or a recovery is drafted into a file, which may spend weeks on a boat or in
// a pocket, and which anyone may hand in. Each replaces the one before it, so each
// says when it was drafted, and an older one never undoes a newer.

// superseded reports whether an order about the same region or account, drafted later, has been carried out.
func (l *Ledger) superseded(kind order.Kind, subject uint64, drafted charter.Time) bool {
	latest, _ := l.view.count(draftedTable, key(uint64(kind), subject))
	return drafted < charter.Time(latest)
}

// noteDrafted believes no date in the future, or one drafter's wrong clock would
// shut out every later order.
func (l *Ledger) noteDrafted(kind order.Kind, subject uint64, drafted charter.Time) {
	l.putCount(draftedTable, key(uint64(kind), subject), uint64(max(0, min(drafted, l.now))))
}
