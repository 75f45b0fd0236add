package audit

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// takenAlone is zero for an order that two officers signed, and under a charter that sets no limit.
func (d *deep) takenAlone(signed *order.Signed) charter.Amount {
	home := d.inForce.Region(d.report.Region)
	if signed.Account != charter.Treasury || d.inForce.TreasuryLimit == 0 || home == nil {
		return 0
	}
	officers := map[charter.Key]bool{}
	for _, key := range signed.Keys() {
		if slices.Contains(home.Treasurers, key) || slices.Contains(home.Registrars, key) {
			officers[key] = true
		}
	}
	if len(officers) > 1 {
		return 0
	}
	if terms, is := signed.Body.(order.Standing); is {
		return terms.Cap
	}
	cost, _ := costOf(signed.Body)
	return cost
}

func (d *deep) needsApproval(r *ruling) bool {
	return r.alone > 0 && (r.ID.IsDraft() || r.alone+r.by.debited(d.today(r.receipt.Time)) > d.inForce.TreasuryLimit)
}

func (d *deep) spendAlone(r *ruling) {
	d.forbid(r, d.needsApproval(r), "it needed a second officer")
	if r.alone > 0 {
		r.by.debit(r.alone, d.today(r.receipt.Time))
	}
}
