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

// today says which debits count.
type today struct {
	now    charter.Time
	level3 bool
}

func (d *deep) today(now charter.Time) today { return today{now, d.past3} }

// dayOfTopUp goes by the date for one that lies between the same two orders as the activation.
func (d *deep) dayOfTopUp(now charter.Time) today {
	return today{now, d.past3 || d.isAtActivation3() && now >= d.level3.Time}
}

func (t today) leavesOut(b debit) bool {
	return b.date+day <= t.now || b.date > t.now && !(t.level3 && b.date <= t.now+day)
}

// exceedsLimit reports whether an account's limit leaves no room for an amount.
func (a *account) exceedsLimit(amount charter.Amount, t today) bool {
	daily := a.limit.At(t.now)
	return daily != 0 && amount+a.debited(t) > daily
}

func (a *account) debited(t today) (sum charter.Amount) {
	for _, b := range a.debits {
		if !t.leavesOut(b) {
			sum += b.amount
		}
	}
	return sum
}

// spend counts an amount against an account's limit, and reports whether that had room.
func (a *account) spend(amount charter.Amount, t today) bool {
	if a.limit.At(t.now) == 0 {
		return true
	}
	fits := !a.exceedsLimit(amount, t)
	a.debit(amount, t)
	return fits
}

func (a *account) debit(amount charter.Amount, t today) {
	const remembered = 32 // from level 3, even if they no longer count
	latest := debit{amount, t.now}
	a.debits = slices.DeleteFunc(a.debits, func(b debit) bool {
		forgotten, sameHour := !t.level3 && t.leavesOut(b), b.date/hour == t.now/hour
		if sameHour && !forgotten {
			latest = debit{amount + b.amount, max(b.date, t.now)}
		}
		return forgotten || sameHour
	})
	if oldest := slices.IndexFunc(a.debits, t.leavesOut); oldest >= 0 && len(a.debits) >= remembered {
		a.debits = slices.Delete(a.debits, oldest, oldest+1)
	}
	a.debits = append(a.debits, latest)
}

func (a *account) isRaisedBy(set order.SetLimit, now charter.Time) bool {
	inForce := a.limit.At(now)
	lower := set.Daily != 0 && set.Daily <= inForce
	return inForce != 0 && !lower
}

func (d *deep) setLimit(r *ruling, set order.SetLimit) {
	d.maySpend(r)
	limit := certificate.Limit{Daily: set.Daily}
	if r.by.isRaisedBy(set, r.receipt.Time) {
		limit = certificate.Limit{Daily: r.by.limit.At(r.receipt.Time), Raised: set.Daily, From: (r.receipt.Time + day + minute - 1) / minute * minute}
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
