package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A confined key is one that a gateway holds for a member. Whoever steals it can take no more than each day's
// limit, at home and at each purse, and can do nothing that outlasts its revocation. Home's words list it with the
// other keys and mark it, since a restore takes a key that a purse has lost for one that was revoked.

func (k AccountKey) isConfined() bool { return k.Confined }

// mayOrder reports whether a key of a member's account may give an order.
func (a *Account) mayOrder(key charter.Key, body order.Body) bool {
	switch body := body.(type) {
	case order.Pay:
		return a.spends(key)
	case order.ConfineKey:
		return a.spends(key) && key == body.Key
	}
	return a.manages(key)
}

func (a *Account) manages(key charter.Key) bool { return a.spends(key) && !a.key(key).Confined }

// cannotSpare reports whether some of the spending keys are all of them, or include the last that is not confined.
func (a *Account) cannotSpare(keys ...charter.Key) bool {
	left := slices.DeleteFunc(a.spendingKeys(), func(key charter.Key) bool { return slices.Contains(keys, key) })
	return len(left) == 0 || slices.ContainsFunc(keys, a.manages) && !slices.ContainsFunc(left, a.manages)
}

// confineKey works in a frozen account too, since it only takes rights away.
func (l *Ledger) confineKey(o *order.Order, confine order.ConfineKey) Refusal {
	account, refusal := l.limitable(o.Account)
	if refusal == Accepted && account.manages(confine.Key) {
		account.key(confine.Key).Confined = true
		l.saveAccount(account)
		if l.Level() >= charter.GateRevocationsStand {
			l.noteSurvivors(account, confine.Key)
		}
		if l.pursesReport() {
			l.tellPurses(account)
		}
	}
	return refusal
}

// confinedPlaces marks the confined ones among an account's spending keys, if its purses can read that.
func (l *Ledger) confinedPlaces(account *Account) certificate.Places {
	if !l.pursesReport() {
		return 0
	}
	return certificate.PlacesOf(account.spendingKeys(), func(key charter.Key) bool { return !account.manages(key) })
}

// confineOnly has a purse follow its home, even to free a key: the word that confined it may have been a thief's.
func (a *Account) confineOnly(confined []charter.Key) {
	for i := range a.Keys {
		a.Keys[i].Confined = slices.Contains(confined, a.Keys[i].Key)
	}
}

// LacksLimit reports whether only confined keys have signed for an account that has no daily limit.
func (l *Ledger) LacksLimit(now charter.Time, signed *order.Signed) bool {
	if !slices.ContainsFunc(l.accounts.keysOf(signed.Account), AccountKey.isConfined) {
		return false
	}
	account := l.accounts.get(signed.Account)
	return account.Limit.At(now) == 0 && !anySigner(signed, account.manages)
}
