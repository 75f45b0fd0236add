package audit

import (
	"cmp"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A sale is what a member from another region owes for one till's code.
type sale struct {
	home   charter.Address
	payee  charter.AccountID
	amount charter.Amount
	name   uint64
}

// saleOf returns the sale that an order would pay here, if a purse gives it for one.
func (d *deep) saleOf(r *ruling) (s sale, found bool) {
	pay, pays := r.Body.(order.Pay)
	s = sale{r.by.row.Home, pay.To.Account, pay.Amount, r.ID.Sale()}
	return s, pays && pay.To.Region == d.report.Region && r.by.purse != nil && s.name != 0
}

// isPaid reports whether the payee has kept any of a payment for the sale.
func (d *deep) isPaid(s sale) bool {
	paid, found := d.sales[s]
	return found && d.refunded[paid] < s.amount
}

// paySale comes before the order's lines are booked.
func (d *deep) paySale(r *ruling) {
	s, found := d.saleOf(r)
	payee := d.account(s.payee)
	if !found || payee == nil {
		return
	}
	d.forbid(r, d.isPaid(s), "the member had paid its sale")
	line := payee.lines + 1
	if payee == r.by {
		line++
	}
	d.sales[s] = payment{payee: s.payee, source: d.report.Region, number: line}
}

func (d *deep) importSale(source charter.RegionID, index, mark uint64, export certificate.Export) {
	if export.Sale == 0 {
		return
	}
	home := cmp.Or(export.Home, charter.Address{Region: source, Account: export.Payer})
	s := sale{home, export.Payee, export.Amount, export.Sale}
	if d.isPaid(s) {
		d.find(ForbiddenOrder, "export %d from region %d was credited, though the member had paid its sale", index, source)
	}
	d.sales[s] = payment{s.payee, source, index, mark}
}

// correctSale works out the lines that follow a correction's credit, if the member's purse has paid its sale.
func (d *deep) correctSale(r *reconciliation, c order.ExportCorrection) {
	home := cmp.Or(c.PayerHome, charter.Address{Region: c.Peer, Account: c.Payer})
	s := sale{home, c.Payee, c.Amount, c.Sale}
	credit := payment{c.Payee, c.Peer, c.Index, c.Mark}
	switch {
	case d.refunded[credit] >= c.Amount:
	case d.isPaid(s) && d.sales[s].source == d.report.Region:
		moved := c.Amount - min(max(c.Spent, d.refunded[credit]), d.refunded[d.sales[s]])
		d.correctAccount(r, c.Payee, order.ChargePayee, moved, ledger.PaidTwiceMemo)
		d.correctAccount(r, d.purses[home].row.ID, order.CreditPayee, moved, ledger.PaidTwiceMemo)
		d.refunded[credit] += c.Amount
	default:
		d.sales[s] = credit
	}
}

// noteRefundedSales says how much of a forgotten payment for a sale its payee gave back, and forgot that too.
// If it was all, it pays no sale. The credit is booked first, so the region could not tell.
func noteRefundedSales(own []difference, peer charter.RegionID) {
	refunded := map[payment]charter.Amount{}
	for _, d := range own {
		if d.remedy == order.ChargePayer && d.Purpose == certificate.Refund {
			of := payment{d.Payer, peer, d.Ref, d.RefMark}
			refunded[of] = min(refunded[of]+d.Amount, charter.MaxAmount)
		}
	}
	for i, d := range own {
		if d.remedy != order.CreditPayee || d.Sale == 0 {
			continue
		}
		if sum := refunded[payment{d.Payee, peer, d.Index, d.Mark}]; sum >= d.Amount {
			own[i].Sale = 0
		} else {
			own[i].spent = sum
		}
	}
}

// buyers returns the members whose forgotten payments for sales are about to be credited.
func buyers(found []difference, peer charter.RegionID) map[charter.Address]bool {
	homes := map[charter.Address]bool{}
	for _, d := range found {
		if d.remedy == order.CreditPayee && d.Sale != 0 && d.proved && d.cause != neither {
			homes[cmp.Or(d.Home, charter.Address{Region: peer, Account: d.Payer})] = true
		}
	}
	return homes
}
