package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// At level 1, a thief with a region's keys can give its members' purses a key of his own. What he orders
// with that looks like any order. So after the cure, home lists every key that each account has ever
// had, and whatever a key that is not among them did at the purse was the thief's doing.

// tellKeyHistory lists the keys that only read too, if the account's row is full. The length then shows that it may have let one go.
func (l *Ledger) tellKeyHistory(account *Account, in *peer) {
	if l.home().FirstEpoch == 0 {
		return
	}
	history := certificate.KeyHistory{Home: account.ID}
	for _, held := range account.Keys {
		if !held.ReadOnly || len(account.Keys) == maxKeysInRow {
			history.Keys = append(history.Keys, held.Key)
		}
	}
	l.tell(in, history)
}

// A KeyHistory is the first that a purse's home has given since its last cure.
type KeyHistory struct {
	Index uint64 // in home's control stream
	Keys  []charter.Key
	// undone are the revocations that this history or an earlier one disowned. That may have been a thief's too.
	undone []undoneRevocation
}

type undoneRevocation struct {
	key charter.Key
	purseRevocation
}

func (h *KeyHistory) code(c *coder) {
	number(c, &h.Index)
	list(c, &h.Keys, func(k *charter.Key) { c.fixed(k[:]) })
	list(c, &h.undone, func(u *undoneRevocation) {
		c.fixed(u.key[:])
		u.purseRevocation.code(c)
	})
}

// keyHistory finds none that a thief may have signed.
func (v View) keyHistory(home *Peer, purse charter.AccountID) (h KeyHistory, found bool) {
	found = v.get(keyHistoryTable, key(uint64(purse)), &h)
	return h, found && h.Index >= home.vouching.robbedBelow
}

func (h *KeyHistory) has(key charter.Key) bool { return slices.Contains(h.Keys, key) }

func (h *KeyHistory) mayLackKeys() bool { return len(h.Keys) == maxKeysInRow }

// takeKeyHistory undoes the revocations that a thief made at a purse.
func (l *Ledger) takeKeyHistory(from *peer, at uint64, told certificate.KeyHistory) {
	id, found := l.view.Visitor(charter.Address{Region: from.Region, Account: told.Home})
	if l.Switched() || !found || id == charter.Treasury || from.vouching.robbedBelow == 0 {
		return
	}
	earlier, known := l.view.keyHistory(&from.Peer, id)
	if known {
		return
	}
	history := KeyHistory{Index: at, Keys: told.Keys}
	for _, undone := range earlier.undone {
		if undone.signedByAny(history.Keys) {
			l.revokeAgain(l.accounts.edit(id), undone)
		} else {
			history.undone = append(history.undone, undone)
		}
	}
	for _, held := range history.Keys {
		if record, _ := l.view.keyRecord(id, held); from.blames(record.atPurse, &history) {
			l.undoRevocation(l.accounts.edit(id), held, record.atPurse)
			history.undone = append(history.undone, undoneRevocation{held, record.atPurse})
		}
	}
	history.undone = history.undone[max(0, len(history.undone)-maxKeysInRow):]
	l.put(keyHistoryTable, key(uint64(id)), &history)
}

// revokeAgain leaves alone a key that has been revoked for ever since, as by a recovery.
func (l *Ledger) revokeAgain(visitor *Account, undone undoneRevocation) {
	if record, _ := l.view.keyRecord(visitor.ID, undone.key); record.revokedAt == forEver && len(record.atPurse.by) == 0 {
		return
	}
	if visitor.spends(undone.key) {
		l.takeKey(visitor, undone.key, forEver)
		l.saveAccount(visitor)
		l.post(Posting{Account: visitor.ID, Kind: KeyRevoked, Counterparty: visitor.Home, Memo: undone.key.String()})
	}
	undone.listedAt = 0
	l.putKeyRecord(undone.key, keyRecord{account: visitor.ID, revoked: true, revokedAt: forEver, atPurse: undone.purseRevocation})
}

// blames reports whether a revocation was surely a thief's. A key that home does not know may also be
// one that it has forgotten, and to undo what that did could bring a stolen phone back.
func (p *Peer) blames(r purseRevocation, history *KeyHistory) bool {
	return p.canJudge(r) && !history.mayLackKeys() && !r.signedByAny(history.Keys)
}

// noteListed lets a key come back though the word that lists it overtakes the history that clears it.
func (l *Ledger) noteListed(barred charter.Key, record keyRecord, rank uint64) {
	if len(record.atPurse.by) > 0 {
		record.atPurse.listedAt = rank
		l.putKeyRecord(barred, record)
	}
}

// undoRevocation leaves it to home's word whether the key may spend.
func (l *Ledger) undoRevocation(visitor *Account, revoked charter.Key, r purseRevocation) {
	l.putKeyRecord(revoked, keyRecord{account: visitor.ID, revoked: true})
	if r.listedAt != visitor.keysAsOf || l.peer(visitor.Home.Region).doubts(visitor) {
		return
	}
	l.giveKey(visitor, AccountKey{Key: revoked})
	l.saveAccount(visitor)
	l.post(Posting{Account: visitor.ID, Kind: KeyAdded, Counterparty: visitor.Home, Memo: revoked.String()})
}

// Amends are what the trustees have booked at one purse, other than for its exports.
type Amends struct {
	Count           uint64
	Repaid, Charged charter.Amount
}

func (a *Amends) code(c *coder) {
	number(c, &a.Count)
	number(c, &a.Repaid, &a.Charged)
}

func (v View) amends(purse charter.AccountID) (a Amends) {
	v.get(amendsTable, key(uint64(purse)), &a)
	return a
}

// amendPurse gives and takes at the cooperative's expense, since what a thief paid out is not followed.
func (l *Ledger) amendPurse(id order.ID, c order.ExportCorrection) {
	amends := l.view.amends(c.Payee)
	amends.Count++
	change := c.Amount
	if c.Remedy == order.RepayPurse {
		amends.Repaid = addUpToMax(amends.Repaid, c.Amount)
	} else {
		amends.Charged = addUpToMax(amends.Charged, c.Amount)
		change = -change
	}
	l.put(amendsTable, key(uint64(c.Payee)), &amends)
	l.summary.Loss -= l.correctBalance(Posting{
		Account: c.Payee, Amount: change, Counterparty: l.address(charter.Treasury), Order: id, Memo: c.Memo(l.summary.Region),
	})
}

// markCure comes before a purse follows a new word. It gives the cure a place
// among the purse's lines, which dates cannot, since they may go back.
func (l *Ledger) markCure(home *peer, purse *Account) {
	if home.awaitsCure(purse) && purse.Anchor.IsZero() {
		purse.robbedLines = l.books.Posted(purse.ID)
	}
}

// noteOwnPurse remembers a settled export that went from one of a member's purses to another.
func (l *Ledger) noteOwnPurse(e *Export, payees []certificate.PurseNumber) {
	if len(payees) == 0 || e.State != Delivered || e.Record.Purse != nil {
		return
	}
	own := certificate.PurseNumber{Account: e.Record.Payee, Home: l.accounts.get(e.Record.Payer).Home}
	if own.Home.Region != 0 && own.Home.Region != e.Destination && slices.Contains(payees, own) {
		l.putCount(ownPurseTable, key(uint64(e.Destination), e.Index), 1)
	}
}
