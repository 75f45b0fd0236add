package ledger

import (
	"iter"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sys/prefetch"
)

// Nearly all of a backlog is ordinary: payments with at most a memo, not cancelled, to open accounts
// that are no purses and owe nothing. No rule refuses such a one or adds to its credit, unless there is
// no room for it. So where there is room for many together, they are credited from the slice's
// columns, to the very same effect as by [Ledger.decideOne].

// Imports are consecutive exports that have just been credited.
type Imports struct {
	// Slots are the payees'.
	Slots []uint32

	payments certificate.Payments
	balances []charter.Amount // just after each
	first    uint64
	line     Posting // with all that their lines share
}

// Postings yields their lines, numbered from 0. Each lasts one step.
func (im *Imports) Postings() iter.Seq2[int, *Posting] {
	return func(yield func(int, *Posting) bool) {
		p, columns := &im.line, &im.payments
		for row, balance := range im.balances {
			p.Account, p.Counterparty.Account = charter.AccountID(columns.Payees[row]), charter.AccountID(columns.Payers[row])
			p.Amount, p.Balance = charter.Amount(columns.Amounts[row]), balance
			p.Index, p.Memo = im.first+uint64(row), columns.Memo(row)
			if !yield(row, p) {
				return
			}
		}
	}
}

// creditOrdinary credits the ordinary payments with which a run begins, given the slots of its payees.
// It returns the exports that must next be decided one by one: the one after those, or with no room, those too.
func (l *Ledger) creditOrdinary(d *decision, run certificate.Interval, slots []uint32) (left certificate.Interval) {
	if l.exchange.oneByOne {
		return run
	}
	uncancelled := run
	if len(d.cancelled) > 0 {
		uncancelled.End = min(run.End, d.cancelled[0].index)
	}
	payments := d.slice.PaymentsIn(uncancelled)
	count, total := l.countOrdinary(&payments, slots)
	left = certificate.Interval{First: run.First, End: min(run.First+uint64(count)+1, run.End)}
	if count > 0 && l.canHold(total) && l.fitsAnyPayment(d.from, total) && d.from.hasRoom(total) {
		l.creditAll(d.from, run.First, payments, slots[:count], total)
		d.outcomes.addImported(run.First, count)
		d.counts.Credited += count
		left.First += uint64(count)
	}
	return left
}

// countOrdinary stops before their total could overflow, too.
func (l *Ledger) countOrdinary(payments *certificate.Payments, slots []uint32) (count int, total charter.Amount) {
	if len(l.losses.paidDebtors) > 0 {
		return 0, 0 // The next credit collects from them.
	}
	for row, amount := range payments.Amounts {
		slot := int(slots[row])
		if slots[row] == noSlot || l.closed.Has(slot) || l.purses.retired.Has(slot) || l.purses.visitors.Has(slot) ||
			len(l.losses.debts) > 0 && l.losses.debts[charter.AccountID(payments.Payees[row])] > 0 ||
			amount > uint64(charter.MaxAmount-total) {
			return row, total
		}
		total += charter.Amount(amount)
	}
	return len(payments.Amounts), total
}

// creditAll is [Ledger.credit] for as many payments as there are slots.
func (l *Ledger) creditAll(from *peer, first uint64, payments certificate.Payments, slots []uint32, total charter.Amount) {
	prefetch.Elements(l.balances, slots)
	l.addHoldings(from, total)
	from.addInflow(total)
	balances := slices.Grow(l.exchange.imports.balances[:0], len(slots))[:len(slots)]
	for row, slot := range slots {
		amount := charter.Amount(payments.Amounts[row])
		from.Imported.Add(first+uint64(row), amount)
		l.balances[slot] += amount
		if balances[row] = l.balances[slot]; balances[row] > charter.MaxAmount {
			broken("account %d would hold %d", payments.Payees[row], balances[row])
		}
	}
	line := Posting{Time: l.now, Kind: Imported, Explained: l.explainsLines(), Counterparty: charter.Address{Region: from.Region}}
	l.exchange.imports = Imports{slots, payments, balances, first, line}
	l.books.PostImports(&l.exchange.imports)
}
