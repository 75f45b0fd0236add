package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A visitor account is a travel purse where it is spent. Loads and control
// records reach it in any order, so whichever comes first opens it, and each
// says how recent it is: that is its rank. A rank is a place in home's control
// stream, so any word of a new generation outranks all that an old one said.

func loadsPurse(export *certificate.Export) bool { return export.Purpose.Loads() }

func (l *Ledger) judgeLoad(from *peer, index uint64, load *certificate.Export) certificate.Verdict {
	home, w := charter.Address{Region: from.Region, Account: load.Payer}, wordOf(index, load)
	purse, found := l.findPurse(home, load.Anchor())
	current := l.currentOf(purse)
	switch {
	case !found && !l.canOpenPurse(from):
		return certificate.Overflow
	case purse.Closed || current.Closed:
		return certificate.ClosedPayee
	case load.Payer == charter.Treasury:
		return certificate.Imported
	case found && l.isRecalled(purse, index, load), purse.Retired && w.rank < current.keysAsOf:
		return certificate.Recalled
	case l.lacksKeyAfter(from, purse, w, load.Purpose):
		return certificate.NoKey
	}
	return certificate.Imported
}

// A word is the state of a purse's home account, as a load or a visitor change gives it.
type word struct {
	kind     certificate.Kind // of its stream
	index    uint64
	rank     uint64
	keys     []charter.Key
	revoked  []charter.KeyHash
	confined []charter.Key
	frozen   bool
	fenced   bool // so it may only have forgotten a freeze
	deed     certificate.Deed
	limit    certificate.Limit
	retires  bool // it names another purse, for which there is no room
}

func wordOf(index uint64, load *certificate.Export) word {
	return word{
		kind: certificate.Exports, index: index, rank: min(load.KeysAsOf, certificate.Ceiling(index)),
		keys: load.Keys, revoked: load.Revoked, confined: load.Confined().Among(load.Keys), deed: load.Deed(), limit: load.Limit(),
	}
}

// lacksKeyAfter reports whether a load must go back, so that home founds a new purse. Any load must if no key could
// spend it: neither end lets the last key be revoked, but each may have revoked a different one. One that
// the member ordered must if one of her keys could not. A top-up never empties a purse that she can still use.
func (l *Ledger) lacksKeyAfter(home *peer, visitor *Account, w word, purpose certificate.Purpose) bool {
	if w.rank < visitor.keysAsOf {
		return len(visitor.live()) == 0
	}
	revoked := func(key charter.Key) bool {
		return !visitor.spends(key) && (!l.mayList(home, visitor, key, w) || slices.Contains(w.revoked, key.Hash()))
	}
	admitted := l.amongAdmitted(visitor, w, l.newlyAdmitted(home, visitor, w))
	if purpose == certificate.Purse && l.lacksLinkedKey(w, admitted, revoked) {
		return true
	}
	return !slices.ContainsFunc(admitted, func(key charter.Key) bool { return !revoked(key) })
}

// admitLoad returns the account that a load is for. A frozen account makes no
// loads, so the load also tells of a thaw.
func (l *Ledger) admitLoad(from *peer, index uint64, load *certificate.Export) charter.AccountID {
	visitor := l.visitor(from, load.Payer, load.Anchor())
	if visitor.Visitor() && !visitor.Loaded {
		visitor.Loaded = true
		l.saveAccount(visitor)
	}
	l.followHome(from, visitor, wordOf(index, load))
	if visitor.Anchor.IsZero() {
		l.noteEarlyLoad(from, visitor, index, load)
		return visitor.ID
	}
	unwanted := l.isUnwantedTopUp(visitor, load)
	l.countLoad(visitor, index, load.Trip(), load.Amount)
	if unwanted {
		l.editRegister(visitor, func(r *recallRegister) { r.emptied = true })
	}
	return visitor.ID
}

// isUnwantedTopUp reports whether a load answers a request that the purse made before its holder sent it home.
func (l *Ledger) isUnwantedTopUp(purse *Account, load *certificate.Export) bool {
	if load.Purpose != certificate.Grant || l.Level() < charter.GateEmptyPursesGoHome {
		return false
	}
	held := l.allowance(purse.ID, purse.Home.Region)
	return held != nil && held.Ended && l.register(purse).emptied
}

func wordOfChange(at uint64, change certificate.VisitorChange) word {
	return word{
		kind: certificate.Controls, index: at, rank: at + 1, frozen: change.Frozen, fenced: change.Fenced,
		keys: change.Keys, revoked: change.Revoked, confined: change.Confined.Among(change.Keys), deed: change.Deed, limit: change.Limit,
	}
}

// changeVisitor retires the current purse even if there is no room for the next, since no revocation would reach it any more.
func (l *Ledger) changeVisitor(from *peer, at uint64, change certificate.VisitorChange) {
	w := wordOfChange(at, change)
	visitor := l.visitor(from, change.Home, change.Anchor)
	if visitor == nil {
		visitor = l.currentPurse(charter.Address{Region: from.Region, Account: change.Home})
		w.keys, w.retires = nil, true
	}
	if visitor == nil {
		return
	}
	if l.followHome(from, visitor, w); visitor.keysAsOf == w.rank {
		l.answerChange(from, visitor, w.keys)
	}
}

// followHome takes on the home account's state, unless a later one is known.
func (l *Ledger) followHome(home *peer, visitor *Account, w word) {
	if !visitor.Visitor() {
		return
	}
	w.keys = l.noteKeys(home, visitor, w)
	current := l.currentOf(visitor)
	outranked := w.rank < current.keysAsOf
	kept := w.fenced && home.mayHaveForgottenFreeze(current)
	if !outranked {
		l.noteLoss(&home.Peer, current)
	}
	if w.frozen {
		l.noteFreezeKnown(current)
		l.noteFreezeHeard(current, w.rank)
	}
	w.frozen = w.frozen || kept
	if outranked {
		return
	}
	l.markCure(home, visitor)
	if w.retires {
		l.retire(visitor)
	} else {
		l.inheritRevocations(visitor, w)
		l.makeCurrent(visitor)
		l.followLimit(visitor, w.limit)
	}
	l.followKeysOf(home, visitor, w)
	if w.frozen != visitor.FrozenAtHome {
		l.noteFromHome(visitor, frozenOrThawed(w.frozen), "")
	}
	if home.doubts(visitor) {
		visitor.lastRecall = 0 // A thief may have used the number of a true recall.
	}
	visitor.keysAsOf = w.rank
	visitor.adopted = false
	visitor.freezeKept = kept
	visitor.FrozenAtHome = w.frozen
	l.saveAccount(visitor)
}

// noteKeys keeps what a word shows of keys whatever its rank. It returns those that the word lists, and the purse has admitted.
func (l *Ledger) noteKeys(home *peer, visitor *Account, w word) []charter.Key {
	admitted := l.admitKeys(home, visitor, w)
	for _, named := range w.revoked {
		l.noteRevokedAtHome(&home.Peer, visitor.FirstPurse(), named)
	}
	return admitted
}

func (l *Ledger) noteFromHome(visitor *Account, event PostingKind, memo string) {
	l.post(Posting{Account: visitor.ID, Kind: event, Counterparty: visitor.Home, Memo: memo})
}

func (l *Ledger) followKeysOf(home *peer, visitor *Account, w word) {
	// Home drops a key only by revoking it, unless it has lost history since it gave
	// that key, or a thief gave it.
	revokedAt := w.rank
	if visitor.keysAsOf < home.vouching.forgotBelow || home.doubts(visitor) {
		revokedAt = 0
	}
	for _, held := range visitor.live() {
		if !slices.Contains(w.keys, held.Key) {
			l.takeKey(visitor, held.Key, revokedAt)
			l.noteFromHome(visitor, KeyRevoked, held.Key.String())
		}
	}
	for _, key := range w.keys {
		if visitor.spends(key) {
			continue
		}
		if record, _ := l.view.keyRecord(visitor.ID, key); home.bars(record) {
			l.noteListed(key, record, w.rank)
			continue
		}
		if l.isBarredFromAll(home, visitor, key, w) {
			continue
		}
		l.giveKey(visitor, AccountKey{Key: key})
		l.noteFromHome(visitor, KeyAdded, key.String())
	}
	visitor.confineOnly(w.confined)
}

// mayList reports whether home's word can give a purse this key. A revocation stands
// whatever home says later, since a restore may have made home forget it. The exception
// is one that rests on keys since made void: home's new keys say what was true.
func (l *Ledger) mayList(home *peer, visitor *Account, key charter.Key, w word) bool {
	record := l.recordAt(visitor, key, w)
	return !home.bars(record) && !l.isBarredFromAll(home, visitor, key, w)
}

// isBarredFromAll reports whether none of an address's purses may be given a key.
func (l *Ledger) isBarredFromAll(home *peer, visitor *Account, key charter.Key, w word) bool {
	return l.view.isRevokedAtHome(&home.Peer, visitor.FirstPurse(), key.Hash()) || l.isReported(home, visitor, key, w)
}

func (p *Peer) bars(record keyRecord) bool { return record.revokedAt > p.doubtedBelow }

// doubts reports whether a purse's keys rest on the word of keys that are now void.
func (p *Peer) doubts(visitor *Account) bool { return visitor.keysAsOf < p.doubtedBelow }

// recalled reports whether an export takes a purse home because home asked.
func (e *Export) recalled() bool {
	return e.Record.Purpose == certificate.Homecoming && e.Order == order.ID{}
}

// emptyPurse sends a purse home because its holder asked. It works while the
// home account is frozen, since the money only goes there.
func (l *Ledger) emptyPurse(visitor *Account, id order.ID) (uint64, Refusal) {
	home, refusal := l.mayEmpty(visitor)
	if refusal != Accepted {
		return 0, refusal
	}
	if held := l.allowance(visitor.ID, home.Region); held != nil {
		held.Ended = true
		held.declinedBelow = held.termsAt + 1
		l.saveAllowance(held)
	}
	if l.hasLevel4Register(visitor) {
		l.editRegister(visitor, func(r *recallRegister) { r.emptied, r.refused = true, false })
	}
	if l.Balance(visitor.ID) == 0 {
		return NoExport, Accepted
	}
	return l.lockByOrder(home, asEmptied, homecoming(visitor, l.balances[l.Slot(visitor.ID)], id)), Accepted
}

// mayEmpty returns a purse's home, if its money may be sent there.
func (l *Ledger) mayEmpty(visitor *Account) (*peer, Refusal) {
	home, refusal := l.reach(visitor.Home.Region)
	switch {
	case refusal != Accepted:
		return nil, refusal
	case visitor.Frozen:
		return nil, AccountFrozen
	case l.Balance(visitor.ID) == 0 && l.Level() < charter.GateEmptyPursesGoHome:
		return nil, InsufficientFunds
	}
	return home, Accepted
}

func homecoming(visitor *Account, amount charter.Amount, id order.ID) Export {
	return Export{Order: id, Record: certificate.Export{
		Payer: visitor.ID, Payee: visitor.Home.Account, Amount: amount, Purpose: certificate.Homecoming,
	}}
}
