package audit

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// An account is what the history so far makes of one. Its row is only a claim,
// to be compared with that at the end: a key slipped into the row gives no right.
type account struct {
	row ledger.Account
	// opened means that an order has opened it or, for a purse, that its home
	// or the trustees have spoken of it.
	opened bool

	balance        charter.Amount
	lines          uint64
	keys, readers  []charter.Key                  // those that may spend, and those that may only read
	confined       []charter.Key                  // of those that may spend, or once might
	revoked        map[charter.KeyHash]revokedKey // by an order, and so for good
	frozen, closed bool
	thawedAt       charter.Time // by the last order to that effect
	mustRecover    bool
	budget         uint16
	limit          certificate.Limit
	debits         []debit        // under that, oldest first
	debt           charter.Amount // to the treasury
	briefings      []*briefing
	due            []ledger.Posting // the lines that must follow the last report that it obeyed

	purse *purse // nil unless the row says that it is one
}

type revokedKey struct {
	key        charter.Key
	couldSpend bool
}

// A payment is one that an account has received, and may refund.
type payment struct {
	payee  charter.AccountID
	source charter.RegionID
	number uint64 // the export's index, or for a local payment, its line's
	mark   uint64 // the export's
}

func (d *deep) readAccounts() {
	for row := range d.view.Accounts() {
		if slot, found := d.view.Slot(row.ID); !found || slot != len(d.accounts) {
			d.find(ForgedAccount, "the number of account %d does not lead to its row", row.ID)
		}
		d.slots.Add(row.ID)
		d.accounts = append(d.accounts, account{row: row, opened: row.ID == charter.Treasury})
	}
	for slot := range d.accounts {
		a := &d.accounts[slot]
		switch home := a.row.Home; {
		case home == charter.Address{}:
		case a.opened || home.Account == charter.Treasury || d.purseFor(home, a.row.Anchor) != nil:
			d.find(ForgedAccount, "account %d cannot be the purse of account %d of region %d", a.row.ID, home.Account, home.Region)
		default:
			d.readPurse(a)
		}
	}
}

func (d *deep) readPurse(a *account) {
	home := a.row.Home
	if other := d.purses[home]; other != nil {
		a.purse = &purse{traveller: other.purse.traveller}
	} else {
		a.purse = &purse{traveller: &traveller{purses: map[charter.Anchor]*account{}, first: a.row.ID}}
	}
	a.purse.purses[a.row.Anchor] = a
	if current, _ := d.view.Visitor(home); current == a.row.ID || d.purses[home] == nil {
		d.purses[home] = a
	}
	if a.row.Anchor.IsZero() {
		a.purse.cure.rank, a.purse.cure.lines = d.view.CureOf(&a.row)
	}
}

// row returns the account that has a row under a number, or nil.
func (d *deep) row(id charter.AccountID) *account {
	slot, found := d.slots.Of(id)
	if !found {
		return nil
	}
	return &d.accounts[slot]
}

// account returns one that has been opened, or nil.
func (d *deep) account(id charter.AccountID) *account {
	if a := d.row(id); a != nil && a.opened {
		return a
	}
	return nil
}

// open gives a member the account that a receipt names, if that is a new one.
func (d *deep) open(number uint64, member order.Member) {
	a := d.row(charter.AccountID(number))
	slot, _ := d.slots.Of(charter.AccountID(number))
	switch {
	case a == nil || uint64(a.row.ID) != number || slot <= d.lastOpened:
		d.find(ForgedAccount, "%q was given account %d, which was not a new one", member.Name, number)
		return
	case a.purse != nil || a.row.Name != member.Name:
		d.find(ForgedAccount, "account %d was opened for %q, and its row says otherwise", number, member.Name)
	}
	d.lastOpened = slot
	a.opened = true
	a.keys = []charter.Key{member.Key}
	d.notePlaceholder(a, member.Key)
}

func (a *account) holds(key charter.Key) bool {
	return slices.Contains(a.keys, key) || slices.Contains(a.readers, key)
}

// spenders returns those of some keys that may spend.
func (a *account) spenders(keys ...charter.Key) []charter.Key {
	return slices.DeleteFunc(slices.Clone(keys), func(key charter.Key) bool { return !slices.Contains(a.keys, key) })
}

func (a *account) drop(key charter.Key) {
	same := func(held charter.Key) bool { return held == key }
	a.keys = slices.DeleteFunc(a.keys, same)
	a.readers = slices.DeleteFunc(a.readers, same)
}

func (a *account) revoke(key charter.Key) {
	if a.revoked == nil {
		a.revoked = map[charter.KeyHash]revokedKey{}
	}
	a.revoked[key.Hash()] = revokedKey{key, slices.Contains(a.keys, key)}
	a.drop(key)
}

func (a *account) everHeld(key charter.Key) bool {
	was, revoked := a.revoked[key.Hash()]
	return revoked && was.key == key || a.holds(key)
}

// book moves a line's money, whether or not the line had a reason.
func (d *deep) book(p *ledger.Posting) {
	d.booked++
	d.checkExplained(p)
	a := d.account(p.Account)
	if a == nil {
		d.find(Unbalanced, "the history has a line for account %d, which had not been opened", p.Account)
		return
	}
	a.lines++
	if a.purse != nil {
		d.notePaid(a.purse, p)
	}
	if due := a.balance + p.Amount; p.Balance != due || due < 0 || due > charter.MaxAmount || p.Seq != a.lines {
		d.find(Unbalanced, "line %d of account %d says %d, and the %d lines so far come to %d", p.Seq, p.Account, p.Balance, a.lines, due)
	}
	d.report.Balances += p.Balance - a.balance
	a.balance = p.Balance // Report one fault once.
}

// checkAccounts holds the rows, which the region acts on, to the whole history.
func (d *deep) checkAccounts() {
	d.hearBefore(d.totals.Archived)
	for slot := range d.accounts {
		a := &d.accounts[slot]
		if held := d.books.Balance(a.row.ID); held != a.balance {
			d.find(Unbalanced, "account %d holds %d, and its history comes to %d", a.row.ID, held, a.balance)
		}
		if a.debt > 0 && a.balance > 0 {
			d.find(Unbalanced, "account %d holds %d, and has not repaid the %d that it owes the treasury", a.row.ID, a.balance, a.debt)
		}
		d.checkBriefings(a)
		switch {
		case !a.opened:
			d.find(ForgedAccount, "no order opened account %d, and no other region asked for it as a purse", a.row.ID)
		case !a.matchesRow() || a.budget != a.row.Budget || a.limit != a.row.Limit || len(a.due) > 0:
			d.find(ForgedAccount, "the keys or the state of account %d are not what its history makes them", a.row.ID)
		case a.purse != nil && !(a.followsHome() && a.followsHomesLimit()):
			d.find(ForgedAccount, "purse %d has not followed the last word of its home", a.row.ID)
		}
	}
	if d.report.Balances != d.totals.Balances || d.issued != d.totals.Issued || d.loss != d.totals.Loss {
		d.find(Unbalanced, "the region states balances of %d, issues of %d and a loss of %d, and its history comes to %d, %d and %d",
			d.totals.Balances, d.totals.Issued, d.totals.Loss, d.report.Balances, d.issued, d.loss)
	}
}

func (a *account) matchesRow() bool {
	var keys, readers []charter.Key
	for _, held := range a.row.Keys {
		switch {
		case !a.mayMark(held):
			return false
		case held.Revoked:
		case held.ReadOnly:
			readers = append(readers, held.Key)
		default:
			keys = append(keys, held.Key)
		}
	}
	frozenAtHome := a.purse != nil && a.purse.frozen
	loaded := a.purse != nil && a.purse.loaded
	return sameKeys(keys, a.keys) && sameKeys(readers, a.readers) && a.row.Loaded == loaded &&
		a.row.Frozen == a.frozen && a.row.MustRecover == a.mustRecover && a.row.Closed == a.closed && a.row.FrozenAtHome == frozenAtHome
}

func sameKeys(a, b []charter.Key) bool { return among(a, b) && among(b, a) }

func among(some, all []charter.Key) bool {
	return !slices.ContainsFunc(some, func(key charter.Key) bool { return !slices.Contains(all, key) })
}
