package audit

import (
	"cmp"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A sale is what a member owes for one till's code.
type sale struct {
	home   charter.Address
	payee  charter.AccountID
	amount charter.Amount
	name   uint64
}

// saleOf returns the sale that an order would pay here, if it is for one.
func (d *deep) saleOf(r *ruling) (s sale, found bool) {
	pay, pays := r.Body.(order.Pay)
	s = sale{d.here(r.by.row.ID), pay.To.Account, pay.Amount, r.ID.Sale()}
	if r.by.purse != nil {
		s.home = r.by.row.Home
	}
	return s, pays && pay.To.Region == d.report.Region && s.name != 0
}

// saleCredited returns the sale whose forgotten payment a correction credits, if it does.
func saleCredited(c order.ExportCorrection) (s sale, credits bool) {
	home := cmp.Or(c.PayerHome, charter.Address{Region: c.Peer, Account: c.Payer})
	return sale{home, c.Payee, c.Amount, c.Sale}, c.Remedy == order.CreditPayee && c.Sale != 0
}

// isPaid reports whether the payee has kept any of a payment for the sale.
func (d *deep) isPaid(s sale) bool {
	paid, found := d.sales[s]
	return found && d.refunded[paid] < s.amount
}

func (d *deep) markPaid(s sale, by payment) {
	if earlier, found := d.sales[s]; found && earlier.source != d.report.Region {
		d.overtaken[earlier] = s
	}
	d.sales[s] = by
}

// returnRefund expects a refund that comes back unjudged to leave again, if its sale has been paid again since.
func (d *deep) returnRefund(p *ledger.Posting, refund certificate.Export, verdict certificate.Verdict) {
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
	d.markPaid(s, payment{payee: s.payee, source: d.report.Region, number: line})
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
	d.markPaid(s, payment{s.payee, source, index, mark})
}

// correctSale works out the lines that follow a correction's credit, if the member's purse has paid its sale.
func (d *deep) correctSale(r *reconciliation, c order.ExportCorrection) {
	s, _ := saleCredited(c)
	credit := payment{c.Payee, c.Peer, c.Index, c.Mark}
	refunded := max(c.Spent, d.refunded[credit])
	switch {
	case refunded >= c.Amount:
	case d.isPaid(s) && d.sales[s].source == d.report.Region && s.home.Region != d.report.Region:
		moved := c.Amount - min(refunded, d.refunded[d.sales[s]])
		d.correctAccount(r, c.Payee, order.ChargePayee, moved, ledger.PaidTwiceMemo)
		d.correctAccount(r, d.purses[s.home].row.ID, order.CreditPayee, moved, ledger.PaidTwiceMemo)
		d.refunded[credit] += c.Amount
		d.refunded[d.sales[s]] = max(d.refunded[d.sales[s]], refunded)
		paid := d.sales[s].asFiled()
		d.givenBack[paid] = min(d.givenBack[paid]+moved, charter.MaxAmount)
	default:
		d.markPaid(s, credit)
	}
}

// A resending is a refund that has come back unjudged, and must leave again by the very next line.
type resending struct {
	to     charter.RegionID
	refund certificate.Export
	at     uint64 // when that many lines have been booked, or zero
}

func (d *deep) isResending(p *ledger.Posting) bool {
	due := d.resending
	return due.at != 0 && due.at == d.booked && sameLine(p, d.exported(due.to, p.Index, due.refund, order.ID{}, p.Time))
}

// noteRefundedSales says how much of a forgotten payment for a sale its payee gave back. If it was all, it pays
// no sale. The region cannot tell, since some of those refunds may be charged before the credit and some after.
func noteRefundedSales(known *charter.Charter, ours, theirs confirmed, own []difference) []Missing {
	paysSale := func(d difference) bool { return d.remedy == order.CreditPayee && d.Sale != 0 }
	var payments []certificate.Entry
	for _, d := range own {
		if paysSale(d) {
			payments = append(payments, d.Entry)
		}
	}
	refunded, missing := refundsOf(payments, known, ours, theirs)
	for i, d := range own {
		switch sum := refunded[markedExport{d.Index, d.Mark}]; {
		case !paysSale(d):
		case sum >= d.Amount:
			own[i].Sale = 0
		default:
			own[i].spent = sum
		}
	}
	return missing
}

// refundsOf sums what a peer has credited as refunds of some of its payments, whether or not the region remembers them.
func refundsOf(payments []certificate.Entry, known *charter.Charter, ours, theirs confirmed) (map[markedExport]charter.Amount, []Missing) {
	if len(payments) == 0 {
		return nil, nil
	}
	sums := map[markedExport]charter.Amount{}
	for _, payment := range payments {
		sums[markedExport{payment.Index, payment.Mark}] = 0
	}
	both := pair(known, ours, theirs)
	for sent, credited := range both.all {
		if credited == nil || credited.Purpose != certificate.Refund {
			continue
		}
		if d, differ := compare(sent, credited, ours.past, theirs.past); differ && d.remedy != order.ChargePayer {
			continue // It was forged, or has come back.
		}
		of := markedExport{credited.Ref, credited.RefMark}
		if sum, wanted := sums[of]; wanted {
			sums[of] = min(sum+credited.Amount, charter.MaxAmount)
		}
	}
	return sums, both.missing()
}

// awaitSales leaves a robbed purse for the next round if any peer's correction may change what has come back of
// the thief's payments. An unproved one may never be booked, so that holds nothing up, but the plan is not final.
func (p *Plan) awaitSales(robbed map[charter.Address]bool) {
	proved := buyers(p.Corrections)
	waits := func(c order.ExportCorrection) bool { return c.Remedy.AmendsPurse() && proved[c.PayeeHome] }
	for home := range buyers(slices.Concat(p.Corrections, p.Unproved)) {
		if robbed[home] && !slices.Contains(p.Provisional, home.Region) {
			p.Provisional = append(p.Provisional, home.Region)
		}
	}
	slices.Sort(p.Provisional)
	p.Corrections = slices.DeleteFunc(p.Corrections, waits)
	p.Unproved = slices.DeleteFunc(p.Unproved, waits)
	p.Forgeries = slices.DeleteFunc(p.Forgeries, func(f Forgery) bool { return waits(f.Correction) })
}

// buyers returns the members whose forgotten payments for sales some corrections credit, or whose refunds they credit or take back.
func buyers(corrections []order.ExportCorrection) map[charter.Address]bool {
	homes := map[charter.Address]bool{}
	for _, c := range corrections {
		if s, credits := saleCredited(c); credits {
			homes[s.home] = true
		}
		if ledger.RefundCredited(c) != 0 && c.PayeeHome.Region != 0 {
			homes[c.PayeeHome] = true
		}
	}
	return homes
}

// salesStand holds to the history which sales the books take for paid, and what they have moved back.
func (d *deep) salesStand() bool {
	paid, givenBack := d.view.Sales()
	for s, p := range d.sales {
		if paid[s.asFiled()] != p.asFiled() {
			return false
		}
	}
	overtaken := map[ledger.Payment]ledger.Sale{}
	for p, s := range d.overtaken {
		overtaken[p.asFiled()] = s.asFiled()
	}
	return len(paid) == len(d.sales) && maps.Equal(givenBack, d.givenBack) && maps.Equal(d.view.Overtaken(), overtaken)
}

func (s sale) asFiled() ledger.Sale {
	return ledger.Sale{Home: s.home, Payee: s.payee, Amount: s.amount, Name: s.name}
}

func (p payment) asFiled() ledger.Payment {
	return ledger.Payment{Payee: p.payee, Source: p.source, Number: p.number, Mark: p.mark}
}
