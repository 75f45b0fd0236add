package ledger

import (
	"iter"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// An Account is all that a region knows of one, its money aside.
type Account struct {
	ID   charter.AccountID
	Name string
	// Keys has the live keys, and the first and the latest of those revoked.
	Keys []AccountKey
	// A frozen account cannot spend, and a closed one cannot be paid. What a
	// closed account holds, or later gets back, its keys can still pay out.
	Frozen, Closed bool
	// MustRecover is set while it has no key that can manage it, or has keys that may have been revoked. It cannot be thawed meanwhile.
	MustRecover bool
	// Budget is in standard budgets, or zero if no registrar has set it.
	Budget uint16
	Limit  certificate.Limit
	// Downtime is how many milliseconds the region had been off in all when the account was opened.
	Downtime uint64

	// Home is set on a visitor account, which holds a member's travel purse.
	Home charter.Address
	// Anchor tells that purse from the others that its address has had here.
	Anchor charter.Anchor
	// Retired is set while home's latest word names another. Such a purse has no keys, and sends home all that it gets.
	Retired bool
	eldest  charter.AccountID // see FirstPurse
	// FrozenAtHome stops a visitor from spending, as Frozen does.
	FrozenAtHome bool
	// Loaded is set once a load has been credited to a visitor.
	Loaded bool

	adopted       bool   // the registrars here gave it its key, and home has said nothing since
	freezeKept    bool   // home's last word left out its freeze, but came from behind a fence
	freezeLost    bool   // a home that had lost history left out its freeze, and has told of none since
	doubtedFreeze bool   // likewise, but the keys that told of the freeze are void, or no loss was known then
	freezeRetold  bool   // a word ended one of those two. Its keys may yet prove void, and any later thaw with them
	doubtedAtLoss uint64 // where home had last lost history, when keys in force took over from void ones' word
	keysAsOf      uint64 // the size of home's control stream when Keys were true

	// The rest serve only the rules of level 1.

	robbedLines    uint64 // how many lines it had when it first followed a word from after home's last cure
	recalledBefore uint64 // loads below this index must go home again
	loadedInTurn   uint64 // one more than the highest index of a load that overtook no recall
	lastRecall     uint64 // one more than the number of the last recall that was honoured
	frozenRecall   uint64 // and of one that waits for a thaw here
	// correctedRecall is what corrections have shown of lastRecall. They give no date.
	correctedRecall uint64
	// lastAsked is the latest date of any recall that was heeded.
	lastAsked charter.Time
	// frozenReturn is what a recall had sent home, and has come back stranded during a freeze here.
	frozenReturn charter.Amount
	// heldSince is the [Fence.Generation] under which those two were set.
	heldSince uint32
}

func (a *Account) code(c *coder) {
	number(c, &a.ID, &a.Home.Account)
	number(c, &a.Home.Region)
	number(c, &a.Budget)
	number(c, &a.Downtime)
	number(c, &a.keysAsOf, &a.robbedLines, &a.recalledBefore, &a.loadedInTurn, &a.lastRecall, &a.frozenRecall)
	number(c, &a.correctedRecall)
	number(c, &a.lastAsked)
	number(c, &a.frozenReturn)
	number(c, &a.heldSince)
	number(c, &a.doubtedAtLoss)
	c.flag(&a.Frozen, &a.Closed, &a.FrozenAtHome, &a.adopted, &a.MustRecover, &a.freezeKept, &a.Loaded)
	c.flag(&a.freezeLost, &a.doubtedFreeze)
	c.text(&a.Name)
	list(c, &a.Keys, func(k *AccountKey) {
		c.fixed(k.Key[:])
		c.flag(&k.ReadOnly, &k.Revoked)
	})
	limited, confines := a.Limit.Daily != 0, slices.ContainsFunc(a.Keys, AccountKey.isConfined)
	if c.more(a.isSwept() || a.eldest != 0 || limited || a.freezeRetold || confines) {
		c.fixed(a.Anchor[:])
		c.flag(&a.Retired)
		number(c, &a.eldest)
	}
	if c.more(limited || a.freezeRetold || confines) {
		number(c, &a.Limit.Daily, &a.Limit.Raised)
		number(c, &a.Limit.From)
	}
	if c.more(a.freezeRetold || confines) {
		c.flag(&a.freezeRetold)
	}
	if c.more(confines) {
		for i := range a.Keys {
			c.flag(&a.Keys[i].Confined)
		}
	}
}

// Visitor reports whether the account is a travel purse.
func (a *Account) Visitor() bool { return a.Home.Region != 0 }

// Stopped reports whether the account is frozen, here or at home, or is closed.
func (a *Account) Stopped() bool { return a.Frozen || a.FrozenAtHome || a.Closed }

// Account returns a copy of an account.
func (l *Ledger) Account(id charter.AccountID) (Account, bool) {
	if !l.Exists(id) {
		return Account{}, false
	}
	account := *l.accounts.get(id)
	account.Keys = slices.Clone(account.Keys)
	return account, true
}

// FixedKeys returns those of an account's keys whose positions among its Keys will
// never change. They are not to be changed or kept.
func (l *Ledger) FixedKeys(id charter.AccountID) []AccountKey {
	if !l.Exists(id) {
		return nil
	}
	keys := l.accounts.keysOf(id)
	return keys[:min(len(keys), FixedKeys)]
}

// Account returns an account.
func (v View) Account(id charter.AccountID) (account Account, found bool) {
	if v.live != nil {
		return v.live.Account(id)
	}
	if v.known != nil && v.known.exists && v.known.account.ID == id {
		return v.known.account, true
	}
	slot, found := v.Slot(id)
	if !found || !v.get(accountTable, key(uint64(slot)), &account) || account.ID != id {
		return Account{}, false
	}
	return account, true
}

// Accounts yields every account, by slot.
func (v View) Accounts() iter.Seq[Account] { return rows[Account](v, accountTable, nil, nil) }

// AccountsFrom yields the accounts in that slot and all later ones.
func (v View) AccountsFrom(slot uint32) iter.Seq[Account] {
	return rows[Account](v, accountTable, key(uint64(slot)), nil)
}

// openAccount puts an account with a free number in the next slot.
func (l *Ledger) openAccount(account Account) {
	if _, inOrder := account.ID.Slot(); !inOrder {
		l.putCount(drawnTable, key(uint64(account.ID)), uint64(l.summary.Accounts))
	}
	account.Downtime = l.summary.Downtime
	l.summary.Accounts++
	l.seat(account)
	l.balances = append(l.balances, 0)
	for _, held := range account.Keys {
		l.indexKey(held.Key, account.ID)
	}
	l.noteUnsaved(&account)
}

// saveAccount leaves the row to Flush, so that a slice of many small loads of one
// purse writes its keys only once.
func (l *Ledger) saveAccount(account *Account) {
	if account != l.accounts.edit(account.ID) {
		broken("a copy of account %d was changed", account.ID)
	}
	l.noteUnsaved(account)
}

func (l *Ledger) noteUnsaved(account *Account) {
	l.repeatFlags(account)
	l.wrote(2*rowBytes + len(account.Name) + len(account.Keys)*keyBytes)
	l.unsavedAccounts = append(l.unsavedAccounts, account.ID)
}

func (l *Ledger) flushAccounts() {
	slices.Sort(l.unsavedAccounts)
	for _, id := range slices.Compact(l.unsavedAccounts) {
		l.put(accountTable, key(uint64(l.Slot(id))), l.accounts.get(id))
	}
	l.unsavedAccounts = l.unsavedAccounts[:0]
}

// open gives members consecutive accounts, and returns the first.
func (l *Ledger) open(members ...order.Member) (uint64, Refusal) {
	if l.opensTwice(members) {
		return 0, AlreadyMember
	}
	if !l.canOpen(len(members)) {
		return 0, Overflow
	}
	var keys []byte
	for _, member := range members {
		keys = append(keys, member.Key[:]...)
	}
	first := l.freeNumbers(len(members), keys)
	for i, member := range members {
		l.openAccount(Account{ID: first + charter.AccountID(i), Name: member.Name, Keys: []AccountKey{{Key: member.Key}}})
	}
	return uint64(first), Accepted
}

// openAs is open, on the word of some registrars.
func (l *Ledger) openAs(signed *order.Signed, open order.Open) (uint64, Refusal) {
	if l.opensAMemberAgain(signed.ID, open) || l.opensTwice(open.Members) { // Before they count against the registrar.
		return 0, AlreadyMember
	}
	if !l.canOpen(len(open.Members)) || !l.admit(signed.Keys(), len(open.Members)) {
		return 0, Overflow
	}
	return l.open(open.Members...)
}

// inCare returns an account that registrars may act on.
func (l *Ledger) inCare(id charter.AccountID) (*Account, Refusal) {
	if refusal := l.mayCareFor(id); refusal != Accepted {
		return nil, refusal
	}
	return l.accounts.edit(id), Accepted
}

func (l *Ledger) mayCareFor(id charter.AccountID) Refusal {
	switch {
	case !l.Exists(id):
		return NoSuchAccount
	case id == charter.Treasury:
		return NotForTreasury
	}
	return Accepted
}

func (l *Ledger) freeze(o *order.Order, freeze order.Freeze) Refusal {
	account, refusal := l.inCare(freeze.Account)
	if refusal != Accepted {
		return refusal
	}
	if l.superseded(freeze, freeze.Replaces) {
		return Superseded
	}
	if account.MustRecover && !freeze.Frozen {
		return RecoverFirst
	}
	if freeze.Frozen {
		l.noteLast(o) // Even if it is frozen already, this is a reason that no earlier thaw knew of.
	}
	if account.Frozen == freeze.Frozen {
		return Accepted
	}
	account.Frozen = freeze.Frozen
	l.saveAccount(account)
	l.note(account.ID, frozenOrThawed(freeze.Frozen), o, "")
	l.tellPurses(account)
	return Accepted
}

func frozenOrThawed(frozen bool) PostingKind {
	if frozen {
		return Frozen
	}
	return Thawed
}

// close moves no money. Exports on their way to the account will be refused,
// and go back to their payers.
func (l *Ledger) close(o *order.Order, closing order.Close) Refusal {
	account, refusal := l.inCare(closing.Account)
	switch {
	case refusal != Accepted:
		return refusal
	case account.Closed:
		return AccountClosed
	}
	account.Closed = true
	l.saveAccount(account)
	l.note(account.ID, Closed, o, "")
	l.endStandings(account.ID)
	return Accepted
}
