package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func (l *Ledger) correctPurseAtLevel1(with *peer, party charter.AccountID, c order.ExportCorrection) {
	entry := CorrectionOf(c).Export
	l.correctHomecoming(with, party, c)
	if c.Remedy == order.ChargePayer && loadsPurse(&certificate.Export{Purpose: entry.Purpose}) && l.mayHaveLoaded(party, c) {
		l.rememberLoad(with, entry)
	}
}

// mayHaveLoaded reports whether the account that was charged is one that can have a purse.
// No ledger makes a load from any other, but a thief or a captured peer can describe one.
func (l *Ledger) mayHaveLoaded(charged charter.AccountID, c order.ExportCorrection) bool {
	return charged == c.Payer && l.Exists(charged) && !l.accounts.get(charged).Visitor()
}

// rememberLoad lets the account's keys follow to a purse that home had forgotten. If the load
// came after a recall, that is no longer the account's last word. If it only may have, the purse must judge.
func (l *Ledger) rememberLoad(to *peer, load certificate.Entry) {
	switch abroad, known := l.view.purse(load.Payer, to.Region); {
	case load.Payer == charter.Treasury:
	case !known:
		l.notePurse(load.Payer, to)
		l.tellPurse(l.accounts.get(load.Payer), to)
	case load.Index < abroad.before:
	case abroad.recalled && (!abroad.answered || abroad.mayBeOld) && load.Index <= certificate.Ceiling(abroad.before):
		abroad.mayBeOld = true
		l.savePurse(abroad)
	default:
		l.notePurse(load.Payer, to)
	}
}
