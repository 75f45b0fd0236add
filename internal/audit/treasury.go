package audit

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

func (d *deep) isOneOfficers(signed *order.Signed) bool {
	home := d.serving()
	if signed.Account != charter.Treasury || home == nil {
		return false
	}
	officers := map[charter.Key]bool{}
	for _, key := range signed.Keys() {
		if slices.Contains(home.Treasurers, key) || slices.Contains(home.Registrars, key) {
			officers[key] = true
		}
	}
	return len(officers) <= 1
}

// takenAlone is zero for an order that two officers signed, and under a charter that sets no limit.
func (d *deep) takenAlone(signed *order.Signed) charter.Amount {
	if d.inForce.TreasuryLimit == 0 || !d.isOneOfficers(signed) {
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
	if r.alone > 0 && !r.countsWhenDrawn {
		r.by.debit(r.alone, d.today(r.receipt.Time))
	}
}

// drawAlone counts a top-up against the treasury's limit if it must, and reports whether that had room. A top-up
// has no place among the amendments since the treasury's last order, so the limit of any of them will do.
func (d *deep) drawAlone(of allowanceKey, amount charter.Amount, t today) bool {
	if !d.allowances[of].alone {
		return true
	}
	treasury := d.account(charter.Treasury)
	treasury.debit(amount, t)
	return slices.ContainsFunc(d.charters[slices.Index(d.charters, d.inForce):], func(then *charter.Charter) bool {
		fits := then.TreasuryLimit == 0 || treasury.debited(t) <= then.TreasuryLimit
		return fits && (then == d.inForce || d.view.InForceAfter(then.Number) <= d.official)
	})
}
