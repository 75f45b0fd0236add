package audit

import (
	"cmp"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	tillsale "kestrelsound.coop/islandline/internal/sale"
	"kestrelsound.coop/islandline/order"
)

// A sale is what a member owes for one till's code.
type sale struct {
	home   charter.Address
	payee  charter.AccountID
	amount charter.Amount
	name   uint64
}

func (d *deep) saleName(r *ruling, pay order.Pay) uint64 {
	return tillsale.PaidBy(d.newest(), r.Order, pay, d.past3)
}

// wasPaidEarlier reports whether one of the first two wallets paid an order's sale from its account.
func (d *deep) wasPaidEarlier(r *ruling) bool {
	pay, _ := r.Body.(order.Pay)
	isUsed := func(id order.ID) bool { _, _, found := d.books.Receipt(r.Account, id); return found }
	return r.ID.Sale() != 0 && slices.ContainsFunc(tillsale.EarlierTries(d.newest(), r.Order, pay, isUsed), func(id order.ID) bool {
		receipt, _, _ := d.books.Receipt(r.Account, id)
		return receipt.Refusal == ledger.Accepted
	})
}

// saleOf returns the sale that an order would pay here, if it is for one.
func (d *deep) saleOf(r *ruling) (s sale, found bool) {
	pay, pays := r.Body.(order.Pay)
	s = sale{d.here(r.by.row.ID), pay.To.Account, pay.Amount, d.saleName(r, pay)}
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

// Nearly every sale is paid once and never heard of again. Its payment is then the one that the
// books have filed, so the audit only counts it, and holds in memory just the other sales. The
// books gain nothing by lying: each row must be met in the history, or the count comes out short.

// isOnlyPayment reports whether a payment is a sale's first and, by the books, its last. It then counts the sale.
// Otherwise it leaves in memory whatever has paid the sale so far.
func (d *deep) isOnlyPayment(s sale, by payment) bool {
	if _, held := d.sales[s]; !held && d.filedPayment(s) == by {
		d.salesCounted++
		return true
	}
	d.holdSale(s)
	return false
}

// holdSale takes into memory a sale that was only counted.
func (d *deep) holdSale(s sale) {
	if _, held := d.sales[s]; held {
		return
	}
	if filed := d.filedPayment(s); d.wasBooked(filed) {
		d.sales[s] = filed
		d.salesCounted--
	}
}

func (d *deep) filedPayment(s sale) payment {
	filed := d.view.LastPayment(d.report.Region, s.asFiled())
	return payment{filed.Payee, filed.Source, filed.Number, filed.Mark}
}

// wasBooked reports whether the history has passed a payment that an order or an import made.
func (d *deep) wasBooked(p payment) bool {
	if payee := d.account(p.payee); p.source == d.report.Region {
		return payee != nil && p.number <= payee.lines
	}
	return p.source != 0 && (d.view.PredatesOpening(p.source, p.number) || d.wasImported(p.source, p.number, p.mark))
}

// isPaid reports whether the payee has kept any of a payment for the sale.
func (d *deep) isPaid(s sale) bool { return d.isPaidBesides(s, payment{}) }

func (d *deep) isPaidBesides(s sale, except payment) bool {
	pays := func(p payment) bool { return p != except && d.gaveBack(p) < s.amount }
	last, found := d.sales[s]
	if !found {
		last = d.filedPayment(s)
		found = d.wasBooked(last)
	}
	return found && (pays(last) || slices.ContainsFunc(d.rivals[s], pays))
}

// addRival notes that an import pays a sale, which another payment may pay too.
func (d *deep) addRival(s sale, by payment) {
	d.holdSale(s)
	switch last, found := d.sales[s]; {
	case !found:
		d.markPaid(s, by)
	case last != by:
		d.rivals[s] = append(d.rivals[s], by)
		d.overtaken[by] = s
		if last.source != d.report.Region && d.level3.Taken {
			d.rivalled[last] = s
		}
	}
}

// returnRefund expects a refund that its payer cancelled to leave again, if its sale has been paid again since.
func (d *deep) returnRefund(p *ledger.Posting, refund *ledger.Export, verdict certificate.Verdict) {
	to := refund.Destination
	_, archived := d.view.Arrival(certificate.Stream{Source: to, Kind: certificate.Controls}, refund.Outcome)
	if step := d.view.Levels().Switch; !step.Taken || archived < step.Archived {
		d.returnRefundAtLevel1(p, refund.Record, verdict)
		return
	}
	of := payment{p.Account, to, refund.Record.Ref, refund.Record.RefMark}
	s, overtaken := d.overtaken[of]
	if !overtaken && archived >= d.level3.Archived {
		s, overtaken = d.rivalled[of]
	}
	if overtaken && verdict == certificate.Cancelled && generationOf(refund.Outcome) == generationOf(p.Index) && d.isPaidBesides(s, of) {
		d.resending = resending{to, refund.Record, d.booked + 1}
		return
	}
	d.refunded[of] -= p.Amount
	if overtaken {
		d.addRival(s, of)
	}
}

func (d *deep) markPaid(s sale, by payment) {
	if earlier, found := d.sales[s]; found && earlier.source != d.report.Region {
		d.overtaken[earlier] = s
	}
	delete(d.rivals, s)
	d.sales[s] = by
}

// paySale comes before the order's lines are booked.
func (d *deep) paySale(r *ruling) {
	s, found := d.saleOf(r)
	payee := d.account(s.payee)
	if !found || payee == nil {
		return
	}
	line := payee.lines + 1
	if payee == r.by {
		line++
	}
	if by := (payment{payee: s.payee, source: d.report.Region, number: line}); !d.isOnlyPayment(s, by) {
		d.forbid(r, d.isPaid(s), "the member had paid its sale")
		d.markPaid(s, by)
	}
}

func (d *deep) importSale(source charter.RegionID, index, mark uint64, export certificate.Export) {
	if export.Sale == 0 {
		return
	}
	home := cmp.Or(export.Home, charter.Address{Region: source, Account: export.Payer})
	s := sale{home, export.Payee, export.Amount, export.Sale}
	by := payment{s.payee, source, index, mark}
	if d.isOnlyPayment(s, by) {
		return
	}
	if d.isPaid(s) {
		d.find(ForbiddenOrder, "export %d from region %d was credited, though the member had paid its sale", index, source)
	}
	d.markPaid(s, by)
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

// salesStand holds to the history which sales the books take for paid, and what they have moved back.
func (d *deep) salesStand() bool {
	paid, givenBack := d.view.Sales()
	for s, p := range d.sales {
		if d.filedPayment(s) != p {
			return false
		}
	}
	overtaken := map[ledger.Payment]ledger.Sale{}
	for _, payments := range []map[payment]sale{d.overtaken, d.rivalled} {
		for p, s := range payments {
			overtaken[p.asFiled()] = s.asFiled()
		}
	}
	return paid == d.salesCounted+len(d.sales) && maps.Equal(givenBack, d.givenBack) && maps.Equal(d.view.Overtaken(), overtaken)
}

func (s sale) asFiled() ledger.Sale {
	return ledger.Sale{Home: s.home, Payee: s.payee, Amount: s.amount, Name: s.name}
}

func (p payment) asFiled() ledger.Payment {
	return ledger.Payment{Payee: p.payee, Source: p.source, Number: p.number, Mark: p.mark}
}
