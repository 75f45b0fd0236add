package ledger

import (
	"bytes"
	"cmp"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// takeRefundBackAtLevel1 follows a refund that has returned to its payer. If the buyer has paid the sale
// again on the strength of it, it leaves again, or the payee would hold both payments.
func (l *Ledger) takeRefundBackAtLevel1(to *peer, e *Export) {
	payment := importKey(e.Record.Payer, e.Destination, e.Record.Ref, e.Record.RefMark)
	s, overtaken := l.view.overtaken(payment)
	paysAgain := overtaken && l.view.refunded(payment)-e.Record.Amount < s.amount
	if overtaken && e.unjudged() && l.isPaid(s) {
		again := e.Record
		again.Sale = cmp.Or(again.Sale, certificate.Mark(l.exportsRoot(to, e.Index+1)))
		if l.stillOwed(payment, &again, s.amount) {
			l.lock(to, Export{Record: again, Refunds: e.Refunds})
			return
		}
	}
	if paysAgain && !l.isPaid(s) {
		l.markPaid(s, payment)
	}
	l.addRefunded(payment, -e.Record.Amount)
	l.retakeRefund(e)
}

// stillOwed reports whether the buyer lacks a part of a refund. A forgotten history may have sent that part again
// already, or another part, which is then among the payment's refunds twice until it too comes back.
func (l *Ledger) stillOwed(payment []byte, part *certificate.Export, paid charter.Amount) bool {
	others := l.view.refunded(payment) - l.view.refunded(partKey(payment, 0)) - part.Amount
	return others < paid && l.view.refunded(partKey(payment, part.Sale)) == 0
}

// chargeRefund counts a refund that a correction has charged against its payment.
func (l *Ledger) chargeRefund(payment []byte, c order.ExportCorrection) {
	l.addRefunded(payment, c.Amount)
	if c.Sale != 0 {
		l.addRefunded(partKey(payment, c.Sale), c.Amount)
		l.addRefunded(partKey(payment, 0), c.Amount)
	}
}

// partKey is that of what corrections have charged for one named part of a payment's refunds, or under zero, for them all.
func partKey(payment []byte, name uint64) []byte { return appendKey(bytes.Clone(payment), name, 0) }

// unjudged reports whether an export came back though its destination had nothing against it.
func (e *Export) unjudged() bool {
	return e.Reason == certificate.Stranded || e.Reason == certificate.Cancelled
}

// PaidTwiceMemo is on the two lines by which a correction's credit goes on to the buyer's purse.
const PaidTwiceMemo = "home and the purse both paid one sale, so one payment goes back to the purse"

// correctSale follows the credit of a payment that a restore had forgotten. Home has been told for good
// that it arrived, so if the member's purse has paid the sale meanwhile, the money goes back to that.
// If she has paid it from any other account, the payee keeps both. A later cure or restore may undo
// either, and a refund made here could not be called back.
func (l *Ledger) correctSale(id order.ID, c order.ExportCorrection) {
	s := saleOfExport(c.Peer, &certificate.Export{Payer: c.Payer, Payee: c.Payee, Amount: c.Amount, Home: c.PayerHome, Sale: c.Sale})
	payment := importKey(c.Payee, c.Peer, c.Index, c.Mark)
	other := l.view.Get(saleTable, s.key())
	refunded := max(c.Spent, l.view.refunded(payment))
	switch {
	case refunded >= c.Amount:
	case l.isPaid(s) && isLocalPayment(other) && s.home.Region != l.summary.Region:
		// What the payee has refunded of both payments has gone back already.
		refundedTwice := min(refunded, l.view.refunded(other))
		l.giveBack(id, s, c.Amount-refundedTwice)
		l.addRefunded(payment, c.Amount)
		if refunded > refundedTwice { // The purse's line now stands for both, so it bears the larger of their refunds.
			l.addRefunded(other, refunded-refundedTwice)
		}
	default:
		l.markPaid(s, payment)
	}
}

// giveBack moves some of a sale to the purse that paid it. A thief may have made that payment, and then it is not repaid too.
func (l *Ledger) giveBack(id order.ID, s sale, amount charter.Amount) {
	purse := l.currentPurse(s.home).FirstPurse()
	l.correctAccount(s.payee, order.ChargePayee, amount, id, PaidTwiceMemo)
	l.correctAccount(purse, order.CreditPayee, amount, id, PaidTwiceMemo)
	row := givenBackKey(l.view.Get(saleTable, s.key()))
	earlier, _ := l.view.count(saleTable, row)
	l.putCount(saleTable, row, uint64(addUpToMax(charter.Amount(earlier), amount)))
}

// givenBackKey is no sale's, since no region has the number zero.
func givenBackKey(payment []byte) []byte { return append(key(0), payment...) }

// cameBackWhole reports whether a correction has moved a sale back to the purse, and the payment in an order of the purse's still stands
// for it. With the refunds before it, that made up the whole payment, so any other refund is of the member's own for the same sale.
func (v View) cameBackWhole(home charter.Address, payee charter.AccountID, amount charter.Amount, id order.ID) bool {
	if id.Sale() == 0 {
		return false
	}
	payment := v.Get(saleTable, sale{home, payee, amount, id.Sale()}.key())
	if v.Get(saleTable, givenBackKey(payment)) == nil {
		return false
	}
	// A payroll, or a payment that was wholly refunded, can have the same sale in its id.
	received, _ := v.Posting(payee, keyParts(saleTable, payment, 2)[1])
	return received.Order == id
}

// overtaken returns the sale that an import had paid, if another payment has taken its place.
func (v View) overtaken(payment []byte) (s sale, found bool) {
	row := v.Get(overtakenTable, payment)
	if row == nil || bytes.Equal(v.Get(saleTable, row), payment) {
		return sale{}, false
	}
	return saleUnder(row), true
}
