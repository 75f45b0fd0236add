package ledger

import (
	"errors"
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

// AnsweredLongAgo is Apply's error for an id whose receipt the books no longer have at
// hand, or that another of the member's purses used. Nothing has changed.
// Whoever waits for the answer gets it from [View.Recall].
type AnsweredLongAgo struct {
	// Otherwise is the rejection, should that receipt prove to be another order's.
	Otherwise error
}

func (AnsweredLongAgo) Error() string { return "that id was used long ago" }

// ErrNoReceipt means that a used id's receipt could not be found. It says nothing of the order.
var ErrNoReceipt = errors.New("that id is used, and its receipt cannot be found")

// Recall finishes what Apply began. Without an error, the order is a replay.
func (v View) Recall(signed *order.Signed, longAgo AnsweredLongAgo) (Receipt, error) {
	switch receipt, known, same := v.Answered(signed); {
	case same:
		return receipt, nil
	case known:
		return Receipt{}, longAgo.Otherwise
	}
	return Receipt{}, ErrNoReceipt
}

// Answered returns a receipt under an order's id, and whether it was for that
// very order. It reads no more than the order is long, whatever first had the id.
func (v View) Answered(signed *order.Signed) (r Receipt, known, same bool) {
	if r, known, same = v.answeredForAccount(signed); known {
		return r, known, same
	}
	return v.answeredForAnotherPurse(signed)
}

func (v View) answeredForAccount(signed *order.Signed) (r Receipt, known, same bool) {
	if signed.Account == charter.Treasury {
		return v.officialOrders(signed.ID).answered(signed)
	}
	r, original, known := v.ReceiptUpTo(signed.Account, signed.ID, len(signed.Content()))
	return r, known, original != nil && original.Same(signed)
}

// decisionsUnder is [Reader.Decisions], with the lasting ones of a purse's forerunners if it has none of its own.
func (v View) decisionsUnder(account charter.AccountID, id order.ID, bytes int) []Decision {
	if own := v.Decisions(account, id, bytes); len(own) > 0 {
		return own
	}
	return slices.DeleteFunc(v.decisionsOfOtherPurses(account, id, bytes), func(d Decision) bool {
		return d.Order != nil && !order.OutlastsPurse(d.Order.Body)
	})
}

// DecisionOf returns the decision on this very order, with its first signers, and the purse that first gave it.
func (v View) DecisionOf(signed *order.Signed) (Decision, bool) {
	for _, decided := range v.decisionsUnder(signed.Account, signed.ID, len(signed.Content())) {
		if decided.Order != nil && decided.Order.SameButForAccount(signed) {
			return decided, true
		}
	}
	return Decision{}, false
}

// DecisionLike returns the decision on an order that differs from this one only in its deadlines.
// Of several, it is the one that was carried out.
func (v View) DecisionLike(signed *order.Signed) (like Decision, found bool) {
	for _, decided := range v.decisionsUnder(signed.Account, signed.ID, len(signed.Content())) {
		if decided.Order != nil && hashOfBody(decided.Order) == hashOfBody(signed) && (!found || like.Receipt.Refusal != Accepted) {
			like, found = decided, true
		}
	}
	return like, found
}

// DecisionFor returns what an id means to a key: the order that it signed, or else the first.
func (v View) DecisionFor(key charter.Key, account charter.AccountID, id order.ID) (Decision, bool) {
	decisions := v.decisionsUnder(account, id, order.MaxBytes)
	if len(decisions) == 0 {
		return Decision{}, false
	}
	own := slices.IndexFunc(decisions, func(d Decision) bool { return slices.Contains(d.Signers, key) })
	return decisions[max(own, 0)], true
}
