package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// correctExportAtLevel1 cannot fail.
func (l *Ledger) correctExportAtLevel1(id order.ID, c order.ExportCorrection) {
	if c.Remedy.AmendsPurse() {
		l.amendPurse(id, c)
		return
	}
	with := l.peer(c.Peer)
	entry := CorrectionOf(c).Export
	var last Correction
	l.view.get(correctionTable, keyOfCorrection(c), &last)
	l.put(correctionTable, keyOfCorrection(c), &Correction{Export: entry, Remedy: c.Remedy})

	party := l.view.Successor(PartyTo(c, l.purseFor))
	party = l.passStranger(party, c)
	l.chargeOrCredit(party, id, c, last.Remedy)

	l.correctGrants(c)
	l.countRefund(c.Peer, c.Ref, c.RefMark, c.Payee, RefundCredited(c))
	l.correctPurseAtLevel1(with, party, c)
	switch {
	case c.Remedy.Outward() && entry.Purpose == certificate.Refund:
		l.chargeRefund(importKey(party, c.Peer, c.Ref, c.RefMark), c)
	case c.Remedy == order.ChargePayee || c.Remedy == order.UndoCredit:
		l.addRefunded(importKey(party, c.Peer, c.Index, c.Mark), c.Amount) // Its line remains, with nothing left to refund.
	case c.Remedy == order.CreditPayee && c.Sale != 0 && party == c.Payee:
		l.correctSale(id, c)
	}
}

// partyAtLevel1 finds again the account that a correction was for, since its row does not say.
func (v View) partyAtLevel1(peer charter.RegionID, made Correction) charter.AccountID {
	return PartyTo(CorrectionFor(made.Export, made.Remedy, peer), func(home charter.Address, anchor charter.Anchor) charter.AccountID {
		purse, _ := v.Anchored(home, anchor)
		return purse
	})
}
