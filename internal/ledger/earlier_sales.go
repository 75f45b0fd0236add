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
		at := slices.IndexFunc(l.exhibits.tries, func(shown shownTry) bool { return shown.earlierTry == try })
		if at < 0 {
			return false, &Wanted{tries: tries}
		}
		paid = paid || l.exhibits.tries[at].paid
	}
	return paid, nil
}

// show counts no payment that another region has sent back.
func (v View) show(try earlierTry) shownTry {
	receipt, signed, found := v.Receipt(try.account, try.id)
	if !found || receipt.Refusal != Accepted {
		return shownTry{try, false}
	}
	pay, pays := signed.Body.(order.Pay)
	if pays && pay.To.Region != v.Region() {
		sent, _ := v.Export(pay.To.Region, receipt.Number)
		pays = sent.State != Refunded
	}
	return shownTry{try, pays}
}
