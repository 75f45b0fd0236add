package ledger

import (
	"crypto/sha256"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// reconcile books the trustees' findings, all or none, and lifts the fence that they name.
func (l *Ledger) reconcile(o *order.Order, reconcile order.Reconcile) Refusal {
	if reconcile.Fence != 0 && !l.summary.Fence.Up {
		return NotFenced
	}
	if refusal := l.mayStateCaps(reconcile); refusal != Accepted {
		return refusal
	}
	if refusal := l.mayAdjust(reconcile); refusal != Accepted {
		return refusal
	}
	if l.superseded(reconcile, reconcile.Replaces) {
		return Superseded
	}
	if l.view.Get(bookedTable, sumsKey(reconcile)) != nil {
		return AlreadyCorrected
	}
	credits, refusal := l.mayCorrectExports(reconcile.Exports, reconcile.Loss)
	if refusal != Accepted {
		return refusal
	}
	if refusal := l.mayCorrect(reconcile.Corrections, credits); refusal != Accepted {
		return refusal
	}
	if refusal := l.mayMarkReconciled(reconcile.Reconciled); refusal != Accepted {
		return refusal
	}
	if loss := l.summary.Loss + reconcile.Loss; max(loss, -loss) > charter.MaxAmount {
		return Overflow
	}
	if reconcile.BooksSums() {
		l.noteLast(o)
		l.putCount(bookedTable, sumsKey(reconcile), 1)
	}
	for _, correction := range reconcile.Corrections {
		l.summary.Holdings += correction.Amount
		l.summary.Carried += correction.Amount
		l.post(Posting{
			Account: correction.Account, Kind: Corrected, Amount: correction.Amount,
			Counterparty: l.address(charter.Treasury), Order: o.ID, Memo: reconcile.Reason,
		})
	}
	// Stops come before corrections, which may tell a forgotten purse the keys as they then are.
	for _, stop := range reconcile.Stops {
		l.stop(o, stop)
	}
	// Purses are recognised first, so that their credits need not pass through the treasury.
	for _, correction := range reconcile.Exports {
		l.reclaim(o.ID, correction)
	}
	for _, correction := range reconcile.Exports {
		l.correctExport(o.ID, correction)
	}
	for _, adjustment := range reconcile.Adjustments {
		l.adjust(o.ID, adjustment)
	}
	for _, pair := range reconcile.Reconciled {
		l.markReconciled(pair)
	}
	l.summary.Loss += reconcile.Loss
	l.summary.Unstated = true
	if reconcile.Fence != 0 {
		l.summary.Fence.Up = false
		l.summary.Fence.Number = 0
		l.stateCaps(o, reconcile)
		for _, p := range l.exchange.peers {
			l.resume(p)
		}
	}
	return Accepted
}

// sumsKey is the same for two drafts of the same sums with the same reason, however their rows are arranged.
// The second may have been made after the first was booked, and then it rightly names that one as the last.
func sumsKey(reconcile order.Reconcile) []byte {
	net := map[charter.AccountID]charter.Amount{}
	for _, correction := range reconcile.Corrections {
		net[correction.Account] += correction.Amount
	}
	sums := order.Reconcile{Loss: reconcile.Loss, Reason: reconcile.Reason}
	for _, account := range slices.Sorted(maps.Keys(net)) {
		sums.Corrections = append(sums.Corrections, order.Correction{Account: account, Amount: net[account]})
	}
	hash := sha256.Sum256(order.AppendBody(nil, sums))
	return hash[:]
}

// mayCorrect leaves room for a total that other credits will take.
func (l *Ledger) mayCorrect(corrections []order.Correction, total charter.Amount) Refusal {
	changes := map[charter.AccountID]charter.Amount{}
	for _, correction := range corrections {
		total += correction.Amount
		changes[correction.Account] += correction.Amount
		switch {
		case !l.Exists(correction.Account):
			return NoSuchAccount
		case !l.canHold(total):
			return Overflow
		case l.balances[l.Slot(correction.Account)]+changes[correction.Account] < 0:
			return InsufficientFunds
		}
	}
	return Accepted
}
