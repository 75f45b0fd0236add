package ingress

import (
	"context"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// ErrUnusual says that nothing was done about an order, which must go to [Orders.Submit] by itself.
var ErrUnusual = fmt.Errorf("%w: the order would keep others waiting", replica.ErrBusy)

// A Delivery is given some of the answers to [Orders.SubmitEach], with their orders' places. It may change
// the answers, and must not keep either slice.
type Delivery func(places []int, answers []replica.Answer)

// SubmitEach is Submit for the lone orders of many senders, which share its work but not its fate. Each
// stands in its own payer's line, and is delivered as soon as it has an answer. It takes only payments that
// need no stage before the queue to wait. The others are delivered first, as ErrUnusual.
func (o *Orders) SubmitEach(ctx context.Context, orders []*order.Signed, deliver Delivery) {
	requests, answers := o.queueEach(ctx, orders)
	places, some := make([]int, 0, len(orders)), make([]replica.Answer, 0, len(orders))
	unanswered := make([]bool, len(orders))
	flush := func() {
		if len(places) > 0 {
			deliver(places, some)
		}
		places, some = places[:0], some[:0]
	}
	for place, answer := range answers {
		if unanswered[place] = answer.Err == nil; !unanswered[place] {
			places, some = append(places, place), append(some, answer)
		}
	}
	for left := len(orders) - len(places); left > 0; left-- {
		if len(requests) == 0 {
			flush()
		}
		r := o.nextAnswered(ctx, requests)
		if r == nil {
			break
		}
		places, some = append(places, r.places[0]), append(some, r.answers[0])
		unanswered[r.places[0]] = false
	}
	for place := range orders {
		if unanswered[place] {
			places, some = append(places, place), append(some, replica.Answer{Err: replica.ErrUnknown})
		}
	}
	flush()
}

// queueEach gives an error to each order that it does not queue. The others' requests come back on the channel.
func (o *Orders) queueEach(ctx context.Context, orders []*order.Signed) (chan *request, []replica.Answer) {
	if o.replica.Disputed() {
		return nil, slices.Repeat([]replica.Answer{{Err: replica.ErrBusy}}, len(orders))
	}
	answers, tickets := make([]replica.Answer, len(orders)), make([]ticket, len(orders))
	o.fillTickets(orders, tickets, answers, o.freshness.Stale())
	isFull := o.host.RegionRoom() >= consensus.Full
	answered := make(chan *request, len(orders))
	room, places, queued := make([]request, len(orders)), make([]int, len(orders)), make([]*request, 0, len(orders))
	for place, signed := range orders {
		if isFull || answers[place].Err != nil || !o.isUsual(signed, tickets[place]) {
			answers[place].Err = ErrUnusual
		} else if o.enter(signed, tickets[place], false, &answers[place]) {
			places[place] = place
			room[place] = request{
				orders: orders[place : place+1], places: places[place : place+1], tickets: tickets,
				bytes: signed.Size(), work: o.workOf(signed), answered: answered,
			}
			queued = append(queued, &room[place])
		}
	}
	o.queue.put(ctx, queued...)
	return answered, answers
}

// isUsual reports whether findSpent, preverify and shedOverBudget would pass an order by, and it is light.
func (o *Orders) isUsual(signed *order.Signed, t ticket) bool {
	_, isPayment := signed.Body.(order.Pay)
	return isPayment && !t.unsure && !o.admission.mustPreverify(t) && o.workOf(signed) <= lightWork
}

// nextAnswered returns nil if time is up, or the node stops. An answer that is yet to be finished
// comes round again once it is.
func (o *Orders) nextAnswered(ctx context.Context, answered chan *request) *request {
	for {
		r := o.receive(ctx, answered)
		if r == nil || r.finished || !isUnfinished(r.answers[0]) {
			return r
		}
		go func() {
			r.answers[0], r.finished = o.finish(ctx, r.orders[0], r.answers[0]), true
			answered <- r
		}()
	}
}

// receive prefers an answer to the end of a context.
func (o *Orders) receive(ctx context.Context, answered chan *request) *request {
	if len(answered) > 0 {
		return <-answered
	}
	select {
	case r := <-answered:
		return r
	case <-ctx.Done():
	case <-o.life.Done():
	}
	return nil
}
