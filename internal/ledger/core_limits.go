package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A daily limit belongs to the account, so no key escapes it. It counts whatever the account's keys can make
// leave it: payments, refunds, loads and top-ups. Money that comes back restores nothing. A purse follows its
// home's limit as it follows a freeze, and keeps a count of its own.
//
// The rule reads only the dates that the history records, so that the deep audit can repeat it.

// spendingTable has the [outgoings] of each account that has paid under a limit.
const spendingTable Table = 112

const (
	minute = 60 * 1000
	hour   = 60 * minute
)

// setLimit makes a higher limit wait for a day, and then for the next whole minute.
func (l *Ledger) setLimit(signed *order.Signed, set order.SetLimit) Refusal {
	o := &signed.Order
	account, refusal := l.limitable(o.Account)
	if refusal != Accepted {
		return refusal
	}
	if account.Frozen {
		return AccountFrozen
	}
	limit := certificate.Limit{Daily: set.Daily}
	if inForce := account.Limit.At(l.now); inForce != 0 && (set.Daily == 0 || set.Daily > inForce) {
		limit = certificate.Limit{Daily: inForce, Raised: set.Daily, From: (l.now + day + minute - 1) / minute * minute}
		l.noteGiver(Grant{Account: account.ID, Kind: order.KindSetLimit}, signed)
	}
	l.changeLimit(account, limit, o)
	return Accepted
}

func (l *Ledger) grantLimit(o *order.Order, grant order.GrantLimit) Refusal {
	account, refusal := l.limitable(grant.Account)
	if refusal == Accepted {
		l.changeLimit(account, certificate.Limit{Daily: grant.Daily}, o)
	}
	return refusal
}

// lowersLimit reports whether an order sets a limit that may pass a fence, as it does unless it
// is higher. A revived key would otherwise wait out a raise while the region is read-only.
func (l *Ledger) lowersLimit(now charter.Time, o *order.Order) bool {
	var set order.GrantLimit
	switch body := o.Body.(type) {
	case order.SetLimit:
		set = order.GrantLimit{Account: o.Account, Daily: body.Daily}
	case order.GrantLimit:
		set = body
	}
	if set.Daily == 0 || !l.Exists(set.Account) {
		return false
	}
	inForce := l.accounts.limitOf(set.Account).At(now)
	return inForce == 0 || set.Daily <= inForce
}

// spendForgotten counts an export that a correction has just charged. It has no date, and so counts as made now.
func (l *Ledger) spendForgotten(bearer charter.AccountID, c order.ExportCorrection) {
	purpose := certificate.Purpose(c.Purpose)
	counts := purpose == certificate.Payment || purpose == certificate.Refund || purpose.Loads()
	if counts && c.Remedy == order.ChargePayer && l.Exists(bearer) {
		l.spend(bearer, c.Amount)
		if c.Payer == charter.Treasury && l.charter.TreasuryLimit != 0 { // Nothing says whether a second officer signed.
			l.addOutgoing(charter.Treasury, c.Amount)
		}
	}
}

func (l *Ledger) limitable(id charter.AccountID) (*Account, Refusal) {
	account, refusal := l.inCare(id)
	if refusal == Accepted && account.Visitor() {
		return nil, NotForVisitors
	}
	return account, refusal
}

func (l *Ledger) changeLimit(account *Account, limit certificate.Limit, cause *order.Order) {
	account.Limit = limit
	l.saveAccount(account)
	l.note(account.ID, LimitSet, cause, limit.Memo(l.charter.Currency))
	l.tellPurses(account)
}

// followLimit leaves it to the caller to save the purse.
func (l *Ledger) followLimit(purse *Account, limit certificate.Limit) {
	if purse.Limit != limit {
		purse.Limit = limit
		l.noteFromHome(purse, LimitSet, limit.Memo(l.charter.Currency))
	}
}

// LeftToday returns how much more an account's limit lets it spend. It reads nothing if there is none.
// A reader's date may be behind the last payment's, so at every level it counts what is dated a little later.
func (v View) LeftToday(account *Account, now charter.Time) charter.Amount {
	return v.leftToday(account, dayAround(now))
}

func (v View) leftToday(account *Account, counted window) charter.Amount {
	daily := account.Limit.At(counted.now)
	if daily == 0 {
		return charter.MaxAmount
	}
	return v.leftOf(daily, account.ID, counted)
}

func (v View) leftOf(daily charter.Amount, account charter.AccountID, counted window) charter.Amount {
	kept, _ := v.outgoings(account)
	for _, then := range kept {
		if !counted.omits(then) {
			daily = max(daily-then.amount, 0)
		}
	}
	return daily
}

// spend counts an amount against the account's limit, if it has one.
func (l *Ledger) spend(id charter.AccountID, amount charter.Amount) {
	if amount != 0 && l.accounts.limitOf(id).At(l.now) != 0 {
		l.addOutgoing(id, amount)
	}
}

func (l *Ledger) addOutgoing(id charter.AccountID, amount charter.Amount) {
	kept, old := l.view.outgoings(id)
	counted, latest := l.countedAt(l.now), spent{amount, l.now}
	if i := slices.IndexFunc(kept, func(then spent) bool { return then.date/hour == l.now/hour }); i >= 0 {
		latest = spent{amount + kept[i].amount, max(l.now, kept[i].date)}
		kept = slices.Delete(kept, i, i+1)
	}
	if i := slices.IndexFunc(kept, counted.omits); i >= 0 && len(kept) >= keptHours {
		kept = slices.Delete(kept, i, i+1)
	}
	kept = append(kept, latest)
	value := encoded(&kept)
	l.wrote(rowBytes + max(len(value)-len(old), 0))
	l.books.Replace(spendingTable, key(uint64(id)), old, value)
}

// costOf returns what an order that is accepted counts against a limit.
func costOf(body order.Body) charter.Amount {
	if body.Kind() == order.KindStanding {
		return 0 // Each top-up counts as it leaves.
	}
	return order.Commits(body)
}

// outgoings are what an account has paid lately, in the order of paying. The payments of one hour are kept as one, under the latest date.
type outgoings []spent

// keptHours is how many a row holds before it drops one that no longer counts. That may count again, if the clocks prove to have been fast.
const keptHours = 32

type spent struct {
	amount charter.Amount
	date   charter.Time
}

func (s *outgoings) code(c *coder) {
	list(c, (*[]spent)(s), func(then *spent) {
		number(c, &then.amount)
		number(c, &then.date)
	})
}

// outgoings returns the row too, as it stands.
func (v View) outgoings(account charter.AccountID) (kept outgoings, row []byte) {
	if row = v.Get(spendingTable, key(uint64(account))); row != nil {
		decode(spendingTable, row, &kept)
	}
	return kept, row
}

// A window has the dates whose payments count against a limit.
type window struct{ now, latest charter.Time }

// dayAround reaches a day ahead, for what was paid while the clocks were fast. To reach further would let a wild clock lock a member out for years.
func dayAround(now charter.Time) window { return window{now, now + day} }

func (l *Ledger) countedAt(now charter.Time) window {
	return dayAround(now)
}

func (w window) omits(then spent) bool { return then.date > w.latest || w.now-then.date >= day }
