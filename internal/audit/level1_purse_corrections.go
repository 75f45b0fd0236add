package audit

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func (d *deep) correctPurseAtLevel1(party charter.AccountID, c order.ExportCorrection) {
	if a := d.account(party); a != nil && a.purse == nil && party == c.Payer && c.Remedy == order.ChargePayer && isLoad(certificate.Purpose(c.Purpose)) {
		a.notePurse(c.Peer)
	}
	d.correctHomecoming(party, c)
}
