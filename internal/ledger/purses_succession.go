package ledger

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// An address and an anchor together name a purse. Of an address's purses, home's latest word names the
// one that is current. Every other is retired: it has no keys, and sends home whatever it holds or gets.
// So home keeps no list of old purses, and a word that is repeated, late or forged loses no money.

// anchoredTable has the purses of each address that has several, under home region, home account and anchor.
const anchoredTable Table = 83

func addressKey(home charter.Address) []byte { return key(uint64(home.Region), uint64(home.Account)) }

func anchoredKey(home charter.Address, anchor charter.Anchor) []byte {
	return appendKey(addressKey(home), binary.BigEndian.Uint64(anchor[:]), binary.BigEndian.Uint64(anchor[8:]))
}

// Visitor returns the account here that holds an address's current travel purse. For a
// treasury, that is this region's treasury.
func (v View) Visitor(home charter.Address) (charter.AccountID, bool) {
	if home.Account == charter.Treasury {
		return charter.Treasury, true
	}
	id, found := v.count(visitorTable, addressKey(home))
	return charter.AccountID(id), found
}

// Anchored is Visitor for the purse with some anchor, which may be retired.
func (v View) Anchored(home charter.Address, anchor charter.Anchor) (charter.AccountID, bool) {
	if id, found := v.count(anchoredTable, anchoredKey(home, anchor)); found {
		return charter.AccountID(id), true
	}
	id, found := v.Visitor(home)
	if only, _ := v.Account(id); only.Visitor() && only.Anchor != anchor {
		return 0, false
	}
	return id, found
}

// VisitorsOf yields all the purses of some of a peer's accounts, in the order of those accounts' numbers.
func (v View) VisitorsOf(peer charter.RegionID, homes certificate.Interval) iter.Seq[Account] {
	return func(yield func(Account) bool) {
		for id := range rows[count](v, visitorTable, key(uint64(peer), homes.First), key(uint64(peer), homes.End)) {
			current, _ := v.Account(charter.AccountID(id))
			if !yield(current) {
				return
			}
			for other := range under[count](v, anchoredTable, addressKey(current.Home)) {
				if retired, _ := v.Account(charter.AccountID(other)); other != id && !yield(retired) {
					return
				}
			}
		}
	}
}

// Current returns the purse that has taken a retired one's place, and any other account as it is.
func (v View) Current(account Account) Account {
	if account.Retired {
		id, _ := v.Visitor(account.Home)
		account, _ = v.Account(id)
	}
	return account
}

// MayReadRetired lets a member keep the history of a purse that has no keys any more. Her key must read its
// successor, so that revocations count, and must not have been revoked at the old one. No more can be asked of
// a key that is newer than the old purse. So a thief of home's checkpoint keys, who can found a successor, can read too.
func (v View) MayReadRetired(purse Account, key charter.Key) bool {
	successor := v.Current(purse)
	record, had := v.keyRecord(purse.ID, key)
	if v.Level() >= charter.GateFormerPursesOpen {
		return successor.MayRead(nil, key) && record.revokedAt != forEver
	}
	return successor.MayRead(nil, key) && had && record.revokedAt == 0
}

// FormerPurses returns the retired purses of a current one's address that a key may read, oldest first.
// Anyone can list any key, and a thief can found thousands of purses. So it looks at only a
// few of the address's, and at the oldest so many accounts that have ever had the key.
func (v View) FormerPurses(purse Account, key charter.Key, most int) []charter.AccountID {
	former := append(v.everListing(key, most), v.OtherPurses(&purse)...)
	slices.SortFunc(former, func(a, b charter.AccountID) int {
		first, _ := v.Slot(a)
		second, _ := v.Slot(b)
		return cmp.Compare(first, second)
	})
	return slices.DeleteFunc(slices.Compact(former), func(id charter.AccountID) bool {
		other, _ := v.Account(id)
		return !other.Retired || other.Home != purse.Home || !v.MayReadRetired(other, key)
	})
}

// mayCancelFor reports whether an order may cancel what some account has sent. A purse's may
// do so for one that it replaced, by a key that spends the one and reads the other.
func (l *Ledger) mayCancelFor(signed *order.Signed, payer charter.AccountID) bool {
	if payer == signed.Account || !l.Exists(payer) {
		return payer == signed.Account
	}
	return l.view.actsForFormer(l.accounts.get(signed.Account), l.accounts.get(payer), signed.Keys())
}

func (v View) actsForFormer(purse, former *Account, signers []charter.Key) bool {
	return former.Retired && former.Home == purse.Home &&
		slices.ContainsFunc(signers, func(key charter.Key) bool { return purse.manages(key) && v.MayReadRetired(*former, key) })
}

// currentPurse returns nil if an address has no purse here.
func (l *Ledger) currentPurse(home charter.Address) *Account {
	if id, found := l.view.Visitor(home); found {
		return l.accounts.edit(id)
	}
	return nil
}

// currentOf returns the current purse of a purse's address.
func (l *Ledger) currentOf(purse *Account) *Account {
	if purse.Retired {
		return l.currentPurse(purse.Home)
	}
	return purse
}

// findPurse returns the purse with some anchor, or else one that could be opened.
func (l *Ledger) findPurse(home charter.Address, anchor charter.Anchor) (purse *Account, found bool) {
	current := l.currentPurse(home)
	switch {
	case current == nil:
		return &Account{Home: home, Anchor: anchor}, false
	case current.Anchor == anchor || !current.Visitor():
		return current, true
	}
	if id, found := l.view.count(anchoredTable, anchoredKey(home, anchor)); found {
		return l.accounts.edit(charter.AccountID(id)), true
	}
	return &Account{Home: home, Anchor: anchor, Retired: true, eldest: current.FirstPurse()}, false
}

// FirstPurse returns the first that a purse's address had here. The keys that home has revoked are filed under it.
func (a *Account) FirstPurse() charter.AccountID { return cmp.Or(a.eldest, a.ID) }

// AsPayer returns what an account's exports say of its anchor, or nil if it has none.
func (a *Account) AsPayer() *certificate.PurseDetails {
	if a.Anchor.IsZero() {
		return nil
	}
	return &certificate.PurseDetails{Anchor: a.Anchor}
}

// MaxPurses is how many purses one peer may open here in a generation. To open one costs
// nothing, so no cap bounds it. This is twice the members of the largest region, and all 39
// peers together leave most of [charter.MaxAccounts] free.
//
// The count never falls within a generation. So if home's word about a purse finds no
// room, no load of that purse will, and no revocation or recall is lost.
const MaxPurses = 100_000

func (l *Ledger) canOpenPurse(from *peer) bool { return from.purses < MaxPurses && l.canOpen(1) }

// visitor opens the purse if need be. It returns nil if there is no room. Unless it
// is its address's first, a new purse is retired until home's word names it.
func (l *Ledger) visitor(from *peer, account charter.AccountID, anchor charter.Anchor) *Account {
	home := charter.Address{Region: from.Region, Account: account}
	purse, found := l.findPurse(home, anchor)
	if found {
		return purse
	}
	if !l.canOpenPurse(from) {
		return nil
	}
	from.purses++
	from.unsaved = true
	name := addressKey(home)
	if purse.isSwept() {
		name = anchoredKey(home, anchor)
	}
	purse.ID = l.freeNumbers(1, name)
	l.openAccount(*purse)
	if purse.Retired {
		l.listAnchor(l.currentPurse(home))
		l.listAnchor(purse)
	} else {
		l.putCount(visitorTable, addressKey(home), uint64(purse.ID))
	}
	return l.accounts.edit(purse.ID)
}

func (l *Ledger) listAnchor(purse *Account) {
	l.putCount(anchoredTable, anchoredKey(purse.Home, purse.Anchor), uint64(purse.ID))
}

// makeCurrent retires the purse that was current, if it is another. What that remembered
// for its home passes on, and so does its allowance. The caller saves the purse.
func (l *Ledger) makeCurrent(purse *Account) {
	last := l.currentOf(purse)
	purse.Retired = false
	if last == purse {
		return
	}
	l.putCount(visitorTable, addressKey(purse.Home), uint64(purse.ID))
	purse.keysAsOf = last.keysAsOf
	purse.freezeLost, purse.doubtedFreeze, purse.doubtedAtLoss = last.freezeLost, last.doubtedFreeze, last.doubtedAtLoss
	purse.freezeRetold = last.freezeRetold
	l.moveAllowance(last, purse)
	l.inheritStops(last, purse)
	l.retire(last)
}

// retire takes a purse's keys, but not for good: the word that retires it may be a thief's.
func (l *Ledger) retire(purse *Account) {
	for _, held := range purse.live() {
		l.takeKey(purse, held.Key, 0)
		l.noteFromHome(purse, KeyRevoked, held.Key.String())
	}
	purse.Retired = true
	l.saveAccount(purse)
	l.queueSweep(purse.ID)
}
