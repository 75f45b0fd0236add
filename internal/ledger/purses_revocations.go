package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// That a word of home's leaves a key out does not show that it was revoked: the history that
// spoke may never have had it. So each word also names the keys that home has revoked, and the
// purse keeps those names, whichever words reach it and in whatever order. Home may forget them.

// revokedKeys lists the keys that only read too, if the account's row is full and may have
// let one go. The list is then longer than [certificate.MaxRevoked], and so is known not to be whole.
func (a *Account) revokedKeys() (revoked []charter.KeyHash) {
	for _, held := range a.Keys {
		if held.Revoked && (!held.ReadOnly || len(a.Keys) == maxKeysInRow) {
			revoked = append(revoked, held.Key.Hash())
		}
	}
	return revoked
}

// hasTwinOf reports whether another key in the row has a key's hash. Anyone can make two that
// do. A purse would count them as one, and so take a full row's list for a whole one.
func (a *Account) hasTwinOf(key charter.Key) bool {
	hash := key.Hash()
	return slices.ContainsFunc(a.Keys, func(held AccountKey) bool { return held.Key != key && held.Key.Hash() == hash })
}

// revokedAtHomePrefix changes with each cure, which voids all that home's old keys have named.
func revokedAtHomePrefix(home *Peer, purse charter.AccountID) []byte {
	return key(uint64(purse), home.doubtedBelow)
}

func revokedAtHomeKey(home *Peer, purse charter.AccountID, named charter.KeyHash) []byte {
	return appendKey(revokedAtHomePrefix(home, purse), uint64(named))
}

func (l *Ledger) noteRevokedAtHome(home *Peer, purse charter.AccountID, named charter.KeyHash) {
	if !l.view.isRevokedAtHome(home, purse, named) {
		l.putCount(revokedAtHomeTable, revokedAtHomeKey(home, purse, named), uint64(home.Generation))
	}
}

// noteAllRevoked keeps the names in a slice that halts its stream. No more of it is obeyed, but a fork
// is just when home may have forgotten them, and the audit could not tell later where the halt had come.
func (l *Ledger) noteAllRevoked(from *peer, s *certificate.Slice, fresh []certificate.Interval) {
	for _, run := range fresh {
		for at := run.First; at < run.End; at++ {
			change, _ := s.Controls()[at-s.Records().First].(certificate.VisitorChange)
			if len(change.Revoked) == 0 {
				continue
			}
			if visitor := l.visitor(from, change.Home, change.Anchor); visitor != nil && visitor.Visitor() {
				l.noteKeys(from, visitor, wordOfChange(at, change))
			}
		}
	}
}

func (v View) isRevokedAtHome(home *Peer, purse charter.AccountID, named charter.KeyHash) bool {
	_, found := v.count(revokedAtHomeTable, revokedAtHomeKey(home, purse, named))
	return found
}

// revokedAtHome leaves out the keys that are listed already. It fails if home has named too many to be sure of.
func (v View) revokedAtHome(home *Peer, purse charter.AccountID, listed []charter.Key) (others []charter.KeyHash, whole bool) {
	var known []charter.KeyHash
	for _, key := range listed {
		known = append(known, key.Hash())
	}
	read := 0
	prefix := revokedAtHomePrefix(home, purse)
	for row := range v.Scan(revokedAtHomeTable, prefix, after(prefix)) {
		if read == certificate.MaxRevoked {
			return others, false
		}
		read++
		if named := charter.KeyHash(keyParts(revokedAtHomeTable, row, 3)[2]); !slices.Contains(known, named) {
			others = append(others, named)
		}
	}
	return others, true
}

// noteLoss keeps, for the confirmation, what the first word of a generation is about to replace.
func (l *Ledger) noteLoss(p *Peer, visitor *Account) {
	switch {
	case p.doubts(visitor):
		visitor.doubtedAtLoss = p.vouching.forgotBelow
		visitor.doubtedFreeze = visitor.doubtedFreeze || p.frozenBeforeLoss(visitor)
	case visitor.FrozenAtHome && visitor.keysAsOf < p.vouching.forgotBelow:
		visitor.freezeLost = true
	case p.mayHaveForgottenFreeze(visitor): // A rollback may come to light only later.
		visitor.doubtedFreeze = true
	}
}

func (p *Peer) frozenBeforeLoss(visitor *Account) bool {
	return visitor.freezeRetold || visitor.FrozenAtHome && (visitor.keysAsOf < p.vouching.forgotBelow || visitor.freezeKept)
}

// noteFreezeKnown is for any word that tells of a freeze, even one that a thaw has
// overtaken. Home knew of the freeze then, so only its registrars can have thawed the account since.
func (l *Ledger) noteFreezeKnown(visitor *Account) {
	if visitor.freezeLost || visitor.doubtedFreeze {
		visitor.freezeLost = false
		visitor.doubtedFreeze = false
		visitor.freezeRetold = true
		l.saveAccount(visitor)
	}
}

func (p *Peer) listsFreeze(visitor *Account) bool {
	return p.mayHaveForgottenFreeze(visitor) || visitor.freezeLost
}

func (p *Peer) listsDoubtedFreeze(visitor *Account) bool {
	return visitor.doubtedFreeze || p.doubts(visitor) && p.frozenBeforeLoss(visitor)
}

// doubtedAtHome returns what void keys said was revoked before a loss of history, if
// no keys in force had said it again by then. It stops at one key more than [certificate.MaxRevoked].
func (v View) doubtedAtHome(home *Peer, visitor *Account) (doubted []charter.KeyHash) {
	lostBelow := visitor.doubtedAtLoss
	if home.doubts(visitor) {
		lostBelow = home.vouching.forgotBelow
	}
	if lostBelow == 0 {
		return nil
	}
	passedOver := 0
	for row, value := range v.Scan(revokedAtHomeTable, key(uint64(visitor.FirstPurse())), revokedAtHomePrefix(home, visitor.FirstPurse())) {
		var generation count
		decode(revokedAtHomeTable, value, &generation)
		// A thief may have named any number since. To give the rest as doubted bounds the work, and hides none.
		if certificate.Floor(narrow[uint32](uint64(generation))) >= lostBelow && passedOver < certificate.MaxKeysEver {
			passedOver++
			continue
		}
		if named := charter.KeyHash(keyParts(revokedAtHomeTable, row, 3)[2]); !slices.Contains(doubted, named) {
			doubted = append(doubted, named)
		}
		if len(doubted) > certificate.MaxRevoked {
			break
		}
	}
	return doubted
}

// A purseRevocation is one that was ordered at a purse, where the signer may prove to have been a thief.
type purseRevocation struct {
	by       []keyPrefix
	keysAsOf uint64 // the rank of the word that had given those their right
	listedAt uint64 // and of the last that has listed the revoked key since, or zero
}

// A keyPrefix keeps small a row that each word of home's may rewrite. A key
// that matched another's would only make a revocation stand.
type keyPrefix [8]byte

func prefixOf(key charter.Key) keyPrefix { return keyPrefix(key[:]) }

// signedByAny reports whether one of some keys made the revocation.
func (r *purseRevocation) signedByAny(keys []charter.Key) bool {
	return slices.ContainsFunc(keys, func(key charter.Key) bool { return slices.Contains(r.by, prefixOf(key)) })
}

func (r *purseRevocation) code(c *coder) {
	list(c, &r.by, func(k *keyPrefix) { c.fixed(k[:]) })
	if len(r.by) > 0 {
		number(c, &r.keysAsOf, &r.listedAt)
	}
}

// canJudge reports whether a revocation may be a thief's, and home has forgotten nothing since.
func (p *Peer) canJudge(r purseRevocation) bool {
	return len(r.by) > 0 && p.vouching.forgotBelow <= r.keysAsOf && r.keysAsOf < p.vouching.robbedBelow
}

func (l *Ledger) noteRevokers(visitor *Account, revoked charter.Key, by []charter.Key) {
	record, _ := l.view.keyRecord(visitor.ID, revoked)
	record.atPurse = purseRevocation{keysAsOf: visitor.keysAsOf}
	for _, signer := range by {
		record.atPurse.by = append(record.atPurse.by, prefixOf(signer))
	}
	l.putKeyRecord(revoked, record)
}
