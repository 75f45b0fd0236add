package ledger

import "kestrelsound.coop/islandline/charter"

// A glimpse is what nearly every query about one account begins by reading, copied from memory.
type glimpse struct {
	summary summary
	account Account
	exists  bool
}

// ViewFor returns a view that is quick to answer about one account. The ledger must have
// been flushed. The caller gives the view its Reader: the books as they are at this instant.
func (l *Ledger) ViewFor(id charter.AccountID) View {
	known := &glimpse{summary: l.summary}
	known.account, known.exists = l.Account(id)
	return View{known: known}
}
