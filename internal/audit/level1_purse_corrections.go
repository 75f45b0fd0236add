package audit

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func (d *deep) correctPurseAtLevel1(party charter.AccountID, c order.ExportCorrection) {
	d.rememberPurse(party, c)
	d.correctHomecoming(party, c)
}
