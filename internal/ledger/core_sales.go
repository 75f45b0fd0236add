package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	tillsale "kestrelsound.coop/islandline/internal/sale"
	"kestrelsound.coop/islandline/order"
)

// A member can pay one sale from home and from a purse, and in a split neither account hears of
// the other. Both payments end in the payee's ledger, so that keeps the first and refuses the second.

// A sale is one member's payment of a till's code. It includes the payee and the
// amount, so that nobody can keep a payment out except by making it.
type sale struct {
	home   charter.Address
	payee  charter.AccountID
	amount charter.Amount
	name   uint64 // zero if the payment is for no sale
}

func (s sale) key() []byte {
	return key(uint64(s.home.Region), uint64(s.home.Account), uint64(s.payee), uint64(s.amount), s.name)
}

func (l *Ledger) saleName(o *order.Order, pay order.Pay) uint64 {
	return tillsale.PaidBy(l.charter, o, pay, true)
}

// saleOfPayment returns the sale that a local payment is for.
func (l *Ledger) saleOfPayment(o *order.Order, pay order.Pay) sale {
	name := l.saleName(o, pay)
	if name == 0 {
		return sale{}
	}
	home := l.address(o.Account)
	if payer := l.accounts.get(o.Account); payer.Visitor() {
		home = payer.Home
	}
	return sale{home, pay.To.Account, pay.Amount, name}
}

// SaleRowOf returns the row that an order is likely to ask for first, if it pays a sale at home. It is only a hint.
func SaleRowOf(o *order.Order) (table Table, key []byte, isSale bool) {
	pay, isPay := o.Body.(order.Pay)
	if !isPay || o.ID.Sale() == 0 || pay.To.Region != o.Region {
		return 0, nil, false
	}
	return saleTable, sale{charter.Address{Region: o.Region, Account: o.Account}, pay.To.Account, pay.Amount, o.ID.Sale()}.key(), true
}

func saleOfExport(source charter.RegionID, export *certificate.Export) sale {
	home := cmp.Or(export.Home, charter.Address{Region: source, Account: export.Payer})
	return sale{home, export.Payee, export.Amount, export.Sale}
}

// isPaid reports whether the payee still has some of a sale's payment. A refund or a correction
// may have taken it all, and then to turn the other payment away would leave the goods unpaid for.
func (l *Ledger) isPaid(s sale) bool { return s.name != 0 && l.isPaidBesides(s, nil) }

func (l *Ledger) isPaidBesides(s sale, except []byte) bool {
	pays := func(payment []byte) bool { return !bytes.Equal(payment, except) && l.givenBack(payment) < s.amount }
	last := l.view.Get(saleTable, s.key())
	return last != nil && (pays(last) || slices.ContainsFunc(l.view.rivalPayments(s), pays))
}

// rivalPayments returns those that a correction or a returned refund has made stand beside a sale's last.
func (v View) rivalPayments(s sale) (payments [][]byte) {
	for _, payment := range v.Scan(rivalTable, s.key(), after(s.key())) {
		payments = append(payments, bytes.Clone(payment))
	}
	return payments
}

// addRival notes that an import pays a sale, which another payment may pay too.
func (l *Ledger) addRival(s sale, payment []byte) {
	switch last := l.view.Get(saleTable, s.key()); {
	case last == nil:
		l.markPaid(s, payment)
	case !bytes.Equal(last, payment):
		l.putKey(rivalTable, append(s.key(), payment...), payment)
		l.putKey(overtakenTable, payment, s.key())
		l.noteOvertaken(s, last)
	}
}

// noteOvertaken leads from a payment to its sale, which another may pay too. Its refund may be at sea, and may yet come back.
func (l *Ledger) noteOvertaken(s sale, payment []byte) {
	if !isLocalPayment(payment) {
		l.putKey(overtakenTable, payment, s.key())
	}
}

// putKey writes a row that holds the key of another.
func (l *Ledger) putKey(t Table, row, other []byte) {
	l.wrote(rowBytes + len(row) + len(other))
	l.books.Put(t, row, other)
}

// markPaid takes the key under which the payment's refunds are summed.
func (l *Ledger) markPaid(s sale, payment []byte) {
	row := s.key()
	if earlier := l.view.Get(saleTable, row); earlier != nil {
		l.noteOvertaken(s, earlier)
		for _, rival := range l.view.rivalPayments(s) {
			l.books.Delete(rivalTable, append(s.key(), rival...))
		}
	}
	l.putKey(saleTable, row, payment)
}

// saleUnder undoes [sale.key].
func saleUnder(row []byte) sale {
	parts := keyParts(saleTable, row, 5)
	home := charter.Address{Region: narrow[charter.RegionID](parts[0]), Account: narrow[charter.AccountID](parts[1])}
	return sale{home, narrow[charter.AccountID](parts[2]), charter.Amount(parts[3]), parts[4]}
}

// takeRefundBack follows a refund that has returned to its payer. If he cancelled it after the buyer
// had paid the sale again on the strength of it, it leaves again, or he would hold both payments.
// If a restart stranded it, the recovery that follows sees to that.
func (l *Ledger) takeRefundBack(to *peer, e *Export) {
	payment := importKey(e.Record.Payer, e.Destination, e.Record.Ref, e.Record.RefMark)
	row := l.view.Get(overtakenTable, payment)
	if row != nil && e.Reason == certificate.Cancelled && e.Index >= to.floor() && l.isPaidBesides(saleUnder(row), payment) {
		l.lock(to, asSentAgain, Export{Record: e.Record, Refunds: e.Refunds})
		return
	}
	l.addRefunded(payment, -e.Record.Amount)
	if row != nil {
		l.addRival(saleUnder(row), payment)
	}
}
