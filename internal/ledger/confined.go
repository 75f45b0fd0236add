package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A confined key is one that a gateway holds for a member. Whoever steals it can take no more than each day's
// limit, and can do nothing that outlasts its revocation.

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

// confineKey works in a frozen account too, since it only takes rights away.
func (l *Ledger) confineKey(o *order.Order, confine order.ConfineKey) Refusal {
	account, refusal := l.limitable(o.Account)
	if refusal == Accepted && account.manages(confine.Key) {
		account.key(confine.Key).Confined = true
		l.saveAccount(account)
		l.tellPurses(account)
	}
	return refusal
}

// LacksLimit reports whether only confined keys have signed for an account that has no daily limit.
func (l *Ledger) LacksLimit(now charter.Time, signed *order.Signed) bool {
	if !slices.ContainsFunc(l.accounts.keysOf(signed.Account), AccountKey.isConfined) {
		return false
	}
	account := l.accounts.get(signed.Account)
	return account.Limit.At(now) == 0 && !anySigner(signed, account.manages)
}
