package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// After a restore or a cure, a key that home's word leaves out may have been forgotten, or taken
// away by a thief, and so may be listed again. But if home's key history has it, and a later word
// does not, home has revoked it. The purse must remember that, since the next restore may not.

// noteKnownKeys keeps a key history until the purse has followed a later word.
func (l *Ledger) noteKnownKeys(home *peer, at uint64, told certificate.KeyHistory) {
	id, found := l.view.Visitor(charter.Address{Region: home.Region, Account: told.Home})
	if !found || id == charter.Treasury {
		return
	}
	l.put(knownKeysTable, key(uint64(id)), &KeyHistory{Index: at, Keys: told.Keys})
	l.barKnownKeys(home, l.accounts.get(id))
}

func (l *Ledger) barKnownKeys(home *peer, visitor *Account) {
	var known KeyHistory
	if !l.view.get(knownKeysTable, key(uint64(visitor.ID)), &known) || visitor.keysAsOf <= known.Index {
		return
	}
	l.books.Delete(knownKeysTable, key(uint64(visitor.ID)))
	if known.Index < max(home.vouching.forgotBelow, home.doubtedBelow) {
		return
	}
	for _, held := range known.Keys {
		if record, _ := l.view.keyRecord(visitor.ID, held); record.revoked && !home.bars(record) {
			record.revokedAt = visitor.keysAsOf
			l.put(keyTable, keyRecordKey(visitor.ID, held), &record)
		}
	}
}
