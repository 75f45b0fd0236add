package ledger

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// Registrars stop a visitor, and cannot know which of her purses home will name next. So a freeze or closure
// passes to each purse that becomes current, and one thaw of the current purse ends the freeze for all.

// InheritedMemo is on the line that freezes or closes a purse, because registrars had done so to an earlier one.
const InheritedMemo = "as was the purse that this one replaces"

// FrozenWithMemo takes its place on a freeze.
const FrozenWithMemo = "as was another purse of the same member's"

// ThawedWithMemo takes its place on a thaw.
const ThawedWithMemo = "as was the purse that has replaced this one"

// mostThawedTogether bounds the lines of one thaw, since a thief of home's keys can give an address thousands of purses.
const mostThawedTogether = order.MaxList

func (l *Ledger) inheritStops(last, purse *Account) {
	l.inheritFreeze(last, purse)
	if last.Closed && !purse.Closed {
		purse.Closed = true
		l.noteInherited(last, purse, Closed, InheritedMemo)
	}
}

// inheritFreeze also passes on which freeze a thaw must name, even to a purse that is frozen already.
func (l *Ledger) inheritFreeze(last, purse *Account) {
	if !last.Frozen || last.ID == purse.ID {
		return
	}
	purse.Frozen = true
	l.putLast(freezesOf(purse), l.view.Last(freezesOf(last)))
	l.noteInherited(last, purse, Frozen, FrozenWithMemo)
}

func freezesOf(account *Account) order.Subject {
	return order.Subject{Kind: order.KindFreeze, Number: uint64(account.ID)}
}

func (l *Ledger) noteInherited(from, purse *Account, kind PostingKind, memo string) {
	l.post(Posting{Account: purse.ID, Kind: kind, Counterparty: purse.Home, Index: uint64(from.ID), Memo: memo})
}

// spreadFreeze follows the order's receipt. The thaw of a retired purse does not spread,
// since it need not name the last freeze of the current one.
func (l *Ledger) spreadFreeze(freeze order.Freeze) {
	purse := l.accounts.edit(freeze.Account)
	switch {
	case !purse.Visitor():
	case freeze.Frozen:
		current := l.currentOf(purse)
		l.inheritFreeze(purse, current)
		l.saveAccount(current)
	case l.currentOf(purse) == purse:
		l.thawRetired(purse)
	}
}

func (l *Ledger) thawRetired(current *Account) {
	var frozen []charter.AccountID
	for id := range under[count](l.view, anchoredTable, addressKey(current.Home)) {
		if other := l.accounts.get(charter.AccountID(id)); other.Frozen {
			if frozen = append(frozen, other.ID); len(frozen) == mostThawedTogether {
				break
			}
		}
	}
	for _, id := range frozen {
		retired := l.accounts.edit(id)
		retired.Frozen = false
		l.saveAccount(retired)
		l.noteInherited(current, retired, Thawed, ThawedWithMemo)
		l.queueSweep(id)
	}
}
