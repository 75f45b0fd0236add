package payrolls

import (
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// An intent is what a command's orders were meant to do.
type intent struct {
	clerk  int
	period *period
	file   file
	// name is the run's. It is empty if there was none.
	name     string
	proposes bool
	// excused are the payments that the command may repeat without breaking a promise.
	excused map[paymentKey]bool
}

// A paymentKey names what one order pays to one payee, even before it is approved.
type paymentKey struct {
	order order.ID
	to    charter.Address
}

// A payment is a debit that the payer's history has had.
type payment struct {
	wage
	fate
	key        paymentKey
	by         *intent
	time       charter.Time
	isAbroad   bool
	index      uint64 // of its export
	refundMemo string // by which its refunds are known
}

// A fate is what the accounts' histories now say of a payment.
type fate struct {
	isRemembered bool   // No restore has taken it from the payer's.
	credit       uint64 // its line in the payee's, if it has arrived
	cameBack     bool
	// givenBack has left the payee, and gotBack has reached the payer.
	givenBack, gotBack charter.Amount
}

// kept returns what the payee has of it, or is going to get.
func (p *payment) kept() charter.Amount {
	if p.credit == 0 && (p.cameBack || !p.isRemembered) {
		return 0
	}
	return p.amount - p.givenBack
}

// record returns the debits that an order has just made. Each must be a row of its file.
func (w *world) record(signed *order.Signed, after uint64) (made []*payment) {
	if w.here.Books.Posted(signed.Account) == after {
		return nil
	}
	by, wages := w.intents[signed.ID], map[order.RunRow]wage{}
	for _, line := range by.file {
		wages[order.RunRow{To: w.payees[line.payee].Address(), Amount: line.amount, Memo: line.memo}] = line
	}
	for _, debit := range w.here.Books.Postings(signed.Account)[after:] {
		line, isInFile := wages[order.RunRow{To: debit.Counterparty, Amount: -debit.Amount, Memo: debit.Memo}]
		if !isInFile {
			w.fail("clerk %d pays %+v, which is not in her file", by.clerk, debit)
		}
		p := &payment{
			wage: line, key: paymentKey{signed.ID, debit.Counterparty}, by: by, time: debit.Time,
			isAbroad: debit.Kind == ledger.Exported, index: debit.Index, refundMemo: fmt.Sprint("refund ", len(w.payments)),
		}
		made, w.payments = append(made, p), append(w.payments, p)
	}
	w.follow()
	return made
}

// follow reads every payment's fate afresh.
func (w *world) follow() {
	type line struct {
		paymentKey
		amount charter.Amount
		memo   string
	}
	byLine, byIndex, byRefund := map[line]*payment{}, map[uint64]*payment{}, map[string]*payment{}
	for _, p := range w.payments {
		p.fate = fate{}
		byLine[line{p.key, p.amount, p.memo}], byRefund[p.refundMemo] = p, p
		if p.isAbroad {
			byIndex[p.index] = p
		}
	}
	for _, payer := range append(w.replaced[:len(w.replaced):len(w.replaced)], w.payer) {
		for _, l := range w.here.Books.Postings(payer.Account) {
			if p := byLine[line{paymentKey{l.Order, l.Counterparty}, -l.Amount, l.Memo}]; p != nil {
				p.isRemembered = true
			} else if p := byIndex[l.Index]; p != nil && l.Kind == ledger.Returned {
				p.cameBack = true
			} else if p := byRefund[l.Memo]; p != nil && l.Amount > 0 {
				p.gotBack += l.Amount
			}
		}
	}
	for _, payee := range w.payees {
		for _, l := range payee.Region.Books.Postings(payee.Account) {
			if p := byRefund[l.Memo]; p != nil {
				p.givenBack -= l.Amount
			} else if p := byLine[line{paymentKey{l.Order, payee.Address()}, l.Amount, l.Memo}]; p != nil {
				p.credit = l.Seq
			} else if p := byIndex[l.Index]; p != nil && l.Kind == ledger.Imported {
				p.credit = l.Seq
			}
		}
	}
}
