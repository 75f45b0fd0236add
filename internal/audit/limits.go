package audit

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// The ledger also ends a key's day when it has run for one, whatever the date says, and
// the history has only dates. So the audit forgets what was paid before it sees the date go
// back, and it takes a day to be a little short, since the date may wait for slow clocks.
const shortDay = day - 10*60*1000

// A limit is a key's daily amount, and the debits that may still count against it.
type limit struct {
	daily     charter.Amount
	debits    []debit // oldest first
	total     charter.Amount
	stepsBack int // of the date, before those debits
}

type debit struct {
	time   charter.Time
	amount charter.Amount
}

func (a *account) limit(key charter.Key, daily charter.Amount) {
	if a.limited == nil {
		a.limited = map[charter.Key]*limit{}
	}
	if a.limited[key] == nil {
		a.drop(key)
		a.limited[key] = new(limit)
	}
	a.limited[key].daily = daily
}

func (d *deep) limitKey(r *ruling, limit order.LimitKey) {
	mayPay := r.by.spends(limit.Key) || r.by.limited[limit.Key] != nil
	d.forbid(r, !mayPay || r.by.purse != nil, "the account had no such key to limit")
	r.by.passBriefings()
	r.by.limit(limit.Key, limit.Daily)
	d.note(r, r.Account, ledger.KeyLimited, limit.Key.String())
}

// limitOn returns the limit under which an order may be given, if it is a payment that no full key signed.
func (a *account) limitOn(signed *order.Signed) *limit {
	pays := slices.Contains([]order.Kind{order.KindPay, order.KindPayMany, order.KindRefund}, signed.Body.Kind())
	if len(a.limited) == 0 || !pays || slices.ContainsFunc(signed.Keys(), a.spends) {
		return nil
	}
	for _, key := range signed.Keys() {
		if a.limited[key] != nil {
			return a.limited[key]
		}
	}
	return nil
}

func (d *deep) followDate(date charter.Time) {
	if date < d.date {
		d.stepsBack++
	}
	d.date = date
}

// checkLimit counts whatever an order took from its account, by its lines.
func (d *deep) checkLimit(r *ruling, l *limit) {
	if l == nil {
		return
	}
	for len(l.debits) > 0 && (l.stepsBack != d.stepsBack || d.date-l.debits[0].time >= shortDay) {
		l.total -= l.debits[0].amount
		l.debits = l.debits[1:]
	}
	l.stepsBack = d.stepsBack
	for _, line := range r.lines {
		if line.Account == r.Account && line.Amount < 0 {
			l.debits = append(l.debits, debit{d.date, -line.Amount})
			l.total -= line.Amount
		}
	}
	d.forbid(r, l.total > l.daily, "its key then had paid more than its limit in a day")
}
