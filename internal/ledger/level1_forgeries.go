package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A payee may give back a forged payment at any time before the trustees take it back, and
// that refund may yet be refused, or be forgotten in a restore. Whatever the order of these,
// the payee must end with none of the forged money, and with all of its own.

// ForgedRefundMemo is on the line that takes back a refund of forged money, once it has been refused.
const ForgedRefundMemo = "this refund came back, and the payment that it gave back was forged"

// ReturnedRefundMemo is on that line if the payment was not forged, but had been refused by a forgotten history.
const ReturnedRefundMemo = "this refund came back, and its payment had already gone back to the payer"

// A Crossing names the line by which an export left an account, or came to one.
type Crossing struct {
	Account charter.AccountID
	Peer    charter.RegionID
	Outward bool
	Index   uint64
}

func (c Crossing) key() []byte {
	return append(key(uint64(c.Account)), correctionKey(c.Peer, c.Outward, c.Index)...)
}

// A MarkedCrossing tells an export from another history's with the same index.
type MarkedCrossing struct {
	Crossing
	Mark uint64
}

func (c MarkedCrossing) key() []byte { return appendKey(c.Crossing.key(), c.Mark) }

// A Forgery is what has become of a forged credit or refund that the trustees have corrected.
type Forgery struct {
	Amount charter.Amount
	// Spent is what was not taken back from a purse, because a thief may have spent it there.
	Spent charter.Amount
	// Taken is what has been taken back.
	Taken charter.Amount
}

func (f *Forgery) code(c *coder) { number(c, &f.Amount, &f.Spent, &f.Taken) }

func (v View) forgery(at MarkedCrossing) (f Forgery, found bool) {
	found = v.get(forgeryTable, at.key(), &f)
	return f, found
}

// sparedAsSpent sums what was left with a purse of the forgeries at one line's index. A line has no mark.
func (v View) sparedAsSpent(at Crossing) (spent charter.Amount, corrected bool) {
	for forged := range under[Forgery](v, forgeryTable, at.key()) {
		spent = addUpToMax(spent, forged.Spent)
		corrected = true
	}
	return spent, corrected
}

// chargeOrCredit moves the money of one correction, sparing what its party has already given back.
// Last is the remedy that the export had before, if any.
func (l *Ledger) chargeOrCredit(party charter.AccountID, id order.ID, c order.ExportCorrection, last order.Remedy) {
	due := c.Due()
	spent := c.Amount - due
	if last == order.ChargePayee && (c.Remedy == order.CreditPayee || c.Remedy == order.VoidRefund) {
		due = max(due-l.reinstate(party, c), 0)
	}
	switch {
	case last == order.VoidRefund && c.Remedy != order.CreditPayee:
		spent = 0
		due = 0
	case c.Remedy == order.UndoCredit || c.Remedy == order.ChargePayee:
		left := max(c.Amount-l.view.refunded(importKey(party, c.Peer, c.Index, c.Mark)), 0)
		spent = min(spent, left)
		due = left - spent
	case c.Remedy.Outward() && certificate.Purpose(c.Purpose) == certificate.Refund:
		due -= l.spareRefund(party, c)
	}
	if c.Remedy.UndoesForgery() && l.Exists(party) {
		at := MarkedCrossing{Crossing{party, c.Peer, c.Remedy.Outward(), c.Index}, c.Mark}
		l.put(forgeryTable, at.key(), &Forgery{c.Amount, spent, min(due, l.balances[l.Slot(party)])})
	}
	l.correctAccount(party, c.Remedy, due, id, c.Memo(l.summary.Region))
	l.summary.Loss += lossBooked(c, last, due)
}

// lossBooked returns what a correction adds to the loss, if its party is to be given or charged so much.
func lossBooked(c order.ExportCorrection, last order.Remedy, due charter.Amount) charter.Amount {
	switch {
	case c.Remedy == order.VoidRefund:
		return c.Amount
	case c.Remedy != order.CreditPayee:
		return due - c.Amount
	case last == order.VoidRefund:
		return -c.Amount
	}
	return c.Amount - due
}

// reinstate lets a credit that was taken back stand again. It returns what was spared then, as refunded.
func (l *Ledger) reinstate(party charter.AccountID, c order.ExportCorrection) charter.Amount {
	credit := importKey(party, c.Peer, c.Index, c.Mark)
	l.addRefunded(credit, -min(c.Amount, l.view.refunded(credit)))
	return min(c.Amount, l.view.refunded(credit))
}

// spareRefund returns how much of a refund need not be charged, since the payment has been taken
// back, or was forged and has been forgotten. Only the correction can say that it was forgotten.
func (l *Ledger) spareRefund(party charter.AccountID, c order.ExportCorrection) charter.Amount {
	if l.view.chargedBack(c.Peer, c.Ref, c.RefMark) {
		return c.Due()
	}
	payment := MarkedCrossing{Crossing{party, c.Peer, false, c.Ref}, c.RefMark}
	forged, takenBack := l.view.forgery(payment)
	if !takenBack && c.Remedy == order.ChargePayer {
		return min(c.Due(), c.Spent)
	}
	spared := min(c.Due(), forged.Taken)
	if spared > 0 {
		forged.Taken -= spared
		l.put(forgeryTable, payment.key(), &forged)
	}
	return spared
}

// chargedBack reports whether a correction has taken back a payment that a forgotten history refused.
func (v View) chargedBack(source charter.RegionID, index, mark uint64) bool {
	var made Correction
	v.get(correctionTable, correctionKey(source, false, index, mark), &made)
	return made.Remedy == order.ChargePayee
}

// retakeRefund takes a refund that has just come back, if the correction of its payment had spared it.
func (l *Ledger) retakeRefund(e *Export) {
	if l.view.chargedBack(e.Destination, e.Record.Ref, e.Record.RefMark) {
		l.retake(e.Record.Payer, min(e.Record.Amount, charter.MaxAmount-l.summary.Loss), ReturnedRefundMemo)
		return
	}
	payment := MarkedCrossing{Crossing{e.Record.Payer, e.Destination, false, e.Record.Ref}, e.Record.RefMark}
	forged, _ := l.view.forgery(payment)
	amount := min(e.Record.Amount, forged.Amount-forged.Spent-forged.Taken, charter.MaxAmount-l.summary.Loss)
	if amount <= 0 {
		return
	}
	forged.Taken += amount
	l.put(forgeryTable, payment.key(), &forged)
	l.retake(payment.Account, amount, ForgedRefundMemo)
}

// retake takes out of the supply what was booked as held twice.
func (l *Ledger) retake(account charter.AccountID, amount charter.Amount, memo string) {
	l.correctBalance(Posting{Account: account, Amount: -amount, Counterparty: l.address(charter.Treasury), Memo: memo})
	l.summary.Loss += amount
	l.summary.Unstated = true
}
