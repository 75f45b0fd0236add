package audit

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// correctPurse follows each correction of level 2, once its lines are known.
func (d *deep) correctPurse(_ *reconciliation, party charter.AccountID, c order.ExportCorrection) {
	d.correctPurseAtLevel1(party, c)
}

// purseFor returns the purse that a correction names, or nil.
func (d *deep) purseFor(home charter.Address, _ charter.Anchor) *account { return d.purses[home] }
