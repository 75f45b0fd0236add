package ingress

import (
	"context"
	"errors"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/internal/store/volume"
	"kestrelsound.coop/islandline/order"
)

// An order takes its payer's room before its signature is checked, since checks
// are cheap only in batches. So whoever has seen one of a member's orders could
// fill that room with forgeries or copies, or keep the cores busy with them in the
// most urgent class. A payer who is sent so many, at once or within a second, is
// flooded, and for a while its orders are pre-verified: checked singly, before they get any room.
// Once half of the node's room is taken, one forgery is enough.
const (
	// floodPeriod is how long that lasts.
	floodPeriod = 10 * time.Second
	// maxPreverifying bounds the orders of batches. A lone order may always wait.
	maxPreverifying = 8192
)

// anyoneCouldSend reports whether an order with this answer needed no key that
// can spend today.
func anyoneCouldSend(answer *replica.Answer) bool {
	forged := errors.Is(answer.Err, order.ErrSignature) || errors.Is(answer.Err, ledger.ErrNotEntitled)
	void := errors.Is(answer.Err, ledger.ErrIDReused) || errors.Is(answer.Err, ledger.ErrBeforeRestore) || errors.Is(answer.Err, ledger.ErrEraNeeded)
	early := errors.Is(answer.Err, ledger.ErrFutureGeneration) || errors.Is(answer.Err, ledger.ErrFenced) || errors.Is(answer.Err, ledger.ErrUnreconciled)
	_, longAgo := answer.Err.(ledger.AnsweredLongAgo)
	return answer.Replayed || longAgo || forged || void || early
}

// mustPreverify holds for a key that has spent a share of its budget too. Its payments may
// get room only if they are covered, which would tell a forger the balance. And it
// holds for one that has lost its rights, or an order that needs an era, which the log
// would carry for nothing.
func (a *admission) mustPreverify(t ticket) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return t.spent || t.lapsed != nil || t.needsEra != nil || a.flooded[t.payer] > 0
}

// preverify answers those orders of flooded payers that deserve no room.
func (o *Orders) preverify(ctx context.Context, orders []*order.Signed, tickets []ticket, answers []replica.Answer) {
	if !slices.ContainsFunc(tickets, o.admission.mustPreverify) {
		return
	}
	crowded := o.preverifying.Add(int64(len(orders))) > maxPreverifying && len(orders) > 1
	defer o.preverifying.Add(-int64(len(orders)))
	for i, signed := range orders {
		switch {
		case answers[i].Err != nil || !o.admission.mustPreverify(tickets[i]):
		case crowded:
			answers[i].Err = replica.ErrBusy
		default:
			answers[i] = o.preverifyInTurn(ctx, signed, tickets[i])
		}
	}
}

// preverifyInTurn returns the zero Answer if the order should go on. It asks no other
// node: a receipt is true for ever once it is seconded, and the view holds all that
// was carried out before the signers' rights were found to have lapsed.
func (o *Orders) preverifyInTurn(ctx context.Context, signed *order.Signed, t ticket) (answer replica.Answer) {
	turn, err := o.cores.Acquire(ctx, schedule.Job{Class: schedule.Batch, Sender: claimant(ctx, signed.Account)})
	if err != nil {
		return replica.Answer{Err: replica.ErrBusy}
	}
	defer turn.Release()
	if err := signed.Verify(); err != nil {
		return replica.Answer{Err: err}
	}
	fence := o.replica.Fence() // The view is no older, so it holds all from before that restore.
	generation := o.replica.Charter().Region(o.replica.Region()).Generation
	failed := o.replica.Store.View(func(view *store.View) error {
		view.WaitBy(turn.Aside(ctx))
		if t.lapsed != nil && signed.Account != charter.Treasury && !view.EverHeld(signed) {
			answer.Err = t.lapsed
			return nil
		}
		receipt, known, same := view.Answered(signed)
		switch {
		case same:
			answer = replica.Answer{Receipt: receipt, Replayed: true}
		case t.lapsed != nil:
			answer.Err = t.lapsed
		case signed.Generation > generation:
			answer.Err = replica.ErrBusy // This node may only be behind.
		case known && signed.Account != charter.Treasury: // Officers may share an id.
			answer.Err = ledger.ErrIDReused
		case signed.Generation < fence.Generation && !fence.Up:
			answer.Err = ledger.ErrBeforeRestore
		case signed.Generation >= fence.Generation: // One from before a restore may have been paid, and must not be signed again.
			answer.Err = t.needsEra
		}
		return nil
	})
	switch {
	case errors.Is(failed, volume.ErrOutOfReach): // The id is used, and this node cannot tell for what.
		return replica.Unrecalled(failed)
	case failed != nil:
		return replica.Answer{Err: replica.ErrBusy}
	}
	return answer
}

// Tick tells the pipeline that time has passed, so that it can see a flood end. Call it every second.
func (o *Orders) Tick(elapsed time.Duration) { o.admission.expireFloods(elapsed) }

// PreverifyFor treats an account's payments as under a flood for a time. It lets the tests
// of a whole region reach that state without a flood.
func (o *Orders) PreverifyFor(account charter.AccountID, period time.Duration) {
	o.admission.mu.Lock()
	defer o.admission.mu.Unlock()
	o.admission.flooded[payer{account: account}] = period
}
