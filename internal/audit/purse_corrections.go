package audit

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// rememberPurse notes that a member has a purse where a forgotten load went.
func (d *deep) rememberPurse(party charter.AccountID, c order.ExportCorrection) {
	if a := d.account(party); a != nil && a.purse == nil && party == c.Payer && c.Remedy == order.ChargePayer && isLoad(certificate.Purpose(c.Purpose)) {
		a.notePurse(c.Peer)
	}
}

// correctPurse follows each correction of level 2, once its lines are known.
func (d *deep) correctPurse(_ *reconciliation, party charter.AccountID, c order.ExportCorrection) {
	d.correctHomecoming(party, c)
	a, purpose := d.account(party), certificate.Purpose(c.Purpose)
	if a == nil || a.purse == nil || a.row.Anchor.IsZero() || !purpose.Loads() && purpose != certificate.Homecoming {
		return
	}
	change := -c.Amount
	if c.Remedy == order.CreditPayee {
		change = c.Amount
		a.purse.owe(change)
	}
	if purpose.Loads() {
		a.purse.noteLoad(d.stampWithin(c.Peer, c.Index, c.Trip), change)
	}
}

// purseFor returns the purse that an address and an anchor name, or nil.
func (d *deep) purseFor(home charter.Address, anchor charter.Anchor) *account {
	if current := d.purses[home]; current != nil {
		return current.purse.purses[anchor]
	}
	return nil
}
