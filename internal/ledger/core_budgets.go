package ledger

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// The ledger never turns an order away for its account's budget: the nodes do that,
// before the log. This file tells them what they need to know.

const (
	// lineBytes and rowBytes are what the books add to a posting's memo, and to a row.
	lineBytes = 32
	rowBytes  = 16
	// keyBytes is one key in an account's row, with its flags.
	keyBytes = len(charter.Key{}) + 2
	// A record for another region is kept here, sent, and kept there.
	recordCopies = 3
)

// Written returns a running count, which errs high, of the bytes that have been put in
// the books or sent abroad. Only differences mean anything, and imports are left out.
func (l *Ledger) Written() uint64 { return l.written }

func (l *Ledger) wrote(bytes int) { l.written += uint64(bytes) }

// Sent returns a running count of the records made for other regions.
func (l *Ledger) Sent() uint64 { return l.exchange.sent }

// Budget returns how many standard budgets an account has.
func (l *Ledger) Budget(account charter.AccountID) int {
	return max(int(l.accounts.get(account).Budget), 1)
}

// HomeOf returns the region whose member holds an account as a purse, or zero.
func (l *Ledger) HomeOf(account charter.AccountID) charter.RegionID {
	return l.accounts.homeOf(account).Region
}

// setBudget leaves the treasury alone, so that no registrar has a say in another officer's.
func (l *Ledger) setBudget(set order.SetBudget) Refusal {
	account, refusal := l.inCare(set.Account)
	if refusal == Accepted {
		account.Budget = set.Times
		l.saveAccount(account)
	}
	return refusal
}

// Covers reports whether an entitled order is a payment that would be accepted now.
func (l *Ledger) Covers(now charter.Time, o *order.Order) bool {
	if expired(o, now) {
		return false
	}
	switch body := o.Body.(type) {
	case order.Pay:
		refusal := l.mayBePaid(body.To.Account)
		if body.To.Region != l.summary.Region {
			_, refusal = l.reach(body.To.Region)
		} else if l.isPaid(l.saleOfPayment(o, body)) {
			refusal = AlreadyPaid
		}
		return refusal == Accepted && l.maySpendAt(now, o.Account, body.Amount) == Accepted
	case order.PayRun:
		return l.coversRun(now, o, body)
	case order.PayMany:
		return l.mayPayMany(now, o.Account, body) == Accepted
	}
	return false
}

// SendsPurseHome reports whether an entitled order would empty a purse that is held
// here. It protects a member as the orders of [View.Protects] do, once for each load.
func (l *Ledger) SendsPurseHome(now charter.Time, o *order.Order) bool {
	send, ok := o.Body.(order.SendHome)
	account := l.accounts.get(o.Account)
	if !ok || expired(o, now) || !account.Visitor() || send.Region != l.summary.Region {
		return false
	}
	_, refusal := l.mayEmpty(account)
	return refusal == Accepted && l.Balance(account.ID) > 0
}

// Protects reports whether an order is a revocation, a freeze or a cancel that would
// take effect now. Each undoes something that was paid for, and can do so only once.
func (v View) Protects(now charter.Time, o *order.Order, signers ...charter.Key) bool {
	signer, _ := v.Account(o.Account)
	if expired(o, now) || v.Outdated(o) || v.InDoubt(signer) {
		return false
	}
	switch body := o.Body.(type) {
	case order.RevokeKey:
		return signer.mayRevoke(body.Key) == Accepted
	case order.EndStanding:
		standing, found := v.standing(o.Account, body.Region)
		return found && !standing.Ended
	case order.EndMandate:
		_, live := v.liveMandate(o.Account, body)
		return live
	case order.Freeze:
		account, found := v.Account(body.Account)
		return found && body.Frozen && !account.Frozen && account.ID != charter.Treasury
	case order.Cancel:
		export, found := v.tableExport(body.Destination, body.Index)
		payer, _ := v.Account(export.Record.Payer)
		return found && export.State == Pending && (payer.ID == o.Account || v.actsForFormer(&signer, &payer, signers))
	}
	return false
}
