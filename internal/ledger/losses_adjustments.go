package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// Corrections make two regions agree, and may leave a sale paid twice, or a payment refunded
// twice. The audit works out what is then owed, and the trustees book it as adjustments. The
// ledger judges none of that. It only refuses a draft that was worked out from other books.

// The memos of an adjustment's lines.
const (
	SettlementMemo = "adjusted by the trustees: this had been paid or refunded once too often"
	CollectionMemo = "adjusted by the trustees: home pays what its purse owes"
	HonourMemo     = "adjusted by the trustees: the treasury makes good a forged payment"
	SupplyMemo     = "adjusted by the trustees: this finishes an earlier correction"
	AdvanceMemo    = "lent by the treasury, for an adjustment"
)

// AdjustmentMemo returns what an adjustment's lines say.
func AdjustmentMemo(a order.Adjustment) string {
	switch {
	case a.Kind == order.Honour:
		return HonourMemo
	case a.Kind == order.Supply:
		return SupplyMemo
	case a.Payment.IsDebt():
		return CollectionMemo
	}
	return SettlementMemo
}

// mayAdjust says why an order's adjustments cannot be made, if so.
func (l *Ledger) mayAdjust(reconcile order.Reconcile) Refusal {
	if len(reconcile.Adjustments) == 0 {
		return Accepted
	}
	if reconcile.Booked != l.view.Booked() || len(reconcile.Exports) > 0 || reconcile.BooksSums() {
		return CorrectionOutdated
	}
	var supplied charter.Amount // the most by which the holdings and the loss can change
	for _, a := range reconcile.Adjustments {
		if refusal := l.mayMake(a); refusal != Accepted {
			return refusal
		}
		supplied += a.Advance
		if a.Kind == order.Supply {
			supplied += max(a.Amount, -a.Amount)
		}
		if !l.canHold(supplied) || supplied > charter.MaxAmount-max(l.summary.Loss, -l.summary.Loss) {
			return Overflow
		}
	}
	return Accepted
}

func (l *Ledger) mayMake(a order.Adjustment) Refusal {
	local := a.Other.Region == l.summary.Region
	switch {
	case !l.Exists(a.Account) || local && !l.Exists(a.Other.Account):
		return NoSuchAccount
	case l.peer(a.Other.Region) == nil && (!local || a.Kind == order.Claim):
		return UnknownRegion
	case a.Refunded != l.view.RefundedIn(CaseOf(a)):
		return CorrectionOutdated
	case local || a.Kind != order.Settle:
		return Accepted
	case a.Amount < 0:
		return NoSuchAccount // Only its own region can charge it.
	}
	_, refusal := l.reach(a.Other.Region)
	return refusal
}

// adjust cannot fail.
func (l *Ledger) adjust(id order.ID, a order.Adjustment) {
	l.countBooking()
	if a.Kind == order.Claim {
		l.setClaim(a)
		return
	}
	record := l.view.Case(CaseOf(a))
	switch a.Kind {
	case order.Settle:
		record.Paid = bounded(record.Paid + l.force(id, a, a.Other))
		record.DuplicateOf = a.DuplicateOf
	case order.Honour:
		record.Honoured = bounded(record.Honoured - l.force(id, a, l.address(charter.Treasury)))
	case order.Supply:
		record.Supplied = bounded(record.Supplied - l.force(id, a, l.address(charter.Treasury)))
	case order.Waive:
		record.Waived = bounded(record.Waived + a.Amount)
	}
	l.saveCase(CaseOf(a), record)
}

// force moves as much of an adjustment as its payer holds or is lent. It returns what the account has paid.
func (l *Ledger) force(id order.ID, a order.Adjustment, other charter.Address) charter.Amount {
	line := Posting{Account: a.Account, Kind: Corrected, Counterparty: other, Order: id, Memo: AdjustmentMemo(a)}
	switch {
	case a.Amount > 0:
		return l.takeFor(a, line, a.Amount)
	case a.Kind == order.Supply:
		line.Amount = -a.Amount
		l.summary.Loss -= l.correctBalance(line)
		return a.Amount
	}
	line.Account, line.Counterparty = other.Account, l.address(a.Account)
	return -l.takeFor(a, line, -a.Amount)
}

// takeFor completes and posts the payer's line of an adjustment, and returns what that paid.
func (l *Ledger) takeFor(a order.Adjustment, line Posting, due charter.Amount) (paid charter.Amount) {
	payer, to := line.Account, line.Counterparty
	holds := l.balances[l.Slot(payer)]
	lent := min(max(due-holds, 0), a.Advance)
	paid = min(due, holds+lent)
	line.Amount = -paid
	l.correctBalance(Posting{Account: payer, Amount: lent, Counterparty: l.address(charter.Treasury), Order: line.Order, Memo: AdvanceMemo})
	switch {
	case paid == 0:
	case a.Kind == order.Supply:
		l.summary.Loss -= l.correctBalance(line)
	case to.Region == l.summary.Region:
		l.post(line)
		line.Account, line.Counterparty, line.Amount = to.Account, l.address(payer), paid
		l.post(line)
	default:
		l.lock(l.peer(to.Region), asAdjusted, Export{Order: line.Order, Record: certificate.Export{
			Payer: payer, Payee: to.Account, Amount: paid, Purpose: certificate.Adjustment,
			Home: l.accounts.get(payer).Home, Case: &a.Case, Memo: line.Memo,
		}})
	}
	l.correctAccount(charter.Treasury, order.ChargePayer, lent, line.Order, AdvanceMemo)
	if lent > 0 && payer != charter.Treasury {
		l.addDebt(payer, lent)
	}
	return paid
}

// payeeOf returns the account that an export other than a load is for. An adjustment
// follows an old payment, so it finds a purse by a number that a restore forgot.
func (v View) payeeOf(export *certificate.Export) charter.AccountID {
	if export.Purpose == certificate.Adjustment {
		return v.Successor(export.Payee)
	}
	return export.Payee
}

// creditAdjustment returns the kind of its line, which cannot be refunded.
func (l *Ledger) creditAdjustment(from *peer, payee charter.AccountID, export *certificate.Export) PostingKind {
	l.addPaid(CaseKey{payee, from.Region, export.Case.Payment}, -export.Amount)
	if export.Case.Payment.IsDebt() {
		return MovedIn
	}
	return RefundReceived
}

func bounded(sum charter.Amount) charter.Amount {
	return max(-charter.MaxAmount, min(sum, charter.MaxAmount))
}
