package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A region's checkpoint keys can take a key from a purse, and can never give it one. The purse admits
// its founders, whom its anchor names, and each key that one of those, or two of home's registrars,
// have signed for. Home's word then says which of the admitted keys may spend.

// hasAdmitted goes by the purse's key records. A purse of level 1 may have one of a thief's
// key, and so counts only the keys that it has now.
func (l *Ledger) hasAdmitted(purse *Account, key charter.Key) bool {
	return purse.spends(key) || !purse.Anchor.IsZero() && purse.opened() && l.view.everHad(purse.ID, key)
}

// opened is false for a purse that is only being judged.
func (a *Account) opened() bool { return a.ID != charter.Treasury }

// newlyAdmitted returns the keys that a word's deed adds to those that a purse has admitted. It must come
// before the word's revocations are noted: a key that signed a link may have been revoked since.
func (l *Ledger) newlyAdmitted(home *peer, purse *Account, w word) (keys []charter.Key) {
	admitted := func(key charter.Key) bool { return slices.Contains(keys, key) || l.hasAdmitted(purse, key) }
	if !slices.ContainsFunc(w.keys, func(key charter.Key) bool { return !admitted(key) }) || w.deed.Anchor(purse.Home) != purse.Anchor {
		return nil
	}
	for _, founder := range w.deed.Founders {
		if !admitted(founder) {
			keys = append(keys, founder)
		}
	}
	vouches := func(key charter.Key) bool { return admitted(key) && l.mayList(home, purse, key, w) }
	for _, raw := range w.deed.Links {
		link, err := l.parseLink(raw)
		if err != nil || link.CheckFor(l.charter.Network, home.Region) != nil {
			continue
		}
		if key, gives := l.keyGivenBy(link, purse.Home, vouches); gives && !admitted(key) && link.Verify() == nil {
			keys = append(keys, key)
		}
	}
	return keys
}

// parseLink passes over the link of a confined key until home's words can say that it is one.
func (l *Ledger) parseLink(raw []byte) (*order.Signed, error) {
	link, err := order.Parse(raw)
	if err != nil {
		return nil, err
	}
	if add, _ := link.Body.(order.AddKey); add.Confined && !l.pursesReport() {
		return nil, order.ErrNewer
	}
	return link, nil
}

// keyGivenBy returns the spending key that a link gives to an account, if its signers have the right.
func (l *Ledger) keyGivenBy(link *order.Signed, home charter.Address, vouches func(charter.Key) bool) (charter.Key, bool) {
	switch body := link.Body.(type) {
	case order.AddKey:
		return body.Key, link.Account == home.Account && !body.ReadOnly && anySigner(link, vouches)
	case order.Recover:
		registrars := signersAmong(link, l.charter.Region(home.Region).Registrars)
		return body.Key, body.Account == home.Account && registrars >= order.RecoveryQuorum
	}
	return charter.Key{}, false
}

// lacksLinkedKey reports whether a word lists a key that the purse can never admit, because the key
// that signed for it is revoked. Home had forgotten that revocation then, or never knew of it.
func (l *Ledger) lacksLinkedKey(w word, admitted []charter.Key, revoked func(charter.Key) bool) bool {
	return len(admitted) < len(w.keys) && slices.ContainsFunc(w.deed.Links, func(raw []byte) bool {
		link, err := l.parseLink(raw)
		if err != nil {
			return false
		}
		add, is := link.Body.(order.AddKey)
		lacked := is && slices.Contains(w.keys, add.Key) && !slices.Contains(admitted, add.Key)
		return lacked && !revoked(add.Key) && anySigner(link, revoked)
	})
}

// admitKeys returns those of a word's keys that the purse has admitted, once it has read the deed.
func (l *Ledger) admitKeys(home *peer, purse *Account, w word) []charter.Key {
	fresh := l.newlyAdmitted(home, purse, w)
	for _, key := range fresh {
		if !l.view.everHad(purse.ID, key) {
			record := l.recordAt(purse, key, w)
			record.account, record.revoked = purse.ID, true // until a word lists it
			l.putKeyRecord(key, record)
		}
	}
	return l.amongAdmitted(purse, w, fresh)
}

func (l *Ledger) amongAdmitted(purse *Account, w word, fresh []charter.Key) []charter.Key {
	if l.isOfLevel1(purse, w) {
		return w.keys
	}
	return slices.DeleteFunc(slices.Clone(w.keys), func(key charter.Key) bool {
		return !slices.Contains(fresh, key) && !l.hasAdmitted(purse, key)
	})
}

// recordAt returns what a purse knows of a key. That is any revocation
// which one of its founders, or the registrars here, made at the purse that it replaces. Below level 4, home never hears of those.
func (l *Ledger) recordAt(purse *Account, key charter.Key, w word) keyRecord {
	own, known := l.view.keyRecord(purse.ID, key)
	if !purse.opened() {
		own = keyRecord{}
	} else if known && (!purse.Retired || own.revokedAt == forEver) {
		return own
	}
	current, found := l.view.Visitor(purse.Home)
	record, _ := l.view.keyRecord(current, key)
	if found && record.revokedAt == forEver && (len(record.atPurse.by) == 0 || record.atPurse.signedByAny(w.deed.Founders)) {
		return record
	}
	return own
}

// inheritRevocations is for a retired purse that home names again.
func (l *Ledger) inheritRevocations(purse *Account, w word) {
	if !purse.Retired {
		return
	}
	keys := slices.Clone(w.keys)
	for _, held := range purse.Keys {
		keys = append(keys, held.Key)
	}
	for _, key := range keys {
		if record := l.recordAt(purse, key, w); record.revokedAt == forEver && record.account != purse.ID && l.view.everHad(purse.ID, key) {
			record.account = purse.ID
			l.putKeyRecord(key, record)
		}
	}
}

// linkKey adds an order that has given an account a spending key to the deeds of its purses. A purse whose
// deed is full is founded anew. The caller tells the purses.
func (l *Ledger) linkKey(account *Account, link []byte, replacesAll bool) {
	for _, abroad := range l.pursesOf(account) {
		if replacesAll {
			abroad.deed.Links, abroad.replacedUntil = nil, 0
		}
		abroad.deed.Links = append(abroad.deed.Links, link)
		if len(abroad.deed.Links) > certificate.MaxLinks {
			l.replaceDeed(&abroad, account)
		}
		l.savePurse(abroad)
	}
}

// linkOf keeps only as many signatures as an order needs, since anyone can add more. It must
// come before the order takes effect.
func (l *Ledger) linkOf(signed *order.Signed, needed int) []byte {
	link := *signed
	link.Signers = nil
	for _, signer := range signed.Signers {
		if len(link.Signers) < needed && l.hasSay(signer.Key, signed) && !slices.Contains(link.Keys(), signer.Key) {
			link.Signers = append(link.Signers, signer)
		}
	}
	return link.Bytes()
}
