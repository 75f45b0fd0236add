package audit

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// A refundedExport is one of the audited region's own, as its refunds name it.
type refundedExport struct {
	destination charter.RegionID
	index, mark uint64
	payer       charter.AccountID
}

func (d *deep) importRefund(source charter.RegionID, index uint64, refund certificate.Export) {
	of := refundedExport{source, refund.Ref, refund.RefMark, refund.Payee}
	kept := d.refundsHad[of]
	if d.past3 {
		payment := charter.PaymentName{Source: d.report.Region, Number: of.index, Mark: of.mark}
		kept = max(kept-max(d.cases.Cases[ledger.CaseKey{Account: of.payer, Peer: source, Payment: payment}].Paid, 0), 0)
	}
	if of.mark != 0 && (d.wentBack(of) || refund.Amount > refund.RefAmount-kept) {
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
