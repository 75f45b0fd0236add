package ledger

import (
	"bytes"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A member's id names one order for ever. All officers give orders in the treasury's
// name, and a draft shows its id to many of them, so there each has ids of their own:
// several orders may share one, though no more than there have been officers.

// A Decision is an order that the books have answered.
type Decision struct {
	Receipt Receipt
	Signers []charter.Key
	Order   *order.Signed // nil if it was longer than the caller would read
}

// Answered returns a receipt under an order's id, and whether it was for that
// very order. It reads no more than the order is long, whatever first had the id.
func (v View) Answered(signed *order.Signed) (r Receipt, known, same bool) {
	r, original, known := v.ReceiptUpTo(signed.Account, signed.ID, len(signed.Content()))
	same = original != nil && original.Same(signed)
	if known && !same && signed.Account == charter.Treasury {
		if decided, found := v.DecisionOf(signed); found {
			return decided.Receipt, true, true
		}
	}
	return r, known, same
}

// DecisionOf returns the decision on this very order, with its first signers.
func (v View) DecisionOf(signed *order.Signed) (Decision, bool) {
	for _, decided := range v.Decisions(signed.Account, signed.ID, len(signed.Content())) {
		if decided.Order != nil && decided.Order.Same(signed) {
			return decided, true
		}
	}
	return Decision{}, false
}

// DecisionFor returns what an id means to a key: the order that it signed, or else the first.
func (v View) DecisionFor(key charter.Key, account charter.AccountID, id order.ID) (Decision, bool) {
	decisions := v.Decisions(account, id, order.MaxBytes)
	if len(decisions) == 0 {
		return Decision{}, false
	}
	own := slices.IndexFunc(decisions, func(d Decision) bool { return slices.Contains(d.Signers, key) })
	return decisions[max(own, 0)], true
}

// mayShareID reports whether a new order may have an id that another has. One of its
// officers must not have used it yet.
func (l *Ledger) mayShareID(signed *order.Signed) bool {
	if signed.Account != charter.Treasury {
		return false
	}
	fresh := l.EntitledSigners(signed)
	for _, decided := range l.books.Decisions(signed.Account, signed.ID, len(signed.Content())) {
		if decided.didTheSame(signed) {
			return false
		}
		fresh = slices.DeleteFunc(fresh, func(key charter.Key) bool { return slices.Contains(decided.Signers, key) })
	}
	return len(fresh) > 0
}

// didTheSame catches an officer who retries another's order under a new deadline.
func (d Decision) didTheSame(signed *order.Signed) bool {
	if d.Receipt.Refusal != Accepted || d.Order == nil {
		return false
	}
	return bytes.Equal(order.AppendBody(nil, d.Order.Body), order.AppendBody(nil, signed.Body))
}
