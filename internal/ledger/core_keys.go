package ledger

import (
	"math"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

const (
	// maxLiveKeys is as many as can follow a member to a travel purse.
	maxLiveKeys = certificate.MaxKeys
	// FixedKeys is how many of an account's first keys keep their places in its row for
	// ever, so that a stored order can name its signer by position.
	FixedKeys = 16
	// maxKeysInRow leaves room, after those and the live ones, for the keys that a
	// recovery revokes.
	maxKeysInRow = FixedKeys + 2*maxLiveKeys
)

// An AccountKey is one device's right to an account.
type AccountKey struct {
	Key               charter.Key
	ReadOnly, Revoked bool
	Confined          bool // by an order, or at a purse by its home's word
}

func (a *Account) key(key charter.Key) *AccountKey {
	for i := range a.Keys {
		if a.Keys[i].Key == key {
			return &a.Keys[i]
		}
	}
	return nil
}

// mayHaveSpent holds for any key that a full row lacks, since it may have been let go.
func (a *Account) mayHaveSpent(key charter.Key) bool {
	if held := a.key(key); held != nil {
		return !held.ReadOnly
	}
	return len(a.Keys) == maxKeysInRow
}

// holds is for a key of any kind that has not been revoked.
func (a *Account) holds(key charter.Key) bool {
	held := a.key(key)
	return held != nil && !held.Revoked
}

func (a *Account) spends(key charter.Key) bool {
	held := a.key(key)
	return held != nil && !held.ReadOnly && !held.Revoked
}

func (a *Account) spendingKeys() (keys []charter.Key) {
	for _, held := range a.Keys {
		if !held.ReadOnly && !held.Revoked {
			keys = append(keys, held.Key)
		}
	}
	return keys
}

// founders are the keys on which a purse is founded now. An account that has none founds it on
// a key that it has lost, which the purse is never given. So the purse waits for a recovery.
func (a *Account) founders() []charter.Key {
	if keys := a.spendingKeys(); len(keys) > 0 {
		return keys
	}
	for _, held := range slices.Backward(a.Keys) {
		if !held.ReadOnly {
			return []charter.Key{held.Key}
		}
	}
	return nil
}

// live returns a copy of the keys that are not revoked.
func (a *Account) live() []AccountKey {
	return slices.DeleteFunc(slices.Clone(a.Keys), func(held AccountKey) bool { return held.Revoked })
}

func (l *Ledger) addKey(signed *order.Signed, add order.AddKey) Refusal {
	o := &signed.Order
	account := l.accounts.edit(o.Account)
	switch {
	case account.Visitor():
		return NotForVisitors
	case account.ID == charter.Treasury && !add.ReadOnly:
		return NotForTreasury // Only the charter names treasurers.
	case account.Frozen:
		return AccountFrozen
	case l.view.everHad(account.ID, add.Key) || account.hasTwinOf(add.Key):
		return KeyKnown
	case l.view.barred(order.KindAddKey, account.ID, add.Key):
		return KeyKnown
	case len(account.live()) >= maxLiveKeys, !add.ReadOnly && l.replacesTooOften(account):
		return TooManyKeys
	}
	link := l.linkOf(signed, 1)
	l.noteGiver(grantOfKey(account.ID, add.Key), signed)
	l.giveKey(account, AccountKey{Key: add.Key, ReadOnly: add.ReadOnly, Confined: add.Confined && !add.ReadOnly})
	l.saveAccount(account)
	l.note(account.ID, KeyAdded, o, add.Key.String())
	if !add.ReadOnly {
		l.linkKey(account, link, false)
	}
	l.tellPurses(account)
	return Accepted
}

// revokeKey works in a frozen account, and in a travel purse cut off from home:
// those are just where a stolen phone must be stopped.
func (l *Ledger) revokeKey(signed *order.Signed, revoke order.RevokeKey) Refusal {
	o := &signed.Order
	account := l.accounts.edit(o.Account)
	refusal := account.mayRevoke(revoke.Key)
	switch {
	case refusal == UnknownKey && account.Visitor():
		l.reportUnknownKey(account, signed, revoke.Key)
	case refusal != Accepted:
	case account.Visitor():
		signers := slices.DeleteFunc(signed.Keys(), func(key charter.Key) bool { return !account.spends(key) })
		l.reportRevocation(account, signed, revoke.Key)
		l.takeKey(account, revoke.Key, forEver)
		l.noteRevokers(account, revoke.Key, signers)
		l.saveAccount(account)
		l.note(account.ID, KeyRevoked, o, revoke.Key.String())
	default:
		l.noteRevokersAtHome(signed, revoke.Key)
		l.endGrants(account, l.revokeAtHome(account, []charter.Key{revoke.Key}, l.causedBy(o)), l.causedBy(o))
	}
	return refusal
}

func (a *Account) mayRevoke(key charter.Key) Refusal {
	switch held := a.key(key); {
	case held == nil || held.Revoked:
		return UnknownKey
	case !held.ReadOnly && a.cannotSpare(key):
		return LastKey
	}
	return Accepted
}

// recoverAccount gives an account to a new key alone, and says so in its history. All that the old keys granted ends.
func (l *Ledger) recoverAccount(signed *order.Signed, recovery order.Recover) Refusal {
	o := &signed.Order
	account, refusal := l.inCare(recovery.Account)
	switch {
	case refusal != Accepted:
		return refusal
	case account.Visitor() && !l.orphaned(account):
		return NotForVisitors
	case l.view.everHad(account.ID, recovery.Key) || account.hasTwinOf(recovery.Key):
		return KeyKnown
	case l.Level() >= charter.GateRevocationsStand && l.view.barred(order.KindAddKey, account.ID, recovery.Key):
		return KeyKnown
	case l.superseded(recovery, recovery.Replaces):
		return Superseded
	case l.restsOnReplacedSignature(signed, account.ID):
		return SignatureReplaced
	}
	l.noteLast(o)
	for _, held := range account.live() {
		l.takeKey(account, held.Key, forEver)
	}
	l.giveKey(account, AccountKey{Key: recovery.Key})
	account.MustRecover = false
	if account.Visitor() {
		l.adoptPurse(account, o, recovery.Key)
		return Accepted
	}
	l.linkKey(account, l.linkOf(signed, order.RecoveryQuorum), true)
	l.endGrants(account, everyKey, l.causedBy(o))
	l.note(account.ID, Recovered, o, recovery.Key.String())
	return Accepted
}

// A keyRecord is kept for every key that an account has ever had. It finds the account
// from the key, and remembers a revocation after the account's own row has let it go.
type keyRecord struct {
	account charter.AccountID
	revoked bool
	// revokedAt is forEver, unless the key merely ceased to be listed by a purse's
	// home. Then it is the rank of the word that left it out.
	revokedAt uint64
	atPurse   purseRevocation
}

const forEver = math.MaxUint64

func (k *keyRecord) code(c *coder) {
	number(c, &k.account)
	number(c, &k.revokedAt)
	c.flag(&k.revoked)
	if k.revoked {
		k.atPurse.code(c)
	}
}

// keyRecordKey puts a key's accounts in order of age, which their numbers do not show.
func keyRecordKey(slot int, held charter.Key) []byte {
	return slices.Concat(held[:], key(uint64(slot)))
}

func (v View) keyRecord(account charter.AccountID, held charter.Key) (record keyRecord, found bool) {
	slot, found := v.Slot(account)
	if !found || !v.get(keyTable, keyRecordKey(slot, held), &record) || record.account != account {
		return keyRecord{}, false
	}
	return record, true
}

func (l *Ledger) putKeyRecord(held charter.Key, record keyRecord) {
	l.put(keyTable, keyRecordKey(l.Slot(record.account), held), &record)
}

func (v View) everHad(account charter.AccountID, held charter.Key) bool {
	_, found := v.keyRecord(account, held)
	return found
}

func (l *Ledger) indexKey(held charter.Key, account charter.AccountID) {
	l.putKeyRecord(held, keyRecord{account: account})
}

// giveKey and takeKey leave it to the caller to save the account.
func (l *Ledger) giveKey(account *Account, given AccountKey) {
	l.indexKey(given.Key, account.ID)
	l.holders.add(given.Key, account.ID)
	if listedAgain := account.key(given.Key); listedAgain != nil {
		*listedAgain = given
		return
	}
	if len(account.Keys) == maxKeysInRow {
		spare := FixedKeys + slices.IndexFunc(account.Keys[FixedKeys:], func(held AccountKey) bool { return held.Revoked })
		account.Keys = slices.Delete(account.Keys, spare, spare+1)
	}
	account.Keys = append(account.Keys, given)
}

func (l *Ledger) takeKey(account *Account, taken charter.Key, at uint64) {
	account.key(taken).Revoked = true
	l.holders.remove(taken, account.ID)
	l.putKeyRecord(taken, keyRecord{account: account.ID, revoked: true, revokedAt: at})
}

// everListing returns the oldest so many accounts that have ever had a key.
func (v View) everListing(key charter.Key, most int) []charter.AccountID {
	var had []charter.AccountID
	for record := range under[keyRecord](v, keyTable, key[:]) {
		if had = append(had, record.account); len(had) == most {
			break
		}
	}
	return had
}

// AccountsOf returns the accounts that a key may read, travel purses included. Anyone
// can list any key, so it looks at only the oldest so many that have ever had it.
func (v View) AccountsOf(key charter.Key, most int) (accounts []charter.AccountID) {
	read := 0
	for record := range under[keyRecord](v, keyTable, key[:]) {
		if read == most {
			break
		}
		read++
		if !record.revoked {
			accounts = append(accounts, record.account)
		}
	}
	return accounts
}
