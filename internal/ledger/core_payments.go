package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// pay moves money to any address. To another region it is an export.
func (l *Ledger) pay(o *order.Order, pay order.Pay) (uint64, Refusal) {
	if pay.To.Region != l.summary.Region {
		return l.export(Export{Destination: pay.To.Region, Order: o.ID, Record: certificate.Export{
			Payer: o.Account, Payee: pay.To.Account, Amount: pay.Amount, DeliverBy: pay.DeliverBy, Memo: pay.Memo, Sale: l.saleName(o, pay),
		}})
	}
	if refusal := l.mayBePaid(pay.To.Account); refusal != Accepted {
		return 0, refusal
	}
	sale := l.saleOfPayment(o, pay)
	if l.isPaid(sale) {
		return 0, AlreadyPaid
	}
	if refusal := l.maySpend(o.Account, pay.Amount); refusal != Accepted {
		return 0, refusal
	}
	l.transfer(o, order.Share{To: pay.To.Account, Amount: pay.Amount, Memo: pay.Memo}, 0, Meaning{})
	if sale.name != 0 {
		l.markPaid(sale, localKey(sale.payee, l.books.Posted(sale.payee)))
	}
	l.askTopUps(o.Account)
	return 0, Accepted
}

// payMany pays every share, or none.
func (l *Ledger) payMany(o *order.Order, payroll order.PayMany) Refusal {
	if refusal := l.mayPayMany(l.now, o.Account, payroll); refusal != Accepted {
		return refusal
	}
	rows := equalRows{}
	for _, share := range payroll.Shares {
		rows.add(share.To, share.Amount)
	}
	for _, share := range payroll.Shares {
		l.transfer(o, share, 0, rows.take(share.To, share.Amount))
	}
	l.askTopUps(o.Account)
	return Accepted
}

func (l *Ledger) mayPayMany(now charter.Time, payer charter.AccountID, payroll order.PayMany) Refusal {
	var total charter.Amount // order.MaxList shares of charter.MaxAmount fit.
	for _, share := range payroll.Shares {
		if refusal := l.mayBePaid(share.To); refusal != Accepted {
			return refusal
		}
		total += share.Amount
	}
	return l.maySpendAt(now, payer, total)
}

// refundPayment gives back part of a payment received, to whoever made it. All
// the refunds of one payment never exceed it.
func (l *Ledger) refundPayment(o *order.Order, refund order.Refund, original *markedPosting) (index uint64, refusal Refusal) {
	if original != nil && refund.Received != 0 && refund.Received != original.Time {
		return 0, NotRefundable
	}
	undated := original != nil && refund.Received != original.Time
	original = l.view.asImported(original)
	switch {
	case original == nil || original.Kind != Received && original.Kind != Imported:
		return 0, NotRefundable
	case refund.Amount > original.Amount-l.givenBack(original.paymentKey()):
		return 0, RefundTooLarge
	case undated && l.Level() >= charter.GateDatedRefunds:
		return 0, NeedsTime
	case original.Kind == Received:
		refusal = l.refundLocally(o, refund, &original.Posting)
	default:
		index, refusal = l.export(Export{
			Destination: original.Counterparty.Region, Order: o.ID, Refunds: refund.Posting,
			Record: certificate.Export{
				Payer: o.Account, Payee: original.Counterparty.Account, Amount: refund.Amount,
				Purpose: certificate.Refund, Ref: original.Index, RefMark: original.mark, RefAmount: original.Amount, Memo: refund.Memo,
			},
		})
	}
	if refusal == Accepted {
		l.addRefunded(original.paymentKey(), refund.Amount)
	}
	return index, refusal
}

// refundLocally does not ask whether the payer has since closed: the money is theirs.
func (l *Ledger) refundLocally(o *order.Order, refund order.Refund, received *Posting) Refusal {
	if refusal := l.maySpend(o.Account, refund.Amount); refusal != Accepted {
		return refusal
	}
	l.transfer(o, order.Share{To: received.Counterparty.Account, Amount: refund.Amount, Memo: refund.Memo}, refund.Posting, MeaningOfRefund(received))
	l.askTopUps(o.Account)
	return Accepted
}

// paymentKey is that under which the refunds of a payment received are summed.
func (p *markedPosting) paymentKey() []byte {
	if p.Kind == Imported {
		return importKey(p.Account, p.Counterparty.Region, p.Index, p.mark)
	}
	return localKey(p.Account, p.Seq)
}

func localKey(payee charter.AccountID, seq uint64) []byte { return key(uint64(payee), seq) }

// isLocalPayment tells a [localKey] from an [importKey].
func isLocalPayment(payment []byte) bool { return countParts(payment) == 2 }

// importKey names a payment from abroad as its source does, since after a restore
// only the source can say that it was refunded. The mark tells it from another history's.
func importKey(payee charter.AccountID, source charter.RegionID, index, mark uint64) []byte {
	return key(uint64(payee), uint64(source), index, mark)
}

// exportKey is that under which a payer's region sums the refunds that it has credited of one export.
// A forged refund may name any payer, and counts only against that one. The last part tells it from an [importKey].
func exportKey(destination charter.RegionID, index, mark uint64, payer charter.AccountID) []byte {
	return key(uint64(destination), index, mark, uint64(payer), 0)
}

// exceedsItsPayment reports whether a refund is too large, as it can be if its source has forgotten an earlier one, or that it refused the payment.
func (l *Ledger) exceedsItsPayment(from *peer, refund *certificate.Export) bool {
	if refund.RefMark == 0 {
		return false
	}
	return l.view.wentBack(from.Region, refund.Ref, refund.RefMark) ||
		refund.Amount > refund.RefAmount-l.view.refundsKept(from.Region, refund.Ref, refund.RefMark, refund.Payee)
}

// refundsKept sums the refunds of one of this region's exports. It leaves out what adjustments have taken back from the payer.
func (v View) refundsKept(destination charter.RegionID, index, mark uint64, payer charter.AccountID) charter.Amount {
	had := v.RefundedBy(destination, index, mark, payer)
	if had == 0 {
		return had
	}
	payment := charter.PaymentName{Source: v.Region(), Number: index, Mark: mark}
	return had - min(max(v.Case(CaseKey{payer, destination, payment}).Paid, 0), had)
}

// wentBack reports whether a payer has had one of this region's payments back whole, so that nothing is left to refund.
// The mark tells it from another history's. If its return was forged, a correction may have charged her since.
func (v View) wentBack(destination charter.RegionID, index, mark uint64) bool {
	returned, found := v.count(returnedTable, key(uint64(destination), index))
	return found && returned == mark &&
		v.Get(correctionTable, correctionKey(destination, true, index, mark)) == nil
}

// countRefund notes that a refund of one of this region's exports has been credited, or taken back.
func (l *Ledger) countRefund(from charter.RegionID, index, mark uint64, payer charter.AccountID, change charter.Amount) {
	if mark != 0 && change != 0 {
		l.addRefunded(exportKey(from, index, mark, payer), max(change, -l.view.RefundedBy(from, index, mark, payer)))
	}
}

// RefundedBy returns how much a region has given back to the payer of one of this region's exports.
func (v View) RefundedBy(destination charter.RegionID, index, mark uint64, payer charter.AccountID) charter.Amount {
	return v.refunded(exportKey(destination, index, mark, payer))
}

func (v View) refunded(payment []byte) charter.Amount {
	refunded, _ := v.count(refundedTable, payment)
	return charter.Amount(refunded)
}

func (l *Ledger) addRefunded(payment []byte, amount charter.Amount) {
	l.putCount(refundedTable, payment, uint64(min(l.view.refunded(payment)+amount, 2*charter.MaxAmount)))
}

func (l *Ledger) maySpend(payer charter.AccountID, amount charter.Amount) Refusal {
	return l.maySpendAt(l.now, payer, amount)
}

func (l *Ledger) maySpendAt(now charter.Time, payer charter.AccountID, amount charter.Amount) Refusal {
	switch account := l.accounts.get(payer); {
	case account.Frozen || account.FrozenAtHome || l.inDoubt(account):
		return AccountFrozen
	case amount > l.balances[l.Slot(payer)]:
		return InsufficientFunds
	case amount > l.view.leftToday(account, l.countedAt(now)):
		return OverDailyLimit
	}
	return Accepted
}

func (l *Ledger) mayBePaid(payee charter.AccountID) Refusal {
	switch {
	case !l.Exists(payee):
		return UnknownPayee
	case l.closed.Has(l.Slot(payee)):
		return PayeeClosed
	}
	return Accepted
}

// transfer posts both ends of a local payment, or of the refund of one. The meaning is the credit's.
func (l *Ledger) transfer(o *order.Order, share order.Share, refunds uint64, m Meaning) {
	debit, credit := Paid, Received
	if refunds != 0 {
		debit, credit = RefundSent, RefundReceived
	}
	l.postExplained(Posting{
		Account: o.Account, Kind: debit, Amount: -share.Amount,
		Counterparty: l.address(share.To), Order: o.ID, Index: refunds, Memo: share.Memo,
	}, Meaning{})
	l.postExplained(Posting{
		Account: share.To, Kind: credit, Amount: share.Amount,
		Counterparty: l.address(o.Account), Order: o.ID, Memo: share.Memo,
	}, m)
}
