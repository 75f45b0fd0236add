package ledger

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// Entitled says cheaply whether an order deserves a place in the log.
//
// It lets through signers who have lost their rights: their order may have been
// carried out before that, and then its retry is owed the first answer.
func (l *Ledger) Entitled(signed *order.Signed) error {
	if err := l.checkLevel(signed.Level()); err != nil {
		return err
	}
	if err := signed.CheckFor(l.charter.Network, l.summary.Region); err != nil {
		return err
	}
	if !l.Exists(signed.Account) || l.home() == nil {
		return ErrUnknownAccount
	}
	if !l.entitledNow(signed) && !l.entitledOnce(signed) {
		return ErrNotEntitled
	}
	return nil
}

func (l *Ledger) entitledNow(signed *order.Signed) bool {
	if signed.Account != charter.Treasury {
		account := l.accounts.get(signed.Account)
		return fromMember(signed.Body) && anySigner(signed, func(key charter.Key) bool { return account.mayOrder(key, signed.Body) })
	}
	switch {
	case !signed.ID.OpenTo(signed.Body.Kind()):
		return false
	case fromMember(signed.Body):
		return signersAmong(signed, l.inOffice().Treasurers) > 0
	case fromTrustees(signed.Body):
		return signersAmong(signed, l.charter.Trustees.Keys) >= l.charter.Trustees.Quorum
	case order.NeedsSeveralRegistrars(signed.Body):
		return signersAmong(signed, l.inOffice().Registrars) >= order.RecoveryQuorum
	case signed.Body.Kind() == order.KindEnrol:
		return anySigner(signed, func(key charter.Key) bool {
			return l.offices.invitations[key] && signed.ID == order.EnrolID(key)
		})
	case order.FromEitherOffice(signed.Body):
		return anySigner(signed, l.inOffice().Approves)
	}
	return signersAmong(signed, l.inOffice().Registrars) > 0
}

// EntitledSigners returns the keys by whose right an order is given, or none if it lacks
// the right. Anyone can add a signature by a key of their own, so the rest mean nothing.
func (l *Ledger) EntitledSigners(signed *order.Signed) []charter.Key {
	if !l.entitledNow(signed) {
		return nil
	}
	return slices.DeleteFunc(signed.Keys(), func(key charter.Key) bool { return !l.hasSay(key, signed) })
}

func (l *Ledger) hasSay(key charter.Key, signed *order.Signed) bool {
	switch {
	case signed.Account != charter.Treasury:
		return l.accounts.get(signed.Account).mayOrder(key, signed.Body)
	case fromMember(signed.Body):
		return slices.Contains(l.inOffice().Treasurers, key)
	case fromTrustees(signed.Body):
		return slices.Contains(l.charter.Trustees.Keys, key)
	case signed.Body.Kind() == order.KindEnrol:
		return l.offices.invitations[key] && signed.ID == order.EnrolID(key)
	case order.FromEitherOffice(signed.Body):
		return l.inOffice().Approves(key)
	}
	return slices.Contains(l.inOffice().Registrars, key)
}

func (l *Ledger) entitledOnce(signed *order.Signed) bool {
	if signed.Account != charter.Treasury {
		return fromMember(signed.Body) && anySigner(signed, l.accounts.get(signed.Account).mayHaveSpent)
	}
	if fromTrustees(signed.Body) && signersAmong(signed, l.charter.Trustees.Keys) >= l.offices.leastQuorum {
		return true
	}
	for office, serving := range l.officeHolders(l.inOffice()) {
		if anySigner(signed, func(key charter.Key) bool { return l.offices.officers[office][key] && !slices.Contains(serving, key) }) {
			return true
		}
	}
	return false
}

// EverHeld reports whether a member's order has a signer whose key the account once had.
// [Ledger.Entitled] cannot tell, once the account's row has let some keys go.
func (v View) EverHeld(signed *order.Signed) bool {
	return anySigner(signed, func(key charter.Key) bool { return v.everHad(signed.Account, key) })
}

func fromMember(body order.Body) bool   { return body.Kind() < order.KindOpen }
func fromTrustees(body order.Body) bool { return body.Kind() >= order.KindIssue }

func anySigner(signed *order.Signed, test func(charter.Key) bool) bool {
	for i := range signed.Signers {
		if test(signed.Signers[i].Key) {
			return true
		}
	}
	return false
}

// signersAmong counts keys and not signatures, so that signing twice is no use.
func signersAmong(signed *order.Signed, keys []charter.Key) (distinct int) {
	for _, key := range keys {
		if anySigner(signed, func(signer charter.Key) bool { return signer == key }) {
			distinct++
		}
	}
	return distinct
}

// MayRead reports whether a key may see the balance and history of an account in a region.
func (a *Account) MayRead(in *charter.Region, key charter.Key) bool {
	return a.holds(key) || a.ID == charter.Treasury && slices.Contains(in.Treasurers, key)
}

// An Access is what a key may do with an account's history.
type Access struct {
	MayRead bool
	// Stopped is set if the account is frozen, here or at home, or is closed.
	Stopped bool
	// InDoubt is set if the account is a purse whose keys may be a thief's.
	InDoubt bool
}

// Access looks only at memory, and allocates nothing for a member.
func (l *Ledger) Access(id charter.AccountID, key charter.Key) Access {
	if !l.Exists(id) {
		return Access{}
	}
	account := l.accounts.get(id)
	home := &charter.Region{}
	if id == charter.Treasury && l.home() != nil {
		home = l.inOffice()
	}
	return Access{MayRead: account.MayRead(home, key), Stopped: account.Stopped(), InDoubt: l.inDoubt(account)}
}

// home returns this region's entry in the charter, or nil before it is added.
func (l *Ledger) home() *charter.Region { return l.charter.Region(l.summary.Region) }

// officeHolders returns the keys of those who serve in each.
func (l *Ledger) officeHolders(home *charter.Region) (serving [3][]charter.Key) {
	if home != nil {
		serving = [...][]charter.Key{l.charter.Trustees.Keys, home.Registrars, home.Treasurers}
	}
	return serving
}

func (l *Ledger) adopt(amended *charter.Charter) {
	l.charter = amended
	l.offices.leastQuorum = min(cmp.Or(l.offices.leastQuorum, amended.Trustees.Quorum), amended.Trustees.Quorum)
	for office, serving := range l.officeHolders(l.home()) {
		for _, key := range serving {
			l.offices.officers[office][key] = true
		}
	}
}
