package ledger

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// Two accounts may have one key. But a placeholder stands for a member, so from level 2 it opens
// another account only once the last that it opened is closed. See journal/roll.md.

// notePlaceholder heeds only the key that an account was opened with. Anyone can add a key later, or list one for a purse.
func (l *Ledger) notePlaceholder(account *Account) {
	if account.Visitor() || account.ID == charter.Treasury || len(account.Keys) == 0 {
		return
	}
	member, is := order.ParsePlaceholder(account.Keys[0].Key)
	if is && l.Slot(account.ID) > l.Slot(l.placeholders[member]) {
		l.placeholders[member] = account.ID
	}
}

// opensTwice reports whether a list would give a member a second account under her placeholder.
func (l *Ledger) opensTwice(members ...order.Member) bool {
	if !l.Activated() {
		return false
	}
	listed := map[order.MemberHash]bool{}
	for _, opening := range members {
		member, is := order.ParsePlaceholder(opening.Key)
		if !is {
			continue
		}
		last, opened := l.placeholders[member]
		if listed[member] || opened && !l.closed.Has(l.Slot(last)) {
			return true
		}
		listed[member] = true
	}
	return false
}
