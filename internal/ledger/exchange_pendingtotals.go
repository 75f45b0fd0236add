package ledger

import "kestrelsound.coop/islandline/charter"

// Every read of a balance also sums the account's pending exports, of which a firm
// may have millions. So the sum of a long list is kept in a row. A short list is
// added up when asked for, which spares most exports a write.
const shortPendingList = 32

type pendingTotal struct {
	count int64
	value charter.Amount

	payer   charter.AccountID
	inRow   bool
	unsaved bool
}

func (t *pendingTotal) code(c *coder) {
	number(c, &t.count)
	number(c, &t.value)
}

// PendingTotal counts and sums an account's pending exports.
func (v View) PendingTotal(account charter.AccountID) (count uint64, value charter.Amount) {
	total := v.pendingTotal(account)
	return uint64(total.count), total.value
}

func (v View) pendingTotal(payer charter.AccountID) *pendingTotal {
	total := &pendingTotal{payer: payer}
	total.inRow = v.get(pendingTotalTable, key(uint64(payer)), total)
	if !total.inRow {
		for p := range under[pending](v, pendingTable, key(uint64(payer))) {
			total.count++
			total.value += p.amount
		}
	}
	return total
}

// addPending must come before the change to the payer's list.
func (l *Ledger) addPending(payer charter.AccountID, count int64, value charter.Amount) {
	total := l.exchange.pendingTotals[payer]
	if total == nil {
		total = l.view.pendingTotal(payer)
		l.exchange.pendingTotals[payer] = total
	}
	total.count += count
	total.value += value
	if !total.unsaved {
		total.unsaved = true
		l.exchange.unsavedTotals = append(l.exchange.unsavedTotals, total)
	}
}

func (l *Ledger) flushPendingTotals() {
	for _, total := range l.exchange.unsavedTotals {
		long := total.count > shortPendingList
		if long {
			l.put(pendingTotalTable, key(uint64(total.payer)), total)
		} else if total.inRow {
			l.books.Delete(pendingTotalTable, key(uint64(total.payer)))
		}
		total.inRow = long
		total.unsaved = false
	}
	l.exchange.unsavedTotals = l.exchange.unsavedTotals[:0]
}
