package audit

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

const (
	minute = 60 * 1000
	hour   = 60 * minute
)

// A debit is all that an account paid under its limit in one hour, with the date of the last of it.
type debit struct {
	amount charter.Amount
	date   charter.Time
}

func (b debit) isOutdated(now charter.Time) bool { return now < b.date || b.date+day <= now }

// exceedsLimit reports whether an account's limit leaves no room for an amount.
func (a *account) exceedsLimit(amount charter.Amount, now charter.Time) bool {
	daily := a.limit.At(now)
	return daily != 0 && amount+a.debited(now) > daily
}

func (a *account) debited(now charter.Time) (sum charter.Amount) {
	for _, b := range a.debits {
		if !b.isOutdated(now) {
			sum += b.amount
		}
	}
	return sum
}

// spend counts an amount against an account's limit, and reports whether that had room.
func (a *account) spend(amount charter.Amount, now charter.Time) bool {
	if a.limit.At(now) == 0 {
		return true
	}
	fits := !a.exceedsLimit(amount, now)
	a.debit(amount, now)
	return fits
}

func (a *account) debit(amount charter.Amount, now charter.Time) {
	a.debits = slices.DeleteFunc(a.debits, func(b debit) bool { return b.isOutdated(now) })
	if n := len(a.debits); n > 0 && a.debits[n-1].date/hour == now/hour {
		a.debits[n-1] = debit{a.debits[n-1].amount + amount, now}
	} else {
		a.debits = append(a.debits, debit{amount, now})
	}
}

func (d *deep) setLimit(r *ruling, set order.SetLimit) {
	d.maySpend(r)
	limit := certificate.Limit{Daily: set.Daily}
	inForce := r.by.limit.At(r.receipt.Time)
	if lower := set.Daily != 0 && set.Daily <= inForce; inForce != 0 && !lower {
		limit = certificate.Limit{Daily: inForce, Raised: set.Daily, From: (r.receipt.Time + day + minute - 1) / minute * minute}
	}
	d.changeLimit(r, r.Account, limit)
}

func (d *deep) changeLimit(r *ruling, id charter.AccountID, limit certificate.Limit) {
	a := d.inCare(r, id)
	d.forbid(r, a.purse != nil, "a purse has its home's limit")
	a.passBriefings()
	a.limit = limit
	d.note(r, id, ledger.LimitSet, limit.Memo(d.inForce.Currency))
}

// checkLimitFromHome demands a word of home's for a line that changes a purse's limit.
func (d *deep) checkLimitFromHome(p *ledger.Posting, load *word) {
	a := d.account(p.Account)
	if a == nil || a.purse == nil {
		d.unexplained(p)
		return
	}
	var told certificate.Limit
	says := func(w *word) bool {
		told = w.limit
		return w.purse == a && told != a.limit && told.Memo(d.inForce.Currency) == p.Memo
	}
	due := ledger.Posting{Account: p.Account, Time: p.Time, Kind: p.Kind, Counterparty: a.row.Home, Memo: p.Memo}
	if !sameLine(p, due) || !d.homeSaid(a, says, load) {
		d.unexplained(p)
		return
	}
	a.limit = told
}

// followsHomesLimit passes a purse that may have followed a later word than it must have.
func (a *account) followsHomesLimit() bool {
	heard := &a.purse.heard
	return heard.purse != a || heard.rank <= a.purse.perhapsHeard.rank || heard.limit == a.limit
}
