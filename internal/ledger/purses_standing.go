package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A Standing is a standing allowance at the end that pays for it. The other end
// only ever asks: each grant is an ordinary export, bounded here.
type Standing struct {
	Account        charter.AccountID
	Region         charter.RegionID // that holds the value
	Cap, Low, High charter.Amount
	Granted        charter.Amount // so far, less grants that came back
	Ended          bool
	// Alone is set if one officer gave it from the treasury. Its top-ups then count against the treasury's limit.
	Alone bool

	firstExport uint64 // grants below this index were made under earlier terms
	number      uint64 // the index of the control record that first gave these terms
}

func (s *Standing) code(c *coder) {
	number(c, &s.Account)
	number(c, &s.Region)
	number(c, &s.Cap, &s.Low, &s.High, &s.Granted)
	number(c, &s.firstExport, &s.number)
	c.flag(&s.Ended)
	if c.more(s.Alone) {
		c.flag(&s.Alone)
	}
}

// Standings returns the standing allowances that an account pays for, or did.
func (v View) Standings(account charter.AccountID) []Standing {
	return slices.Collect(under[Standing](v, standingTable, key(uint64(account))))
}

func (v View) standing(account charter.AccountID, region charter.RegionID) (s Standing, found bool) {
	found = v.get(standingTable, key(uint64(account), uint64(region)), &s)
	return s, found
}

func (l *Ledger) saveStanding(s *Standing) {
	l.put(standingTable, key(uint64(s.Account), uint64(s.Region)), s)
}

// beginStanding replaces any earlier terms, and counts the cap afresh.
func (l *Ledger) beginStanding(signed *order.Signed, terms order.Standing) Refusal {
	o := &signed.Order
	holder, refusal := l.mayCommit(l.accounts.get(o.Account), terms.Region)
	if refusal != Accepted {
		return refusal
	}
	standing := Standing{
		Account: o.Account, Region: holder.Region, Cap: terms.Cap, Low: terms.Low, High: terms.High, Alone: l.countsWhenDrawn(signed),
		firstExport: holder.sizes[certificate.Exports], number: holder.sizes[certificate.Controls],
	}
	l.saveStanding(&standing)
	l.noteGiver(Grant{Account: o.Account, Kind: order.KindStanding, Region: holder.Region}, signed)
	l.notePurse(o.Account, holder)
	// A grant would bring the keys, but a purse that is above its low mark asks for none.
	switch {
	case o.Account == charter.Treasury:
		l.tellStanding(&standing)
		l.askTopUps(charter.Treasury) // It may have waited for this consent.
	default:
		l.tellPurse(l.accounts.get(o.Account), holder) // It comes first, since the terms name no anchor.
		l.tellStanding(&standing)
	}
	return Accepted
}

// endStanding takes effect at once, whenever the holder hears of it.
func (l *Ledger) endStanding(account charter.AccountID, region charter.RegionID) Refusal {
	standing, found := l.view.standing(account, region)
	if !found || standing.Ended {
		return NoStanding
	}
	standing.Ended = true
	l.saveStanding(&standing)
	l.tellStanding(&standing)
	return Accepted
}

func (l *Ledger) endStandings(account charter.AccountID) {
	for _, standing := range l.view.Standings(account) {
		l.endStanding(account, standing.Region)
	}
}

func (l *Ledger) restateStanding(account charter.AccountID, in *peer) {
	if standing, found := l.view.standing(account, in.Region); found {
		l.tellStanding(&standing)
	}
}

func (l *Ledger) tellStanding(s *Standing) {
	l.tell(l.peer(s.Region), certificate.Standing{Account: s.Account, Low: s.Low, High: s.High, Ended: s.Ended, Number: s.number})
}

// answerTopUp ends a request in a grant or a decline. It answers each once,
// because the request is a control record, and none is taken in twice.
func (l *Ledger) answerTopUp(holder *peer, at uint64, request certificate.TopUpRequest) {
	standing, found := l.view.standing(request.Account, holder.Region)
	switch {
	case !found || standing.Ended:
	case !l.mayLeave(holder, asTopUp):
		l.awaitWayOut(standing.Account, holder)
	default:
		payer := l.accounts.get(standing.Account)
		amount := min(request.Amount, standing.High, l.leftUnder(&standing, holder, request.Drawn), l.balances[l.Slot(payer.ID)], l.leftToDraw(&standing))
		if _, refusal := l.mayCommit(payer, holder.Region); refusal == Accepted && amount > 0 {
			grant := l.loadOf(payer, holder, amount)
			grant.Purpose, grant.Ref = certificate.Grant, at
			l.lock(holder, asTopUp, Export{Record: grant})
			l.spendDrawn(&standing, amount)
			l.addGrants(holder.Region, true, payer.ID, amount)
			standing.Granted += amount
			l.saveStanding(&standing)
			return
		}
	}
	l.tell(holder, certificate.TopUpDecline{Account: request.Account, Request: at})
}

func (l *Ledger) restoreGrant(refused *Export) {
	l.addGrants(refused.Destination, true, refused.Record.Payer, -refused.Record.Amount)
	if standing, found := l.view.standing(refused.Record.Payer, refused.Destination); found && refused.Index >= standing.firstExport {
		standing.Granted -= refused.Record.Amount
		l.saveStanding(&standing)
	}
}
