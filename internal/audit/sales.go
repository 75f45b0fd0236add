package audit

import (
	"cmp"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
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
	d.sales[s] = payment{s.payee, d.report.Region, line}
}

func (d *deep) importSale(source charter.RegionID, index uint64, export certificate.Export) {
	if export.Sale == 0 {
		return
	}
	home := cmp.Or(export.Home, charter.Address{Region: source, Account: export.Payer})
	s := sale{home, export.Payee, export.Amount, export.Sale}
	if d.isPaid(s) {
		d.find(ForbiddenOrder, "export %d from region %d was credited, though the member had paid its sale", index, source)
	}
	d.sales[s] = payment{s.payee, source, index}
}
