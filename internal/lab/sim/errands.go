package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// An errand is one order, and a client that sends it until it has an answer.
type errand struct {
	*region
	signed *order.Signed
	// rulings are the answers that its attempts got, in the order of the log.
	rulings []replica.Answer
	// answer is the first that the client heard.
	answer *replica.Answer
	then   func()
}

// give signs an order and starts sending it.
func (r *region) give(account charter.AccountID, body order.Body, secrets ...*charter.Secret) *errand {
	return r.giveUnder(r.newID(), account, body, secrets...)
}

func (w *world) newID() (id order.ID) {
	binary.BigEndian.PutUint64(id[:], w.Uint64())
	if w.chance(50) { // Dated, by a clock that may be ahead or behind.
		binary.BigEndian.PutUint64(id[8:], w.Uint64())
		id = id.Dated(time.UnixMilli(epoch + w.now + w.between(-3*second, 3*second)))
	}
	return id
}

func (r *region) sign(id order.ID, account charter.AccountID, body order.Body, secrets ...*charter.Secret) *order.Signed {
	unsigned := order.Order{Network: r.charter.Network, Region: r.id, Account: account, ID: id, Body: body}
	unsigned.Generation = r.charter.Region(r.id).Generation
	if !r.calm && r.chance(10) {
		unsigned.NotAfter = charter.Time(epoch + r.now + r.leapt + r.between(0, second))
		if id[7]%4 != 0 { // The rest are other programs'.
			unsigned.Era = r.toldEra()
		}
	}
	signed, err := unsigned.Sign(secrets...)
	r.must(err, "signing")
	return signed
}

func (r *region) giveUnder(id order.ID, account charter.AccountID, body order.Body, secrets ...*charter.Secret) *errand {
	return r.giveSigned(r.sign(id, account, body, secrets...))
}

func (r *region) giveSigned(signed *order.Signed) *errand {
	e := &errand{region: r, signed: signed}
	r.errands = append(r.errands, e)
	r.witness.errands[string(replica.ProposeOrders(signed))] = e
	e.persist()
	return e
}

func (e *errand) accepted() bool {
	return e.answer.Err == nil && e.answer.Receipt.Refusal == ledger.Accepted
}

func (e *errand) persist() {
	if e.answer == nil {
		e.send()
		e.after(e.between(100, 2*second), e.persist)
	}
}

// send goes through any node. Like Node.Submit, it proposes an order only if
// that node knows the signer.
func (e *errand) send() {
	m := e.anyMember()
	m.later(e.latency(), func(b *boot) {
		var entitled error
		e.must(b.Store.Read(func(l *ledger.Ledger) { entitled = l.Entitled(e.signed) }), "screening")
		if entitled == nil {
			m.propose(replica.ProposeOrders(e.signed), consensus.Urgent, func(result any) { e.hear(b.Recall(e.signed, result.([]replica.Answer)[0])) })
		}
	})
}

// rule takes the answer to one attempt, and the fence as it was just before.
// The first answer stands for ever, unless it is "fenced", which leaves the id free.
// An order from before a restore is then void, and any other is decided. A purse's
// doubt leaves the id free too, and its client is told "not now".
func (e *errand) rule(answer replica.Answer, fence ledger.Fence) {
	decided, void := answer.Err == nil && !answer.Replayed, e.signed.Generation < fence.Generation
	switch fenced := fence.Up; {
	case answer.Err == ledger.ErrOnHold && !fence.Hold.On(), decided && fence.Hold.On():
		e.fail("P7: order %v got %+v, and the hold was %+v", e.signed.ID, answer, fence.Hold)
	case answer.Err == ledger.ErrOnHold && len(e.rulings) > 0 && e.lastRuling().Err == nil:
		e.fail("P2: order %v was answered %+v, and then held", e.signed.ID, e.lastRuling())
	case answer.Err == ledger.ErrOnHold:
		return // It says nothing of the order.
	case errors.Is(answer.Err, ledger.ErrFenced) && !fenced, decided && fenced && !passesFence(e.signed.Body):
		e.fail("P7: order %v got %+v, and the fence was up: %t", e.signed.ID, answer, fenced)
	case decided && void, answer.Err == ledger.ErrBeforeRestore && !void:
		e.fail("P2: order %v of generation %d got %+v after %+v", e.signed.ID, e.signed.Generation, answer, fence)
	case decided && e.signed.Generation > e.witness.Charter().Region(e.id).Generation:
		e.fail("P2: order %v is decided before its generation %d has begun", e.signed.ID, e.signed.Generation)
	case errors.Is(answer.Err, ledger.ErrUnreconciled) && fence.Generation == 0:
		e.fail("P6: order %v got %+v, and the region has lost no history", e.signed.ID, answer)
	case len(e.rulings) == 0, e.lastRuling().Err == ledger.ErrFutureGeneration:
	case errors.Is(e.lastRuling().Err, ledger.ErrUnreconciled) && !answer.Replayed: // That leaves the id free.
	case errors.Is(e.lastRuling().Err, ledger.ErrFenced) && errors.Is(answer.Err, ledger.ErrUnreconciled):
	case errors.Is(e.lastRuling().Err, ledger.ErrEraNeeded): // judgeDeadline sees that it is never applied.
	case errors.Is(e.lastRuling().Err, ledger.ErrFenced) && errors.Is(answer.Err, ledger.ErrEraNeeded):
	case e.lastRuling().Err == ledger.ErrInDoubt:
	case errors.Is(e.lastRuling().Err, ledger.ErrFenced) && answer.Err == ledger.ErrInDoubt:
	case errors.Is(e.lastRuling().Err, ledger.ErrFenced) && answer.Err == ledger.ErrBeforeRestore:
		e.note("order void once the fence was down")
	case errors.Is(e.lastRuling().Err, ledger.ErrFenced) && !fenced && decided:
		e.note("order decided once the fence was down")
	case decided || answer.Receipt != e.lastRuling().Receipt || fmt.Sprint(answer.Err) != fmt.Sprint(e.lastRuling().Err):
		e.fail("P2: order %v was answered %+v, and then %+v", e.signed.ID, e.lastRuling(), answer)
	}
	e.rulings = append(e.rulings, answer)
}

// passesFence lists what the simulated trustees order behind a fence.
func passesFence(body order.Body) bool {
	return body.Kind() == order.KindReconcile || body.Kind() == order.KindSetCap
}

func (e *errand) lastRuling() replica.Answer { return e.rulings[len(e.rulings)-1] }

func (e *errand) hear(answer replica.Answer) {
	if answer.Err == ledger.ErrOnHold {
		return // The member tries again.
	}
	if answer.Err == replica.ErrUnknown {
		return // The receipt is out of that node's reach.
	}
	if !slices.ContainsFunc(e.rulings, func(ruling replica.Answer) bool { return sameAnswer(ruling, answer) }) {
		e.fail("P1, P2: order %v was answered %+v, and the log says %+v", e.signed.ID, answer, e.rulings)
	}
	if e.answer != nil {
		e.note("retry answered")
		return
	}
	e.answer = &answer
	switch {
	case answer.Err != nil:
		e.note("order rejected", e.signed.Body, answer.Err)
	case answer.Receipt.Refusal != ledger.Accepted:
		e.note("order refused", e.signed.Body, answer.Receipt.Refusal.Code())
	default:
		e.note("order "+e.signed.Body.Kind().String(), e.id, e.signed.Account, e.signed.Body)
	}
	if e.then != nil {
		e.then()
	}
}

// reuse sends other content under an id that has been used.
func (e *errand) reuse() {
	pay, isPayment := e.signed.Body.(order.Pay)
	if !isPayment || e.answer == nil || e.answer.Err != nil {
		return
	}
	other := e.signed.Order
	pay.Amount++
	other.Body = pay
	signed, err := other.With(e.signed.Signers...) // Past Submit, nothing checks a member's signature.
	e.must(err, "signing")
	e.anyMember().propose(replica.ProposeOrders(signed), consensus.Urgent, func(result any) {
		if err := e.witness.Recall(signed, result.([]replica.Answer)[0]).Err; !errors.Is(err, ledger.ErrIDReused) && !errors.Is(err, ledger.ErrNotEntitled) {
			e.fail("P2: other content under id %v got %+v", signed.ID, result)
		}
		e.note("id reused")
	})
	e.sendOnce(signed)
}

// read asks a node for a linearizable read. It must then hold all that any node
// had applied when it was asked, for any of that may have been acknowledged.
func (m *member) read() {
	r := m.region
	m.later(0, func(b *boot) {
		due := r.witness.entries[len(r.witness.entries)-1].Index
		b.core.Barrier(func(err error) {
			if at := b.Store.Applied().Index; err == nil && at < due {
				r.fail("P5, P10: %v would answer a read at entry %d, though %d was applied before", m, at, due)
			} else if err == nil {
				r.note("read")
			}
		})
	})
}

// forgetErrands leaves those of other regions to be judged.
func (r *region) forgetErrands() {
	r.errands = slices.DeleteFunc(r.errands, func(e *errand) bool { return e.region == r })
}

func (w *world) allAnswered() bool {
	return !slices.ContainsFunc(w.errands, func(e *errand) bool { return e.answer == nil })
}
