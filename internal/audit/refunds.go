package audit

import (
	"cmp"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A refundedExport is one of the audited region's own, as its refunds name it.
type refundedExport struct {
	destination charter.RegionID
	index, mark uint64
	payer       charter.AccountID
}

func (d *deep) importRefund(source charter.RegionID, index uint64, refund certificate.Export) {
	of := refundedExport{source, refund.Ref, refund.RefMark, refund.Payee}
	if of.mark != 0 && (d.wentBack(of) || refund.Amount > refund.RefAmount-d.refundsHad[of]) {
		d.find(ForbiddenOrder, "export %d from region %d was credited, though the refunds then exceeded their payment", index, source)
	}
	d.countRefund(of, refund.Amount)
}

// wentBack reports whether a payment has come back, and no correction has charged its payer since.
func (d *deep) wentBack(of refundedExport) bool {
	_, charged := d.corrected[ledger.CorrectedExport{Peer: of.destination, Outward: true, Index: of.index, Mark: of.mark}]
	return d.returned[ledger.ExportID{Destination: of.destination, Index: of.index}] == of.mark && !charged
}

func (d *deep) countRefund(of refundedExport, change charter.Amount) {
	if of.mark != 0 && change != 0 {
		d.refundsHad[of] = min(max(d.refundsHad[of]+change, 0), 2*charter.MaxAmount)
	}
}

// undoIdleRefunds finds the forgotten refunds that give back nothing which their payees will keep. The
// payment goes back to its payer whole, or neither region lists it, or other refunds have used it up.
// The payer then gives the refund back, and the payee is not charged.
// Found are the differences among the exports of the payees' region to the payers'.
func undoIdleRefunds(known *charter.Charter, found []difference, payers, payees confirmed) []Missing {
	refunds := map[[2]uint64][]*difference{} // by the payment's index and mark
	for i, d := range found {
		if d.remedy == order.ChargePayer && d.Purpose == certificate.Refund && d.cause != neither {
			of := [2]uint64{d.Ref, d.RefMark}
			refunds[of] = append(refunds[of], &found[i])
		}
	}
	if len(refunds) == 0 {
		return nil
	}
	kept := map[[2]uint64]charter.Amount{}
	payments := pair(known, payers, payees)
	for sent, credited := range payments.all {
		payment := cmp.Or(sent, credited)
		of := [2]uint64{payment.Index, payment.Mark}
		switch {
		case refunds[of] == nil:
		case goesBack(sent, credited, payers.past, payees.past):
			for _, refund := range refunds[of] {
				// Until the payment is back, only the peer's word says that it will be.
				refund.takeBack(sent.State == certificate.Returned && refund.cause == forgotten)
			}
			delete(refunds, of)
		default:
			kept[of] = payment.Amount
		}
	}
	missing := deductRememberedRefunds(known, kept, payers, payees)
	for of, forgotten := range refunds {
		left, listed := kept[of]
		if listed || of[0] >= payers.past.robbedBelow { // The rest are for spareForgottenForgeries.
			undoRefundsBeyond(left, forgotten)
		}
	}
	return append(payments.missing(), missing...)
}

// deductRememberedRefunds takes from each payment those of its refunds that the payees' region lists, and that stand.
func deductRememberedRefunds(known *charter.Charter, kept map[[2]uint64]charter.Amount, payers, payees confirmed) []Missing {
	refunds := pair(known, payees, payers)
	for sent, credited := range refunds.all {
		if sent == nil || sent.Purpose != certificate.Refund || goesBack(sent, credited, payees.past, payers.past) {
			continue
		}
		of := [2]uint64{sent.Ref, sent.RefMark}
		if left, wanted := kept[of]; wanted {
			kept[of] = max(left-sent.Amount, 0)
		}
	}
	return refunds.missing()
}

// undoRefundsBeyond takes back, whole, each refund that does not fit in what is left of its payment.
// That is never proved, since it rests on what the payees' region says that it has forgotten.
func undoRefundsBeyond(left charter.Amount, refunds []*difference) {
	for _, refund := range refunds {
		if refund.Amount > left {
			refund.takeBack(false)
		} else {
			left -= refund.Amount
		}
	}
}

// takeBack moves the charge for a forgotten refund to the account that received it.
func (d *difference) takeBack(proved bool) {
	d.remedy = order.ChargePayee
	d.openedBefore = 0
	d.proved = proved
}

// allowForTakingBack keeps out of dispute a refund that this region signed for and no longer lists, though it
// has lost nothing. It took that back when the source forgot it, and a later restore there has remembered it.
func (d *difference) allowForTakingBack(source past) {
	if d.cause == neither && d.proved && d.Purpose == certificate.Refund && d.Index < source.forgotBelow {
		d.cause = forgotten
		d.proved = false
	}
}

// goesBack reports whether an export ends with its payer, once all is corrected and settled.
func goesBack(sent, credited *certificate.Entry, source, destination past) bool {
	if d, differ := compare(sent, credited, source, destination); differ {
		return d.remedy == order.ChargePayee
	}
	return credited == nil
}
