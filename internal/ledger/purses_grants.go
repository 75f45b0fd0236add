package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A payer that has lost history may have granted more than it knows, and the corrections
// that say so can come weeks after the next request. So both ends keep the sum of all that
// an account has ever granted, under any terms, and each request carries the holder's.

func grantsKey(peer charter.RegionID, outward bool, payer charter.AccountID) []byte {
	return correctionKey(peer, outward, uint64(payer))
}

func (v View) grants(peer charter.RegionID, outward bool, payer charter.AccountID) uint64 {
	sum, _ := v.count(grantsTable, grantsKey(peer, outward, payer))
	return sum
}

// addGrants lets the sum wrap round, since only differences matter.
func (l *Ledger) addGrants(peer charter.RegionID, outward bool, payer charter.AccountID, change charter.Amount) {
	l.putCount(grantsTable, grantsKey(peer, outward, payer), l.view.grants(peer, outward, payer)+uint64(change))
}

// leftUnder returns what may still be granted. Grants that were forgotten count against any
// terms from before the restart, since nothing says which terms they were made under.
func (l *Ledger) leftUnder(s *Standing, holder *peer, drawn uint64) charter.Amount {
	left := s.Cap - s.Granted
	if s.number >= holder.floor() {
		return left
	}
	forgotten := charter.Amount(drawn - l.view.grants(holder.Region, true, s.Account))
	return left - max(0, min(forgotten, left))
}

// correctGrants counts a grant against its allowance too, whether it was forgotten or a forged refusal gave it back.
func (l *Ledger) correctGrants(c order.ExportCorrection) {
	if certificate.Purpose(c.Purpose) != certificate.Grant {
		return
	}
	change := c.Amount
	if c.Remedy == order.ChargePayee || c.Remedy == order.UndoCredit {
		change = -change
	}
	l.addGrants(c.Peer, c.Remedy.Outward(), c.Payer, change)

	standing, found := l.view.standing(c.Payer, c.Peer)
	if found && c.Remedy.Outward() && c.Index >= standing.firstExport {
		standing.Granted = min(standing.Granted+c.Amount, standing.Cap)
		l.saveStanding(&standing)
	}
}
