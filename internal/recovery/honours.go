package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// The cooperative lost the keys, so the trustees may have its treasury make good what a thief cost a
// member. She may have given goods for a forged payment. Or she may have been charged for a thief's
// export while the theft was unknown, since that looks just like one that a restore forgot.

// addTaken gives each correction a deal, so that what was honoured is found again even if its ground is gone.
func (ds *deals) addTaken(known *charter.Charter, c ledger.Crossed) {
	if !c.Plain || c.Waived {
		return
	}
	name := charter.PaymentName{Source: c.Peer, Number: c.Export.Index, Mark: c.Export.Mark}
	if c.Outward {
		name.Source = ds.region
	}
	d := ds.of(ledger.CaseKey{Account: c.Party, Peer: c.Peer, Payment: name}, otherEnd(c))
	putsInDoubt := func(cure datedCure) bool { return cure.below > certificate.Floor(c.Generation) && cure.since <= c.Made }
	switch {
	case c.Remedy == order.UndoCredit && c.Export.Purpose == certificate.Payment:
		d.taken, d.offer = c.Export.Amount, ForgedPayment
	case c.Remedy != order.ChargePayer && c.Remedy != order.ChargePayee:
	case slices.ContainsFunc(datedCures(known, ds.region, c.Peer), putsInDoubt):
		d.taken, d.offer = c.Export.Amount, DoubtedCharge
	}
}

// lost returns what the account is still without, of what a correction took.
func (d *deal) lost() charter.Amount {
	if d.OfPayee() {
		return max(d.taken-d.refunded, 0)
	}
	return max(d.taken-d.refunded+d.adjusted(), 0)
}

// judgeHonours makes the offers, and keeps right what the treasury has paid. Of one
// sale it offers one payment, and none if the payee keeps a true one.
func (j *judge) judgeHonours(all []*deal, keepers map[sale]*deal) {
	ofSale := func(d *deal) bool { return d.OfPayee() && d.sale.name != 0 }
	chosen := map[sale]*deal{}
	for _, d := range all {
		if best := chosen[d.sale]; ofSale(d) && keepers[d.sale] == nil && d.lost() > 0 && (best == nil || rankHonours(d, best) < 0) {
			chosen[d.sale] = d
		}
	}
	for _, d := range all {
		var target charter.Amount
		if !ofSale(d) || d == chosen[d.sale] {
			target = d.lost()
		}
		switch over := d.record.Honoured - target; {
		case over == 0:
		case d.record.Honoured != 0:
			j.open(d, order.Honour, over, Proved, "it was honoured, and what is left of it has changed")
		case d.offer == ForgedPayment:
			j.open(d, order.Honour, over, ForgedPayment, "it was forged, and its payee may have given goods for it")
		case d.offer == RobbedPurse:
			j.open(d, order.Honour, over, RobbedPurse, fmt.Sprintf("the key %016x… spent this since the theft, and her home does not list it", d.Payment.Mark))
		default:
			j.open(d, order.Honour, over, DoubtedCharge, "it was charged before the theft was known, and the thief may have signed for it")
		}
	}
}

// rankHonours keeps to a payment that is honoured already.
func rankHonours(a, b *deal) int {
	return cmp.Or(falseFirst(a.record.Honoured == 0, b.record.Honoured == 0), cmp.Compare(a.lost(), b.lost()))
}
