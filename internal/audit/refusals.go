package audit

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// checkRefusal holds the reason that an order was given to the history before it.
func (d *deep) checkRefusal(r *ruling) {
	deserved, known := d.deserves(r)
	switch {
	case !known:
		d.report.Unjudged++
	case !deserved:
		d.find(UndeservedRefusal, "order %s of account %d (%s) was refused as %s, which was not so", r.ID, r.Account, r.Body.Kind(), r.receipt.Refusal.Code())
	}
}

// deserves knows the reasons that stop a member's money. It does not know those that turn on when
// cargo or an amendment came, which the history does not say, nor the rest of the officers'.
func (d *deep) deserves(r *ruling) (deserved, known bool) {
	if kind := r.Body.Kind(); (kind == order.KindCollect || kind == order.KindEndMandate) && r.receipt.Refusal != ledger.Expired {
		return d.deservesForMandate(r)
	}
	switch r.receipt.Refusal {
	case ledger.Expired:
		passed := d.hasExpired(r)
		return passed, passed || r.Era == 0 // No line says when an era ended.
	case ledger.InsufficientFunds:
		cost, spends := costOf(r.Body)
		return cost > r.by.balance, spends
	case ledger.OverDailyLimit:
		cost, spends := costOf(r.Body)
		return spends && r.by.exceedsLimit(cost, d.today(r.receipt.Time)), true
	case ledger.NeedsApproval:
		return d.needsApproval(r), true
	case ledger.Superseded:
		return d.isOutdated(r), !r.Seen.IsZero()
	case ledger.AlreadyRun:
		return d.isStale(r), true
	case ledger.NeedsRun:
		return d.past3 && d.needsRun(r), true
	case ledger.NotForVisitors:
		return d.past4 && r.by.purse != nil, r.Body.Kind() == order.KindPayRun
	case ledger.AccountFrozen:
		return r.by.frozen, r.by.frozen || r.by.purse == nil
	case ledger.UnknownPayee:
		payees := d.payees(r.Body)
		unknown := slices.Contains(payees, nil) || r.Body.Kind() == order.KindGiveMandate && payees[0] == r.by
		return unknown, unknown || !slices.ContainsFunc(payees, func(a *account) bool { return a.purse != nil }) // Cargo opens a purse.
	case ledger.PayeeClosed:
		return slices.ContainsFunc(d.payees(r.Body), func(a *account) bool { return a != nil && a.closed }), true
	case ledger.AlreadyPaid:
		s, found := d.saleOf(r)
		return found && d.isPaid(s) || d.wasPaidEarlier(r), true
	case ledger.AlreadyIssued:
		issue, issues := r.Body.(order.Issue)
		return issues && (issue.Number == 0 || d.issues[issue.Number]), true
	}
	return false, false
}

// costOf returns what an order would take from its account, if the order itself says so.
func costOf(body order.Body) (cost charter.Amount, spends bool) {
	switch body := body.(type) {
	case order.Pay:
		return body.Amount, true
	case order.Refund:
		return body.Amount, true
	case order.LoadPurse:
		return body.Amount, true
	case order.PayMany:
		for _, share := range body.Shares {
			cost += share.Amount
		}
		return cost, true
	case order.PayRun:
		for _, row := range body.Rows {
			cost = min(cost+row.Amount, 2*charter.MaxAmount)
		}
		return cost, true
	}
	return 0, false
}

// payees returns the accounts here that an order would pay, with nil for one that has not been opened.
func (d *deep) payees(body order.Body) (payees []*account) {
	switch body := body.(type) {
	case order.Pay:
		if body.To.Region == d.report.Region {
			payees = append(payees, d.account(body.To.Account))
		}
	case order.GiveMandate:
		payees = append(payees, d.account(body.Payee))
	case order.PayMany:
		for _, share := range body.Shares {
			payees = append(payees, d.account(share.To))
		}
	case order.PayRun:
		for _, row := range body.Rows {
			payees = append(payees, d.payees(order.Pay{To: row.To})...)
		}
	}
	return payees
}

func (d *deep) hasExpired(r *ruling) bool {
	return r.NotAfter != 0 && r.receipt.Time > r.NotAfter
}

// atLevel3 reports whether the treasury's latest order was decided at level 3.
func (d *deep) atLevel3() bool {
	return d.level3.Taken && d.official > d.level3.Official
}

// isAtActivation3 reports whether level 3 was activated between the last order and the next.
func (d *deep) isAtActivation3() bool { return d.level3.Taken && d.history == d.history3 }
