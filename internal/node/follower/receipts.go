package follower

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// ErrUnconfirmed withholds the receipt of an order that is in force, and that a restore might still undo.
var ErrUnconfirmed = fmt.Errorf("%w: the backup follower is not known to have the order", replica.ErrUnknown)

func needsCopy(signed *order.Signed, receipt ledger.Receipt) bool {
	return receipt.Refusal == ledger.Accepted && order.Protects(signed.Body)
}

// ConfirmCopied is for a receipt that has just been read from the ledger. It returns nil once that may be shown.
func (t *Tracker) ConfirmCopied(ctx context.Context, signed *order.Signed, receipt ledger.Receipt) error {
	if !needsCopy(signed, receipt) {
		return nil
	}
	return t.confirmCopied(ctx, signed, copiedTimeout)
}

func (t *Tracker) confirmCopied(ctx context.Context, signed *order.Signed, patience time.Duration) error {
	switch err := t.AwaitFollower(ctx, t.decidedBy(signed), patience); {
	case err == nil:
		return nil
	case errors.Is(err, ErrBehind):
		return replica.ErrUnknown
	}
	return ErrUnconfirmed
}

// WithholdUncopied puts an error beside each receipt that may not be shown yet. A batch that has other orders
// does not wait, since they may be payments. Its sender asks again for the rest.
func (t *Tracker) WithholdUncopied(ctx context.Context, orders []*order.Signed, answers []replica.Answer) {
	var places []int
	for i, signed := range orders {
		if answers[i].Err == nil && needsCopy(signed, answers[i].Receipt) {
			places = append(places, i)
		}
	}
	if places == nil {
		return
	}
	patience := copiedTimeout
	if slices.ContainsFunc(orders, func(signed *order.Signed) bool { return !order.Protects(signed.Body) }) {
		patience = 0
	}
	deadline := time.Now().Add(patience)
	for _, place := range places {
		answers[place].Err = t.confirmCopied(ctx, orders[place], time.Until(deadline))
	}
}
