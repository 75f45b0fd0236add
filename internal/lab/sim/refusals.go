package sim

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/api"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// A rejection is an order that was sent once, and was turned away without a receipt.
// Its client was told that nothing happened, and with some codes that nothing ever will.
type rejection struct {
	*region
	signed *order.Signed
	code   client.Code
}

// sendOnce sends an order through a node that screens nothing, and does not try again.
func (r *region) sendOnce(signed *order.Signed) {
	r.anyMember().later(0, func(b *boot) {
		b.core.Propose(b.WithEntropy(replica.ProposeOrders(signed)), consensus.Urgent, func(result any, err error) {
			answer := b.Recall(signed, replica.Answers(1, result, err)[0])
			if code, rejected := api.CodeOf(answer.Err); rejected {
				r.rejections = append(r.rejections, rejection{r, signed, code})
				r.note("lone order "+string(code.Answer()), code)
			} else if err == consensus.ErrResent && answer.Err != nil {
				r.note("rejection withheld, since a copy may follow")
			}
		})
	})
}

// payFromANewDevice races some payments against the order that lets their key spend.
func (w wisher) payFromANewDevice() {
	device := w.device(w.account, w.IntN(devices))
	for range 4 {
		pay := order.Pay{To: charter.Address{Region: w.id, Account: w.payee()}, Amount: 1}
		signed := w.sign(w.newID(), w.account, pay, device)
		w.after(w.between(0, 2*w.settings.Latency), func() { w.sendOnce(signed) })
	}
	w.orders(order.AddKey{Key: device.Key()})
}

// resendRefused plays a till that kept every order that was refused. By now balances,
// keys and fences have changed, and yet none of those orders may be applied.
func (w *world) resendRefused() {
	for _, rejected := range w.rejections {
		if rejected.isApplied(rejected.signed) {
			w.fail("P9: order %v was sent once, was answered %s, and is applied", rejected.signed.ID, rejected.code)
		}
	}
	var waiting []*order.Signed
	resend := func(r *region, signed *order.Signed) {
		waiting = append(waiting, signed)
		r.resendRefused(signed, func() {
			waiting = slices.DeleteFunc(waiting, func(other *order.Signed) bool { return other == signed })
		})
	}
	for _, rejected := range w.rejections {
		if rejected.code.Answer() == client.Refused {
			resend(rejected.region, rejected.signed)
		}
	}
	for _, e := range w.errands {
		if e.answer.Err == nil && !e.accepted() {
			resend(e.region, e.signed)
		}
	}
	if !w.until(60*second, func() bool { return len(waiting) == 0 }) {
		w.fail("P9: a refused order has no second answer: %s", w.describe())
	}
}

func (r *region) resendRefused(signed *order.Signed, answered func()) {
	heard := false
	var send func()
	send = func() {
		if heard {
			return
		}
		r.anyMember().propose(replica.ProposeOrders(signed), consensus.Urgent, func(any) {
			if r.isApplied(signed) {
				r.fail("P2: order %v was refused, and is applied when it is sent again", signed.ID)
			}
			heard = true
			answered()
			r.note("refused order sent again")
		})
		r.after(2*second, send)
	}
	send()
}

func (r *region) isApplied(signed *order.Signed) (applied bool) {
	r.witness.look(func(view *store.View) {
		receipt, original, known := view.Receipt(signed.Account, signed.ID)
		applied = known && original.Same(signed) && receipt.Refusal == ledger.Accepted
	})
	return applied
}
