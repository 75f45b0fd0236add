package ledger

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// From level 4 no order that arrives late undoes a newer one. One about an [order.Setting] names the version
// that its signer saw. A key is added only once, and an invitation made only once, so those need no version:
// it is enough to remember a revocation or a withdrawal that came first.

// Seen returns the present version of a setting, or zero below level 4.
func (v View) Seen(setting order.Setting) order.Seen {
	if v.Level() < charter.GateNamesWhatWasSeen {
		return order.Seen{}
	}
	last := lastOrder(order.NeverSet)
	v.get(lastOrderTable, v.settingKey(setting), &last)
	return order.Seen(last)
}

// Naming returns an order with the present version of its setting, if it may name one.
func (v View) Naming(o order.Order) order.Order {
	if setting, _ := o.Setting(); o.MayName() {
		o.Seen = v.Seen(setting)
	}
	return o
}

// settingKey gives all the purses of one address a single version, since a freeze or a thaw of one reaches the others.
func (v View) settingKey(setting order.Setting) []byte {
	if account, found := v.Account(setting.Account); found {
		setting.Account = account.FirstPurse()
	}
	return key(uint64(setting.Kind), uint64(setting.Account), uint64(setting.Region))
}

// Outdated reports whether an order names a version that is not the present one.
func (v View) Outdated(o *order.Order) bool {
	return !o.Seen.IsZero() && o.Seen != v.Naming(*o).Seen
}

// noteDecided is given each order with its answer. A stop that found nothing to stop counts too,
// since what it was meant to stop may still be on its way.
func (l *Ledger) noteDecided(o *order.Order, refusal Refusal) {
	if l.Level() < charter.GateNamesWhatWasSeen {
		return
	}
	switch body := o.Body.(type) {
	case order.RevokeKey:
		if refusal == UnknownKey && !l.accounts.get(o.Account).Visitor() && !l.view.everHad(o.Account, body.Key) {
			l.bar(order.KindAddKey, o.Account, body.Key)
		}
	case order.Withdraw:
		if refusal == UnknownInvitation {
			l.bar(order.KindInvite, charter.Treasury, body.Invitation)
		}
	default:
		if o.Outdates() && (refusal == Accepted || refusal == NoStanding || refusal == NoPurse || refusal == NoMandate) {
			setting, _ := o.Setting()
			l.put(lastOrderTable, l.view.settingKey(setting), new(lastOrder(o.SeenAfter(l.now))))
		}
	}
}

func barKey(kind order.Kind, account charter.AccountID, barred charter.Key) []byte {
	return append(key(uint64(kind), uint64(account)), barred[:]...)
}

func (l *Ledger) bar(kind order.Kind, account charter.AccountID, barred charter.Key) {
	l.putCount(lastOrderTable, barKey(kind, account, barred), 1)
}

// barred reports whether a key was revoked, or an invitation withdrawn, before the order of that kind came to give it.
func (v View) barred(kind order.Kind, account charter.AccountID, given charter.Key) bool {
	return v.Get(lastOrderTable, barKey(kind, account, given)) != nil
}
