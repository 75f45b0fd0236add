package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// Home may replace a purse between an order and its retry, which is then signed for
// another account. So all the purses of one address share the ids of the orders
// whose effect outlasts a purse. Any other, such as a revocation, is decided anew by each.

// purseIDTable has, under an address's first purse and an id, the later purse that used it.
const purseIDTable Table = 85

// mostPursesSearched bounds a search, since a thief of home's keys can give one address thousands.
const mostPursesSearched = 16

func purseIDKey(purse *Account, id order.ID) []byte {
	return append(key(uint64(purse.FirstPurse())), id[:]...)
}

func (l *Ledger) notePurseID(o *order.Order) {
	if !l.sharesID(o) {
		return
	}
	if purse := l.accounts.get(o.Account); purse.ID != purse.FirstPurse() {
		l.putCount(purseIDTable, purseIDKey(purse, o.ID), uint64(purse.ID))
	}
}

func (l *Ledger) sharesID(o *order.Order) bool {
	return l.purses.visitors.Has(l.Slot(o.Account)) && order.OutlastsPurse(o.Body)
}

// usedByAnotherPurse reads no receipt, so its answer does not depend on which volumes are at hand.
func (l *Ledger) usedByAnotherPurse(o *order.Order) bool {
	return l.sharesID(o) && slices.ContainsFunc(l.view.pursesThatMayHaveUsed(l.accounts.get(o.Account), o.ID),
		func(other charter.AccountID) bool { return l.books.Used(other, o.ID) })
}

// pursesThatMayHaveUsed returns the other purses among which to look for an id. The first
// purse's ids have no rows in purseIDTable, and nor have any from before level 3.
func (v View) pursesThatMayHaveUsed(purse *Account, id order.ID) []charter.AccountID {
	others := v.OtherPurses(purse)
	if len(others) == 0 {
		return nil
	}
	if user, found := v.count(purseIDTable, purseIDKey(purse, id)); found {
		return []charter.AccountID{charter.AccountID(user)}
	}
	return others
}

// OtherPurses returns those that a purse's address has here besides. If they are very many, it returns the first and a few more.
func (v View) OtherPurses(purse *Account) []charter.AccountID {
	if !purse.Visitor() {
		return nil
	}
	all := v.listed(anchoredTable, addressKey(purse.Home), mostPursesSearched)
	if !slices.Contains(all, purse.FirstPurse()) {
		all = append(all, purse.FirstPurse())
	}
	return slices.DeleteFunc(all, func(id charter.AccountID) bool { return id == purse.ID })
}

// decisionsOfOtherPurses is [Reader.Decisions] for the other purses of an account's address.
func (v View) decisionsOfOtherPurses(account charter.AccountID, id order.ID, bytes int) (decisions []Decision) {
	purse, _ := v.Account(account)
	for _, other := range v.pursesThatMayHaveUsed(&purse, id) {
		decisions = append(decisions, v.Decisions(other, id, bytes)...)
	}
	return decisions
}

// answeredForAnotherPurse is [View.Answered] for an id that the order's own account has not used.
func (v View) answeredForAnotherPurse(signed *order.Signed) (r Receipt, known, same bool) {
	if !order.OutlastsPurse(signed.Body) {
		return Receipt{}, false, false
	}
	for _, decided := range v.decisionsOfOtherPurses(signed.Account, signed.ID, len(signed.Content())) {
		r, known = decided.Receipt, true
		if decided.Order != nil && decided.Order.SameButForAccount(signed) {
			return r, true, true
		}
	}
	return r, known, false
}
