package sim

import (
	"errors"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/order"
)

// invite has a registrar make an invitation, whose use may race its withdrawal.
// At most one of the two may succeed.
func (w wisher) invite() {
	secret, registrar := w.network.Secret("invitation", w.Uint64()), w.network.Regions[w.id].Registrars[0]
	invitation := w.give(charter.Treasury, order.Invite{Invitation: secret.Key(), Days: pick[uint16](w.world, 0, 1)}, registrar)
	invitation.then = func() {
		if !invitation.accepted() {
			return
		}
		w.secrets[secret.Key()] = secret
		enrolment := w.giveUnder(order.EnrolID(secret.Key()), charter.Treasury, order.Enrol{Key: secret.Key()}, secret)
		if w.chance(50) {
			return
		}
		withdrawal := w.give(charter.Treasury, order.Withdraw{Invitation: secret.Key()}, registrar)
		withdrawal.then = func() {
			if enrolment.answer != nil && withdrawal.answer != nil && enrolment.accepted() && withdrawal.accepted() {
				w.fail("an invitation was both used and withdrawn")
			}
		}
		enrolment.then = withdrawal.then
	}
}

// hireBookkeeper adds a read-only key, which then tries to spend through a node
// that screens nothing.
func (w wisher) hireBookkeeper() {
	bookkeeper := w.device(w.account, devices)
	w.give(w.account, order.AddKey{Key: bookkeeper.Key(), ReadOnly: true}, w.secret).then = func() {
		pay := order.Pay{To: charter.Address{Region: w.id, Account: w.payee()}, Amount: 1}
		theft := w.sign(w.newID(), w.account, pay, bookkeeper)
		w.anyMember().propose(replica.ProposeOrders(theft), consensus.Urgent, func(result any) {
			if !errors.Is(result.([]replica.Answer)[0].Err, ledger.ErrNotEntitled) {
				w.fail("a read-only key's payment got %+v", result)
			}
			w.note("read-only key turned away")
		})
	}
}
