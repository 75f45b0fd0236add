package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	tillsale "kestrelsound.coop/islandline/internal/sale"
	"kestrelsound.coop/islandline/order"
)

// Below level 3, what the first two wallets paid was filed under no sale. Only their ids remain, so a region
// that took orders then looks for those whenever a sale is paid. A receipt may lie in a closed volume.

// An earlierTry is an order by which one of those wallets tried to pay a sale.
type earlierTry struct {
	account charter.AccountID
	id      order.ID
}

// A shownTry is the exhibit of one.
type shownTry struct {
	earlierTry
	paid bool
}

func (t *shownTry) code(c *coder) {
	number(c, &t.account)
	c.fixed(t.id[:])
	c.flag(&t.paid)
}

func (l *Ledger) earlierTries(o *order.Order) (tries []earlierTry) {
	pay, pays := o.Body.(order.Pay)
	if !pays || o.ID.Sale() == 0 || l.levels.History3 == (certificate.Hash{}) || l.Level() < charter.GateEarlierSales {
		return nil
	}
	for _, id := range tillsale.EarlierTries(l.charter, o, pay, func(id order.ID) bool { return l.books.Used(o.Account, id) }) {
		tries = append(tries, earlierTry{o.Account, id})
	}
	return tries
}

// paidEarlier reports whether one of those wallets has paid an order's sale. Its only error is a *[Wanted].
func (l *Ledger) paidEarlier(o *order.Order) (paid bool, err error) {
	tries := l.earlierTries(o)
	for _, try := range tries {
		at := slices.IndexFunc(l.exchange.exhibits.tries, func(shown shownTry) bool { return shown.earlierTry == try })
		if at < 0 {
			return false, &Wanted{tries: tries}
		}
		paid = paid || l.exchange.exhibits.tries[at].paid
	}
	return paid, nil
}

// show counts a payment only while its payee has some of it, as [Ledger.isPaid] does.
func (v View) show(try earlierTry) shownTry {
	receipt, signed, found := v.Receipt(try.account, try.id)
	if !found || receipt.Refusal != Accepted {
		return shownTry{try, false}
	}
	switch pay, pays := signed.Body.(order.Pay); {
	case !pays:
		return shownTry{try, false}
	case pay.To.Region == v.Region():
		return shownTry{try, !v.wasRefundedHere(try, pay)}
	default:
		return shownTry{try, v.standsUnfiled(try, pay, receipt.Number)}
	}
}

// wasRefundedHere reports whether a local payment has been given back whole. Its receipt does not lead to its
// payee's line, so this looks among the payee's lines of which just that sum has been refunded.
func (v View) wasRefundedHere(try earlierTry, pay order.Pay) (refunded bool) {
	payee := key(uint64(pay.To.Account))
	for row := range v.Scan(refundedTable, payee, after(payee)) {
		if !isLocalPayment(row) || v.refunded(row) != pay.Amount {
			continue
		}
		WithinReach(func() {
			line, _ := v.Posting(pay.To.Account, keyParts(refundedTable, row, 2)[1])
			refunded = line.Order == try.id && line.Counterparty.Account == try.account
		})
		if refunded {
			break
		}
	}
	return refunded
}

// standsUnfiled reports whether a payment abroad has not all come back, and its payee's region knows of no sale.
// That region judges one which named its sale, or which a migration filed.
func (v View) standsUnfiled(try earlierTry, pay order.Pay, index uint64) bool {
	there := pay.To.Region
	sent, _ := v.Export(there, index)
	if sent.State == Refunded || sent.Record.Sale != 0 || v.PredatesOpening(there, index) {
		return false
	}
	export := key(uint64(there), index)
	for row := range v.Scan(refundedTable, export, after(export)) {
		if countParts(row) == 5 && v.refundsKept(there, index, keyParts(refundedTable, row, 5)[2], try.account) >= pay.Amount {
			return false
		}
	}
	return true
}
