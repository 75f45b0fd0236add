package sim

import (
	"errors"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/audit"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

var remedies = [...]string{order.ChargePayer: "payer charged", order.CreditPayee: "payee credited", order.ChargePayee: "payee charged"}

// chargeSpentLoads has the trustees take what the region's members' purses owe, and credit it to them.
func (r *region) chargeSpentLoads() {
	if !slices.ContainsFunc(r.regions, r.hasPurseInDebt) {
		return
	}
	loads := r.plan().SpentLoads
	for _, reconcile := range audit.Orders(loads, "spent") {
		r.reconcile(reconcile)
		r.note("spent loads charged", reconcile.Exports)
	}
	r.witness.look(func(view *store.View) { r.loss = view.Totals().Loss })
	for _, holder := range r.regions {
		if slices.ContainsFunc(loads, func(c order.ExportCorrection) bool { return c.Peer == holder.id }) {
			holder.correct()
		}
	}
}

func (r *region) hasPurseInDebt(in *region) (found bool) {
	in.witness.look(func(view *store.View) {
		for id := range view.Indexes().Debts {
			debtor, _ := view.Account(id)
			found = found || debtor.Home.Region == r.id
		}
	})
	return found
}

// confirmations gathers whatever can be confirmed just now, at both ends of some regions' trade.
func (w *world) confirmations(of ...*region) *audit.Confirmations {
	var held audit.Confirmations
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

// plan does what "islandline corrections" does. A purse's debt is judged on all of its region's trade.
func (r *region) plan() audit.Plan {
	r.awaitAll()
	if slices.ContainsFunc(r.regions, r.hasPurseInDebt) {
		return audit.Corrections(r.charter, r.id, r.confirmations(r.regions...))
	}
	return audit.Corrections(r.charter, r.id, r.confirmations(r))
}

// correct has the trustees order the plan, but for spent loads.
func (r *region) correct() audit.Plan {
	plan := r.plan()
	if len(plan.Missing) > 0 {
		r.note("confirmation missing", plan.Missing)
	}
	if len(plan.Disputed) > 0 {
		r.fail("P8: no region lies, and yet r%d disputes %+v", r.id, plan.Disputed)
	}
	// No region here is captured, so the trustees take each one's word.
	for _, reconcile := range audit.Orders(slices.Concat(plan.Corrections, plan.Unproved), "forgotten") {
		r.reconcile(reconcile)
		for _, c := range reconcile.Exports {
			r.note(remedies[c.Remedy], c)
			r.note("corrected a " + certificate.Purpose(c.Purpose).String())
		}
	}
	r.witness.look(func(view *store.View) { r.loss = view.Totals().Loss })
	return plan
}

// confirm adds the pages that three of the region's nodes will sign.
func (r *region) confirm(to *region, held *audit.Confirmations) {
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
