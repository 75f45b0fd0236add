package ingress

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/limit/schedule"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// finishOrder sees an order through, if its answer is that it wanted exhibits.
func (o *Orders) finishOrder(ctx context.Context, signed *order.Signed, answer replica.Answer) replica.Answer {
	if _, wants := answer.Err.(*ledger.Wanted); !wants {
		return answer
	}
	job := schedule.Job{Class: schedule.Batch, Sender: schedule.Sender{Group: signed.Account}}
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

// refuses reports whether an answer from the log says that the order was not carried out.
func refuses(a replica.Answer) bool {
	if a.Err == nil {
		return a.Receipt.Refusal != ledger.Accepted
	}
	return !errors.Is(a.Err, replica.ErrBusy) && !errors.Is(a.Err, replica.ErrUnknown) && !errors.Is(a.Err, order.ErrSignature)
}

// secondRefusals makes the refusals among some requests' answers unknown, unless a second node agrees in time.
func (o *Orders) secondRefusals(ctx context.Context, requests []*request, answers []replica.Answer) {
	refused := func(place int) bool { return refuses(answers[place]) }
	if !slices.ContainsFunc(requests, func(r *request) bool { return slices.ContainsFunc(r.places, refused) }) || o.host.AwaitSecond(ctx) {
		return
	}
	for _, request := range requests {
		for _, place := range request.places {
			if refused(place) {
				answers[place] = replica.Answer{Err: replica.ErrUnknown}
			}
		}
	}
}
