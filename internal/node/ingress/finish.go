package ingress

import (
	"cmp"
	"context"
	"errors"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// isUnfinished reports whether finish has anything to do.
func isUnfinished(answer replica.Answer) bool {
	switch answer.Err.(type) {
	case *ledger.Wanted, ledger.AnsweredLongAgo:
		return true
	}
	return false
}

func (o *Orders) finish(ctx context.Context, signed *order.Signed, answer replica.Answer) replica.Answer {
	if !isUnfinished(answer) {
		return answer
	}
	return o.recallInTurn(ctx, signed, o.finishOrder(ctx, signed, answer))
}

// finishOrder sees an order through, if its answer is that it wanted exhibits.
func (o *Orders) finishOrder(ctx context.Context, signed *order.Signed, answer replica.Answer) replica.Answer {
	if _, wants := answer.Err.(*ledger.Wanted); !wants {
		return answer
	}
	job := schedule.Job{Class: schedule.Batch, Sender: schedule.Sender{Group: signed.Account}}
	// The second proposal's rejection would be unknown, and this one can last for weeks.
	withheld := o.replica.ViewStale(func(view ledger.View) error { return view.CheckRefundReconciled(o.replica.Charter(), &signed.Order) })
	if errors.Is(withheld, ledger.ErrUnreconciled) {
		return replica.Answer{Err: withheld}
	}
	result, err := o.proposeAgain(ctx, job, replica.ProposeOrders(signed), []replica.Answer{answer})
	return replica.Answers(1, result, cmp.Or(err, consensus.ErrResent))[0] // Propose does not say whether it was.
}

// recallInTurn is Recall, for which anyone who has seen an old order can ask.
func (o *Orders) recallInTurn(ctx context.Context, signed *order.Signed, answer replica.Answer) replica.Answer {
	if _, incomplete := answer.Err.(ledger.AnsweredLongAgo); !incomplete {
		return answer
	}
	turn, err := o.cores.Acquire(ctx, schedule.Job{Class: schedule.Read, Sender: schedule.Sender{Group: signed.Account}})
	if err != nil {
		return replica.Answer{Err: replica.ErrUnknown}
	}
	defer turn.Release()
	return o.replica.Recall(signed, answer)
}
