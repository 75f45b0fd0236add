package audit

import (
	"cmp"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// level1Allowances are what corrections of level 1 did about refunds and sales, which cases must not do again.
type level1Allowances struct {
	// spared is what a payee was not charged because of a payment's refunds. It was booked as held twice.
	spared map[payment]charter.Amount
	// settled are the sales of which a correction gave one payment back.
	settled map[sale][]PassedOn
	// uncharged is the forged money that was not taken back from each purse, and what it was repaid. That was booked as held twice too.
	uncharged map[charter.AccountID]charter.Amount
}

// A PassedOn is what was left of a credit when a correction gave it to the buyer's purse, which had paid the same sale.
type PassedOn struct {
	credit payment
	Purse  charter.AccountID
	Line   uint64 // the payee's, of the purse's payment
	Amount charter.Amount
}

func (d *deep) correctExportAtLevel1(r *reconciliation, party charter.AccountID, c order.ExportCorrection, last order.Remedy) {
	due := d.due(r, party, c, last)
	d.correctAccount(r, party, c.Remedy, due, c.Memo(d.report.Region))
	switch {
	case c.Remedy == order.VoidRefund:
		d.loss += c.Amount
	case c.Remedy == order.CreditPayee && last == order.VoidRefund:
		d.loss -= c.Amount
	case c.Remedy == order.CreditPayee:
		d.loss += c.Amount - due
	default:
		d.loss -= c.Amount - due
	}
	d.countRefund(refundedExport{c.Peer, c.Ref, c.RefMark, c.Payee}, ledger.RefundCredited(c))

	d.correctPurseAtLevel1(party, c)
	switch {
	case c.Remedy.Outward() && certificate.Purpose(c.Purpose) == certificate.Refund:
		d.chargeRefund(payment{party, c.Peer, c.Ref, c.RefMark}, c)
	case c.Remedy == order.ChargePayee || c.Remedy == order.UndoCredit:
		d.refunded[payment{party, c.Peer, c.Index, c.Mark}] += c.Amount
	case c.Remedy == order.CreditPayee && c.Sale != 0 && party == c.Payee:
		d.correctSale(r, c)
	}
}

// returnRefundAtLevel1 expects a refund that comes back unjudged to leave again, if its sale has been paid again since.
func (d *deep) returnRefundAtLevel1(p *ledger.Posting, refund certificate.Export, verdict certificate.Verdict) {
	of := payment{p.Account, p.Counterparty.Region, refund.Ref, refund.RefMark}
	s, overtaken := d.overtaken[of]
	paysAgain := overtaken && d.sales[s] != of && d.refunded[of]-p.Amount < s.amount
	unjudged := verdict == certificate.Stranded || verdict == certificate.Cancelled
	if unjudged && overtaken && d.sales[s] != of && d.isPaid(s) {
		refund.Sale = cmp.Or(refund.Sale, d.view.ExportMark(of.source, p.Index))
		if d.chargedParts[part{of, refund.Sale}] == 0 && d.refunded[of]-d.chargedParts[part{of, 0}]-p.Amount < s.amount {
			d.resending = resending{of.source, refund, d.booked + 1}
			return
		}
	}
	if paysAgain && !d.isPaid(s) {
		d.markPaid(s, of)
	}
	d.refunded[of] -= p.Amount
	d.expectRetaking(p, of)
}

// A part is a refund that left again, by its name. The name zero stands for all of a payment's.
type part struct {
	of   payment
	name uint64
}

// chargeRefund counts a refund that a correction has charged against its payment.
func (d *deep) chargeRefund(of payment, c order.ExportCorrection) {
	d.refunded[of] += c.Amount
	if c.Sale == 0 {
		return
	}
	for _, charged := range []part{{of, c.Sale}, {of, 0}} {
		d.chargedParts[charged] = min(d.chargedParts[charged]+c.Amount, 2*charter.MaxAmount)
	}
}

// correctSale works out the lines that follow a correction's credit, if the member's purse has paid its sale.
func (d *deep) correctSale(r *reconciliation, c order.ExportCorrection) {
	s, _ := saleCredited(c)
	d.holdSale(s)
	credit := payment{c.Payee, c.Peer, c.Index, c.Mark}
	refunded := max(c.Spent, d.refunded[credit])
	switch {
	case refunded >= c.Amount:
	case d.isPaid(s) && d.sales[s].source == d.report.Region && s.home.Region != d.report.Region:
		moved := c.Amount - min(refunded, d.refunded[d.sales[s]])
		d.correctAccount(r, c.Payee, order.ChargePayee, moved, ledger.PaidTwiceMemo)
		d.correctAccount(r, d.purses[s.home].purse.first, order.CreditPayee, moved, ledger.PaidTwiceMemo)
		d.refunded[credit] += c.Amount
		d.level1.settled[s] = append(d.level1.settled[s], PassedOn{credit, d.purses[s.home].purse.first, d.sales[s].number, c.Amount - refunded})
		d.refunded[d.sales[s]] = max(d.refunded[d.sales[s]], refunded)
		paid := d.sales[s].asFiled()
		d.givenBack[paid] = min(d.givenBack[paid]+moved, charter.MaxAmount)
	default:
		d.markPaid(s, credit)
	}
}
