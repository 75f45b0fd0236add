package sim

import (
	"context"
	"errors"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

var remedies = [...]string{order.ChargePayer: "payer charged", order.CreditPayee: "payee credited", order.ChargePayee: "payee charged"}

// maxRounds is more than any recovery needs.
const maxRounds = 8

// settleCases goes round the manual's loop, once every export is corrected, until it ends in all regions.
func (w *world) settleCases() {
	for range maxRounds {
		w.awaitAll()
		held := w.confirmations(w.regions...)
		final := true
		for _, r := range w.regions {
			final = r.bookRound(held) && final
		}
		if final {
			return
		}
		w.settle()
	}
	w.fail("the recovery has not ended after %d rounds", maxRounds)
}

// bookRound does what "islandline corrections --backup" does, and has the trustees order that.
func (r *region) bookRound(held *recovery.Confirmations) (final bool) {
	var round *recovery.Draft
	r.witness.look(func(view *store.View) {
		var err error
		round, err = recovery.Round(context.Background(), r.charter, r.id, held, view, recovery.ApproveAll)
		r.must(err, "drafting")
	})
	if len(round.Corrections)+len(round.Plan.Others) > 0 {
		r.fail("r%d has made its corrections, and is given more: %+v", r.id, round.Plan)
	}
	round.Stops = nil // The simulated members go on using every key that their region knows.
	for _, reconcile := range round.Orders("owed") {
		r.reconcile(reconcile)
	}
	for _, a := range round.Adjustments {
		if a.Payment.IsDebt() {
			r.note("spent loads charged", a)
		}
	}
	r.witness.look(func(view *store.View) { r.loss = view.Totals().Loss })
	return round.Final()
}

// confirmations gathers whatever can be confirmed just now, at both ends of some regions' trade.
func (w *world) confirmations(of ...*region) *recovery.Confirmations {
	var held recovery.Confirmations
	for _, r := range of {
		for _, peer := range w.regions {
			if peer != r {
				r.confirm(peer, &held)
			}
			if !slices.Contains(of, peer) {
				peer.confirm(r, &held)
			}
		}
	}
	return &held
}

// correct has the trustees order the corrections that the confirmations call for.
func (r *region) correct() recovery.Plan {
	r.awaitAll()
	plan := recovery.Corrections(r.charter, r.id, r.confirmations(r))
	if len(plan.Missing) > 0 {
		r.note("confirmation missing", plan.Missing)
	}
	if len(plan.Disputed) > 0 {
		r.fail("P8: no region lies, and yet r%d disputes %+v", r.id, plan.Disputed)
	}
	// No region here is captured, so the trustees take each one's word.
	for _, reconcile := range recovery.Orders(slices.Concat(plan.Corrections, plan.Unproved), "forgotten") {
		r.reconcile(reconcile)
		for _, c := range reconcile.Exports {
			r.note(remedies[c.Remedy], c)
			r.note("corrected a " + certificate.Purpose(c.Purpose).String())
		}
	}
	r.markReconciled(plan.Unreconciled)
	r.witness.look(func(view *store.View) { r.loss = view.Totals().Loss })
	return plan
}

// confirm adds the pages that three of the region's nodes will sign.
func (r *region) confirm(to *region, held *recovery.Confirmations) {
	for _, outward := range []bool{true, false} {
		page := ledger.Page{Peer: to.id, Outward: outward}
		for failures := 0; ; {
			m := r.anyMember()
			confirmation, proofs, err := m.boot.Confirmation(page)
			if errors.Is(err, ledger.ErrNothingClosed) {
				break
			}
			r.must(err, "confirming")
			quorum, signed := m.gather(confirmation, func(b *boot) (certificate.Signature, error) { return b.SignConfirmation(page) })
			if signed {
				_ = held.Add(r.charter, confirmation.Seal(quorum, proofs)) // Its keys may be void, and then the plan misses it.
				page.First = confirmation.Covers.End
				continue
			}
			failures++
			if failures == 40 {
				r.fail("r%d cannot get %+v signed: %s", r.id, page, r.describe())
			}
			r.pass(second / 4)
		}
	}
}
