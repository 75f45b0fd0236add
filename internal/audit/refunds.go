package audit

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A refundedExport is one of the audited region's own, as its refunds name it.
type refundedExport struct {
	destination charter.RegionID
	index, mark uint64
}

func (d *deep) importRefund(source charter.RegionID, index uint64, refund certificate.Export) {
	of := refundedExport{source, refund.Ref, refund.RefMark}
	if of.mark != 0 && refund.Amount > refund.RefAmount-d.refundsHad[of] {
		d.find(ForbiddenOrder, "export %d from region %d was credited, though the refunds then exceeded their payment", index, source)
	}
	d.countRefund(of, refund.Amount)
}

func (d *deep) countRefund(of refundedExport, change charter.Amount) {
	if of.mark != 0 && change != 0 {
		d.refundsHad[of] = min(max(d.refundsHad[of]+change, 0), 2*charter.MaxAmount)
	}
}

// undoIdleRefunds finds the forgotten refunds of payments that their payees will not keep. Such a
// payment goes back to its payer whole, so the payer gives the refund back, and the payee is not charged.
// Found are the differences among the exports of the payees' region to the payers'.
func undoIdleRefunds(known *charter.Charter, found []difference, payers, payees confirmed) {
	refunds := map[[2]uint64][]*difference{} // by the payment's index and mark
	for i, d := range found {
		if d.remedy == order.ChargePayer && d.Purpose == certificate.Refund && d.cause != neither {
			of := [2]uint64{d.Ref, d.RefMark}
			refunds[of] = append(refunds[of], &found[i])
		}
	}
	if len(refunds) == 0 {
		return
	}
	for sent, credited := range pair(known, payers, payees).all {
		if !goesBack(sent, credited, payers.past, payees.past) {
			continue
		}
		for _, refund := range refunds[[2]uint64{sent.Index, sent.Mark}] {
			refund.remedy = order.ChargePayee
			refund.openedBefore = 0
			// Until the payment is back, only the peer's word says that it will be.
			refund.proved = sent.State == certificate.Returned && refund.cause == forgotten
		}
	}
}

// goesBack reports whether an export ends with its payer, once all is corrected and settled.
func goesBack(sent, credited *certificate.Entry, source, destination past) bool {
	if d, differ := compare(sent, credited, source, destination); differ {
		return d.remedy == order.ChargePayee
	}
	return credited == nil
}
