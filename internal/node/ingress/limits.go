package ingress

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// An OverBudget is an ErrBusy for one key, which has written too much lately, or for a
// purse whose home region's purses together have.
type OverBudget struct {
	// Wait is how long the key must wait, unless registrars raise the budget.
	Wait time.Duration
}

func (OverBudget) Error() string {
	return "this key has used up its share of the account's budget, or a region's purses have used up theirs"
}

func (OverBudget) Unwrap() error { return replica.ErrBusy }

// ErrPeerOverBudget is an ErrBusy for the slices of one region, which keeps them meanwhile.
var ErrPeerOverBudget = fmt.Errorf("%w: that region's cargo has taken too much room lately", replica.ErrBusy)

// ErrDiskFull is an ErrBusy that lasts until an operator makes room.
var ErrDiskFull = fmt.Errorf("%w: its region's disks are too full", replica.ErrBusy)

// shedOverBudget comes after preverify, which has answered forgeries and retries.
func (o *Orders) shedOverBudget(orders []*order.Signed, tickets []ticket, answers []replica.Answer) {
	for i, signed := range orders {
		if tickets[i].spent && answers[i].Err == nil && !answers[i].Replayed {
			tickets[i].effect, answers[i].Err = o.checkBudget(signed)
		}
	}
}

// checkBudget returns an OverBudget if the order must wait. If it goes on only because
// it protects an account, or by a reserve, its effect is returned.
func (o *Orders) checkBudget(signed *order.Signed) (effect string, err error) {
	now := o.host.Now()
	if o.host.EraEnded(&signed.Order) {
		now = signed.NotAfter + 1 // It will be refused, so it is neither covered nor a protection.
	}
	var wait time.Duration
	var goesHome, reserved bool
	err = o.replica.Store.Read(func(l *ledger.Ledger) {
		_, wait = o.replica.Budgets.ReadiestSigner(l, now, signed)
		reserved = wait == 0 && o.replica.Budgets.ReserveTakes(l, signed)
		wait = max(wait, o.replica.Budgets.PoolWait(l, signed.Account))
		goesHome = l.SendsPurseHome(now, &signed.Order)
	})
	if err != nil {
		return "", replica.ErrBusy
	}
	if wait == 0 {
		return "", nil
	}
	if reserved {
		return fmt.Sprintf("%d draws on the reserve", signed.Account), nil
	}
	err = o.replica.ViewStale(func(view ledger.View) error {
		if goesHome || view.Protects(now, &signed.Order, signed.Keys()...) {
			effect = effectOf(signed)
		}
		return nil
	})
	switch {
	case err != nil:
		return "", replica.ErrBusy
	case effect == "":
		o.overBudget.Add(1)
		return "", OverBudget{wait}
	}
	return effect, nil
}

// effectOf is the same for orders that ask the same under different ids.
func effectOf(signed *order.Signed) string {
	return fmt.Sprintf("%d %T %[2]v", signed.Account, signed.Body)
}

// shedIfFull answers, without the log, the orders that a full region has no
// room for. A retry gets its receipt, and a new order is told to wait.
func (o *Orders) shedIfFull(ctx context.Context, orders []*order.Signed, answers []replica.Answer) {
	if o.host.RegionRoom() < consensus.Full || !slices.ContainsFunc(orders, canWaitForRoom) {
		return
	}
	behind := o.host.CatchUp(ctx)
	for i, signed := range orders {
		if answers[i].Err != nil || answers[i].Replayed || !canWaitForRoom(signed) {
			continue
		}
		answers[i] = o.preverifyInTurn(ctx, signed, ticket{})
		if answers[i].Err == nil && !answers[i].Replayed {
			answers[i].Err = cmp.Or(behind, ErrDiskFull)
			o.busy.Add(1)
		}
	}
}

// canWaitForRoom is false for the orders that stop a thief, and those of officers and trustees.
func canWaitForRoom(signed *order.Signed) bool {
	switch signed.Body.(type) {
	case order.RevokeKey, order.EndStanding, order.EndMandate:
		return false
	case order.Enrol:
		return true
	}
	return signed.Account != charter.Treasury
}

// hasRoomFor lets control records in for longer than exports, which their source
// keeps safe meanwhile. Revocations of purses' keys travel among them.
func (im *Imports) hasRoomFor(part replica.Part) bool {
	if part.Exports {
		return im.host.RegionRoom() == consensus.Ample
	}
	return im.host.RegionRoom() < consensus.Exhausted
}
