package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A purse's keys are in doubt if the word that gave them was signed by keys that are now
// void, or if this region has lost part of its history, and with it perhaps a revocation.
// The purse is then frozen until its home restates it, as every new generation does.
//
// A home that has forgotten the account never will. So once it has restated all that it
// knows, the rest are thawed as they stand, unless a thief may have made them up.
// If home may have forgotten them they are orphans, which the registrars here may recover as they do any account.

// vouching says which of a peer's purses here are in doubt. The bounds are places in the peer's streams.
type vouching struct {
	wantedBelow   uint64 // a purse whose keys are older than this is in doubt
	robbedBelow   uint64 // where the last cure for stolen keys began
	forgotBelow   uint64 // where the last generation began that left some of the peer's history behind
	restatedBelow uint64 // just after this generation's [certificate.AllRestated], or zero
}

func (v *vouching) code(c *coder) {
	number(c, &v.wantedBelow, &v.robbedBelow, &v.forgotBelow, &v.restatedBelow)
}

// awaitRestatement goes by the charter, since the streams may not have been restarted yet.
func (l *Ledger) awaitRestatement(p *peer) {
	p.vouching.wantedBelow = certificate.Floor(l.home().Generation + l.charter.Region(p.Region).Generation)
	p.unsaved = true
}

// allRestated waits for any gap to fill, since a purse's restatement may be in it.
func (v *vouching) allRestated(heard certificate.Intervals) bool {
	return v.restatedBelow != 0 && heard.Prefix() >= v.restatedBelow
}

func (p *peer) hasRestatedAll() bool { return p.vouching.allRestated(p.received[certificate.Controls]) }

func (p *peer) thawForgotten() {
	if p.hasRestatedAll() {
		p.vouching.wantedBelow = p.vouching.robbedBelow
		p.unsaved = true
	}
}

// orphaned reports whether a purse's home has shown that it does not know the purse, and may have
// forgotten it. If home has never lost any of its books, a thief made the purse up.
func (l *Ledger) orphaned(visitor *Account) bool {
	home := l.peer(visitor.Home.Region)
	visitor = l.currentOf(visitor)
	return home.vouching.forgotBelow > 0 && home.hasRestatedAll() && (visitor.adopted || visitor.keysAsOf < home.floor())
}

// adoptPurse ends the recovery of an orphan. That outranks all that home said in closed
// generations, and nothing that it may yet say. The line gives the rank, for the audit.
func (l *Ledger) adoptPurse(visitor *Account, o *order.Order, key charter.Key) {
	home := l.peer(visitor.Home.Region)
	l.markCure(home, visitor)
	l.makeCurrent(visitor)
	visitor.keysAsOf = home.floor()
	visitor.adopted = true
	visitor.FrozenAtHome = false
	visitor.freezeKept, visitor.freezeRetold = false, false
	l.saveAccount(visitor)
	l.post(Posting{
		Account: visitor.ID, Kind: Recovered, Counterparty: l.address(o.Account), Order: o.ID,
		Index: visitor.keysAsOf, Memo: key.String(),
	})
}

func (p *Peer) awaitsWordOf(visitor *Account) bool { return visitor.keysAsOf < p.vouching.wantedBelow }

func (l *Ledger) inDoubt(account *Account) bool {
	return account.Visitor() && l.peer(account.Home.Region).awaitsWordOf(account)
}

// mayRevokeInDoubt lets a purse's holder make again a revocation that this region has
// forgotten, before home's word thaws the purse. Home may never have heard of it.
func (l *Ledger) mayRevokeInDoubt(o *order.Order) bool {
	visitor := l.accounts.get(o.Account)
	return o.Body.Kind() == order.KindRevokeKey && !l.peer(visitor.Home.Region).doubts(visitor)
}

// InDoubt reports whether an account is a purse that waits for its home to vouch for its keys.
func (v View) InDoubt(account Account) bool {
	if !account.Visitor() {
		return false
	}
	home, _ := v.Peer(account.Home.Region)
	return home.awaitsWordOf(&account)
}

// awaitsCure reports whether a purse has followed no word since its home's last cure. It takes no order meanwhile.
func (p *Peer) awaitsCure(purse *Account) bool { return purse.keysAsOf < p.vouching.robbedBelow }
