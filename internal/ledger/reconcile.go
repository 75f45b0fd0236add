package ledger

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A Fence keeps a region that was restored from a backup read-only. Its books
// have forgotten exports that others may hold, so it could spend value twice.
type Fence struct {
	Up         bool
	Since      charter.Time
	Why        string
	Generation uint32 // the region's, in the backup
}

// Fence puts the fence up. It stays until the trustees have raised the region's
// generation and signed a reconciliation.
func (l *Ledger) Fence(now charter.Time, why string) {
	if !l.summary.Fence.Up && l.home() != nil {
		l.summary.Fence = Fence{Up: true, Since: now, Why: why, Generation: l.home().Generation}
	}
}

// dateFence gives a time to a fence that has none, once the streams restart.
// Five nodes restore apart, so only the log can give them the same one; and it
// differs each time that a backup is restored.
func (l *Ledger) dateFence() {
	if fence := &l.summary.Fence; fence.Up && fence.Since == 0 && l.home().Generation > fence.Generation {
		fence.Since = l.now
	}
}

// Fenced reports whether the fence is up.
func (l *Ledger) Fenced() bool { return l.summary.Fence.Up }

// liftsFence demands that a reconciliation name this very fence, because a
// backup also forgets that an earlier reconciliation was used.
func (l *Ledger) liftsFence(body order.Body) bool {
	reconcile, ok := body.(order.Reconcile)
	return ok && reconcile.FencedAt == l.summary.Fence.Since &&
		reconcile.Generation == l.home().Generation && reconcile.Generation > l.summary.Fence.Generation
}

// reconcile books the trustees' findings, all or none, and lifts any fence.
func (l *Ledger) reconcile(o *order.Order, reconcile order.Reconcile) Refusal {
	if reconcile.FencedAt != 0 && !l.summary.Fence.Up {
		return NotFenced
	}
	if refusal := l.mayCorrect(reconcile.Corrections); refusal != Accepted {
		return refusal
	}
	if loss := l.summary.Loss + reconcile.Loss; max(loss, -loss) > charter.MaxAmount {
		return Overflow
	}
	for _, correction := range reconcile.Corrections {
		l.summary.Holdings += correction.Amount
		l.summary.Carried += correction.Amount
		l.post(Posting{
			Account: correction.Account, Kind: Corrected, Amount: correction.Amount,
			Counterparty: l.address(charter.Treasury), Order: o.ID, Memo: reconcile.Reason,
		})
	}
	l.summary.Loss += reconcile.Loss
	l.summary.Unstated = true
	if l.summary.Fence.Up {
		l.summary.Fence = Fence{}
		for _, p := range l.peers {
			l.resume(p)
		}
	}
	return Accepted
}

func (l *Ledger) mayCorrect(corrections []order.Correction) Refusal {
	var total charter.Amount
	changes := map[charter.AccountID]charter.Amount{}
	for _, correction := range corrections {
		total += correction.Amount
		changes[correction.Account] += correction.Amount
		switch {
		case !l.Exists(correction.Account):
			return NoSuchAccount
		case !l.canHold(total):
			return Overflow
		case l.balances[correction.Account.Slot()]+changes[correction.Account] < 0:
			return InsufficientFunds
		}
	}
	return Accepted
}
