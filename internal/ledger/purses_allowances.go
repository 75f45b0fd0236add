package ledger

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// An Allowance is a standing allowance at the end that holds the value.
type Allowance struct {
	Holder    charter.AccountID // a visitor account, or the treasury
	From      charter.Address
	Low, High charter.Amount
	Ended     bool
	// Asked, unless zero, is the top-up outstanding, and Request is its number:
	// its index in the control stream.
	Asked   charter.Amount
	Request uint64

	termsAt     uint64 // the index of the control record that last gave the terms
	termsNumber uint64 // and of the one that first did
	// declinedBelow is set by the holder's own order, which ends all terms first given below it.
	declinedBelow uint64
	renewed       bool // terms have come since the request outstanding was made
}

func (a *Allowance) code(c *coder) {
	number(c, &a.Holder, &a.From.Account)
	number(c, &a.From.Region)
	number(c, &a.Low, &a.High, &a.Asked)
	number(c, &a.Request, &a.termsAt, &a.termsNumber, &a.declinedBelow)
	c.flag(&a.Ended, &a.renewed)
}

// Allowances returns the standing allowances that top an account up, or did.
func (v View) Allowances(holder charter.AccountID) []Allowance {
	all := slices.Collect(under[Allowance](v, allowanceTable, key(uint64(holder))))
	for i := range all {
		payer, _ := v.Peer(all[i].From.Region)
		all[i].Ended = all[i].Ended || payer.doubtsTerms(&all[i])
	}
	return all
}

// doubtsTerms reports whether terms may be a thief's. They count for nothing until
// the payer's new keys have restated them.
func (p *Peer) doubtsTerms(a *Allowance) bool { return a.termsAt < p.doubtedBelow }

func (l *Ledger) allowance(holder charter.AccountID, source charter.RegionID) *Allowance {
	held := l.purses.allowances[holder]
	if at := slices.IndexFunc(held, func(a Allowance) bool { return a.From.Region == source }); at >= 0 {
		return &held[at]
	}
	return nil
}

func (l *Ledger) saveAllowance(a *Allowance) {
	l.put(allowanceTable, key(uint64(a.Holder), uint64(a.From.Region)), a)
}

// holdAllowance takes on a payer's terms, unless later ones came first.
func (l *Ledger) holdAllowance(from *peer, at uint64, terms certificate.Standing) {
	holder := l.currentPurse(charter.Address{Region: from.Region, Account: terms.Account})
	if holder == nil {
		holder = l.visitor(from, terms.Account, charter.Anchor{}) // It passes them on to the purse that home names.
	}
	if holder == nil {
		return
	}
	if l.allowance(holder.ID, from.Region) == nil {
		all := append(l.purses.allowances[holder.ID], Allowance{
			Holder: holder.ID, From: charter.Address{Region: from.Region, Account: terms.Account},
		})
		slices.SortFunc(all, func(a, b Allowance) int { return cmp.Compare(a.From.Region, b.From.Region) })
		l.purses.allowances[holder.ID] = all
	}
	held := l.allowance(holder.ID, from.Region)
	if at < held.termsAt {
		return
	}
	// A restore may have made the payer forget that it ended these terms, or replaced them.
	outlived := terms.Number < held.termsNumber || held.Ended && terms.Number == held.termsNumber
	endedBefore := outlived && !from.doubtsTerms(held)
	held.Ended = terms.Ended || endedBefore || terms.Number < held.declinedBelow
	held.Low = terms.Low
	held.High = terms.High
	held.termsAt = at
	held.termsNumber = min(terms.Number, at)
	if held.Request < from.floor() {
		held.Asked = 0 // The request was lost with its generation.
	}
	held.renewed = held.Asked != 0
	l.saveAllowance(held)
	l.askTopUps(holder.ID)
}

// moveAllowance gives a purse's one allowance, with any request outstanding, to the purse that replaces it.
func (l *Ledger) moveAllowance(from, to *Account) {
	held := l.allowance(from.ID, from.Home.Region)
	if held == nil {
		return
	}
	l.books.Delete(allowanceTable, key(uint64(from.ID), uint64(from.Home.Region)))
	delete(l.purses.allowances, from.ID)
	held.Holder = to.ID
	l.purses.allowances[to.ID] = []Allowance{*held}
	l.saveAllowance(held)
}

// askTopUps asks each payer whose low mark the account is under, one request at
// a time. Spending never waits for the answer.
func (l *Ledger) askTopUps(holder charter.AccountID) {
	held, balance := l.purses.allowances[holder], l.balances[l.Slot(holder)]
	for i := range held {
		a := &held[i]
		due := !a.Ended && a.Asked == 0 && balance < min(a.Low, a.High) && !l.closed.Has(l.Slot(holder))
		if due && !l.peer(a.From.Region).doubtsTerms(a) && l.mayTellBalance(a) {
			a.Asked = a.High - balance
			drawn := l.view.grants(a.From.Region, false, a.From.Account)
			a.Request = l.tell(l.peer(a.From.Region), certificate.TopUpRequest{Account: a.From.Account, Amount: a.Asked, Drawn: drawn})
			l.saveAllowance(a)
		}
	}
}

// mayTellBalance reports whether the payer may know the holder's balance, which a request gives away.
// A purse is its payer's own. A treasury agrees by giving that region an allowance too.
func (l *Ledger) mayTellBalance(a *Allowance) bool {
	if a.Holder != charter.Treasury {
		return true
	}
	given, found := l.view.standing(charter.Treasury, a.From.Region)
	return found && !given.Ended
}

// endTopUp clears the way for another request. After a decline only a spend, or
// a try at one, makes it, so that two idle regions do not ask and decline for ever.
// But terms that came while this one was outstanding are owed a request of their own.
func (l *Ledger) endTopUp(from *peer, payer charter.AccountID, request uint64) (holder charter.AccountID, ended bool) {
	holder, found := l.view.Visitor(charter.Address{Region: from.Region, Account: payer})
	held := l.allowance(holder, from.Region)
	if !found || held == nil || held.Asked == 0 || held.Request != request {
		return 0, false
	}
	renewed := held.renewed
	held.Asked = 0
	held.renewed = false
	l.saveAllowance(held)
	if renewed {
		l.askTopUps(holder)
	}
	return holder, true
}

// afterGrant ends the request that an export answers, if it is a grant.
func (l *Ledger) afterGrant(from *peer, export *certificate.Export, verdict certificate.Verdict) {
	if export.Purpose != certificate.Grant {
		return
	}
	if !verdict.Refused() {
		l.addGrants(from.Region, false, export.Payer, export.Amount)
	}
	if holder, ended := l.endTopUp(from, export.Payer, export.Ref); ended && !verdict.Refused() {
		l.askTopUps(holder)
	}
}
