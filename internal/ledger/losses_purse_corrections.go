package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// rememberPurse lets a member's keys and freezes follow a load that her home had forgotten, whoever bears its charge.
func (l *Ledger) rememberPurse(in *peer, party charter.AccountID, c order.ExportCorrection) {
	isLoad := certificate.Purpose(c.Purpose).Loads() && c.Remedy == order.ChargePayer
	if !isLoad || party == charter.Treasury || !l.mayHaveLoaded(party, c) {
		return
	}
	if _, known := l.view.purse(party, in.Region); !known {
		l.foundPurse(l.accounts.get(party), in)
		l.tellPurse(l.accounts.get(party), in)
	}
}

// correctPurse follows each correction, once its money has moved. Party is the treasury if it was waived.
func (l *Ledger) correctPurse(with *peer, party charter.AccountID, c order.ExportCorrection) {
	l.correctHomecoming(with, party, c)
	if !l.Exists(party) || party == charter.Treasury {
		return
	}
	account, purpose := l.accounts.get(party), certificate.Purpose(c.Purpose)
	change := c.Amount
	if c.Remedy != order.CreditPayee {
		change = -change
	}
	switch {
	case account.Anchor.IsZero():
	case purpose.Loads():
		l.countLoad(account, c.Index, c.Trip, change)
		l.queueSweep(party)
	case purpose == certificate.Homecoming:
		l.editRegister(account, func(r *recallRegister) { r.owe(change) })
	case !c.Remedy.Outward() && l.hasLevel4Register(account):
		l.countPayment(account, change)
	}
}

// purseFor opens the purse if need be, and gives the treasury if it cannot.
func (l *Ledger) purseFor(home charter.Address, anchor charter.Anchor) charter.AccountID {
	from := l.peer(home.Region)
	if from == nil {
		return charter.Treasury
	}
	if purse := l.visitor(from, home.Account, anchor); purse != nil {
		return purse.ID
	}
	return charter.Treasury
}

// mayHaveLoaded reports whether the account that was charged is one that can have a purse.
// No ledger makes a load from any other, but a thief or a captured peer can describe one.
func (l *Ledger) mayHaveLoaded(charged charter.AccountID, c order.ExportCorrection) bool {
	return charged == c.Payer && l.Exists(charged) && !l.accounts.get(charged).Visitor()
}
