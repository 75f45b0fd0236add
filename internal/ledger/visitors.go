package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A visitor account is a travel purse where it is spent. Loads and control
// records reach it in any order, so whichever comes first opens it, and each
// says how recent it is.

func loadsPurse(export *certificate.Export) bool {
	return export.Purpose == certificate.Purse || export.Purpose == certificate.Grant
}

// Visitor returns the account here that holds an address's travel purse. For a
// treasury, that is this region's treasury.
func (v View) Visitor(home charter.Address) (charter.AccountID, bool) {
	if home.Account == charter.Treasury {
		return charter.Treasury, true
	}
	id, found := v.count(visitorTable, key(uint64(home.Region), uint64(home.Account)))
	return charter.AccountID(id), found
}

// visitor opens the account if need be. It returns nil if the region is full.
func (l *Ledger) visitor(from *peer, account charter.AccountID) *Account {
	home := charter.Address{Region: from.Region, Account: account}
	id, found := l.view.Visitor(home)
	if !found {
		if !l.canOpen(1) {
			return nil
		}
		id = l.openAccount(Account{Home: home})
		l.putCount(visitorTable, key(uint64(home.Region), uint64(home.Account)), uint64(id))
	}
	return &l.accounts[id.Slot()]
}

func (l *Ledger) judgeLoad(from *peer, index uint64, load *certificate.Export) certificate.Verdict {
	id, found := l.view.Visitor(charter.Address{Region: from.Region, Account: load.Payer})
	switch {
	case !found && !l.canOpen(1):
		return certificate.Overflow
	case found && l.closed[id.Slot()]:
		return certificate.ClosedPayee
	case found && index < l.accounts[id.Slot()].recalledBefore:
		return certificate.Recalled
	}
	return certificate.Imported
}

// admitLoad returns the account that a load is for. A frozen account makes no
// loads, so the load also tells of a thaw.
func (l *Ledger) admitLoad(from *peer, load *certificate.Export) charter.AccountID {
	visitor := l.visitor(from, load.Payer)
	l.followHome(visitor, load.KeysAsOf, load.Keys, false)
	return visitor.ID
}

func (l *Ledger) changeVisitor(from *peer, at uint64, change certificate.VisitorChange) {
	if visitor := l.visitor(from, change.Home); visitor != nil {
		l.followHome(visitor, at+1, change.Keys, change.Frozen)
	}
}

// followHome takes on the home account's state, unless a later one is known. A
// key that was revoked here stays revoked, whatever home says.
func (l *Ledger) followHome(visitor *Account, asOf uint64, keys []charter.Key, frozen bool) {
	if !visitor.Visitor() || asOf < visitor.keysAsOf {
		return
	}
	event := func(kind PostingKind, memo string) {
		l.post(Posting{Account: visitor.ID, Kind: kind, Counterparty: visitor.Home, Memo: memo})
	}
	opening := len(visitor.Keys) == 0
	for i, held := range visitor.Keys {
		if !held.Revoked && !slices.Contains(keys, held.Key) {
			visitor.Keys[i].Revoked = true
			event(KeyRevoked, held.Key.String())
		}
	}
	for _, key := range keys {
		if visitor.key(key) == nil {
			if l.giveKey(visitor, AccountKey{Key: key}); !opening {
				event(KeyAdded, key.String())
			}
		}
	}
	if frozen != visitor.FrozenAtHome {
		event(frozenOrThawed(frozen), "")
	}
	visitor.keysAsOf, visitor.FrozenAtHome = asOf, frozen
	l.saveAccount(visitor)
}

// recall sends a purse home because home asked. The request may have overtaken
// a load, which must then be refused, or it would be left behind. While the way
// home is halted the money stays, where it can still be spent.
func (l *Ledger) recall(from *peer, request certificate.SendHome) {
	visitor := l.visitor(from, request.Home)
	if visitor == nil || !visitor.Visitor() {
		return
	}
	visitor.recalledBefore = max(visitor.recalledBefore, request.Before)
	l.saveAccount(visitor)
	if _, refusal := l.reach(from.Region); refusal == Accepted && !visitor.Frozen && l.balances[visitor.ID.Slot()] > 0 {
		l.lock(from, homecoming(visitor, l.balances[visitor.ID.Slot()], order.ID{}))
	}
}

// emptyPurse sends a purse home because its holder asked. It works while the
// home account is frozen, since the money only goes there.
func (l *Ledger) emptyPurse(visitor *Account, id order.ID) (uint64, Refusal) {
	home, refusal := l.reach(visitor.Home.Region)
	switch {
	case refusal != Accepted:
		return 0, refusal
	case visitor.Frozen:
		return 0, AccountFrozen
	case l.balances[visitor.ID.Slot()] == 0:
		return 0, InsufficientFunds
	}
	if held := l.allowance(visitor.ID, home.Region); held != nil {
		held.Ended = true
		l.saveAllowance(held)
	}
	return l.lock(home, homecoming(visitor, l.balances[visitor.ID.Slot()], id)), Accepted
}

func homecoming(visitor *Account, amount charter.Amount, id order.ID) Export {
	return Export{Order: id, Record: certificate.Export{
		Payer: visitor.ID, Payee: visitor.Home.Account, Amount: amount, Purpose: certificate.Homecoming,
	}}
}
