package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A thief with a region's keys can give its members' purses a key of his own. What he orders
// with that looks like any order. So after the cure, home lists every key that each account has ever
// had, and whatever a key that is not among them did at the purse was the thief's doing.

// tellKeyHistory says nothing if the account's row may have let a key go, since that would pass for a thief's.
func (l *Ledger) tellKeyHistory(account *Account, in *peer) {
	if l.home().FirstEpoch == 0 || len(account.Keys) == maxKeysInRow {
		return
	}
	history := certificate.KeyHistory{Home: account.ID}
	for _, held := range account.Keys {
		if !held.ReadOnly {
			history.Keys = append(history.Keys, held.Key)
		}
	}
	l.tell(in, history)
}

// A KeyHistory is the first that a purse's home has given since its last cure.
type KeyHistory struct {
	Index uint64 // in home's control stream
	Keys  []charter.Key
}

func (h *KeyHistory) code(c *coder) {
	number(c, &h.Index)
	list(c, &h.Keys, func(k *charter.Key) { c.fixed(k[:]) })
}

// keyHistory finds none that a thief may have signed.
func (v View) keyHistory(home *Peer, purse charter.AccountID) (h KeyHistory, found bool) {
	found = v.get(keyHistoryTable, key(uint64(purse)), &h)
	return h, found && h.Index >= home.vouching.robbedBelow
}

func (h *KeyHistory) has(key charter.Key) bool { return slices.Contains(h.Keys, key) }

// takeKeyHistory undoes the revocations that a thief made at a purse.
func (l *Ledger) takeKeyHistory(from *peer, at uint64, told certificate.KeyHistory) {
	id, found := l.view.Visitor(charter.Address{Region: from.Region, Account: told.Home})
	if !found || id == charter.Treasury || from.vouching.robbedBelow == 0 {
		return
	}
	if _, known := l.view.keyHistory(&from.Peer, id); known {
		return
	}
	history := KeyHistory{at, told.Keys}
	l.put(keyHistoryTable, key(uint64(id)), &history)
	for _, held := range history.Keys {
		if record, _ := l.view.keyRecord(id, held); from.blames(record.atPurse, &history) {
			l.undoRevocation(l.accounts.edit(id), held, record.atPurse)
		}
	}
}

// A purseRevocation is one that was ordered at a purse, where the signer may prove to have been a thief.
type purseRevocation struct {
	by       []charter.Key
	keysAsOf uint64 // the rank of the word that had given those their right
	listedAt uint64 // and of the last that has listed the revoked key since, or zero
}

func (r *purseRevocation) code(c *coder) {
	list(c, &r.by, func(k *charter.Key) { c.fixed(k[:]) })
	if len(r.by) > 0 {
		number(c, &r.keysAsOf, &r.listedAt)
	}
}

// blames reports whether a revocation was surely a thief's. A key that home does not know may also be
// one that it has forgotten, and to undo what that did could bring a stolen phone back.
func (p *Peer) blames(r purseRevocation, history *KeyHistory) bool {
	remembered := p.vouching.forgotBelow <= r.keysAsOf && r.keysAsOf < p.vouching.robbedBelow
	return len(r.by) > 0 && remembered && !slices.ContainsFunc(r.by, history.has)
}

func (l *Ledger) noteRevokers(visitor *Account, revoked charter.Key, by []charter.Key) {
	record, _ := l.view.keyRecord(visitor.ID, revoked)
	record.atPurse = purseRevocation{by: by, keysAsOf: visitor.keysAsOf}
	l.put(keyTable, keyRecordKey(visitor.ID, revoked), &record)
}

// noteListed lets a key come back though the word that lists it overtakes the history that clears it.
func (l *Ledger) noteListed(visitor *Account, barred charter.Key, rank uint64) {
	if record, _ := l.view.keyRecord(visitor.ID, barred); len(record.atPurse.by) > 0 {
		record.atPurse.listedAt = rank
		l.put(keyTable, keyRecordKey(visitor.ID, barred), &record)
	}
}

// undoRevocation leaves it to home's word whether the key may spend.
func (l *Ledger) undoRevocation(visitor *Account, revoked charter.Key, r purseRevocation) {
	l.put(keyTable, keyRecordKey(visitor.ID, revoked), &keyRecord{account: visitor.ID, revoked: true})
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

func addUpToMax(a, b charter.Amount) charter.Amount { return min(a+b, charter.MaxAmount) }
