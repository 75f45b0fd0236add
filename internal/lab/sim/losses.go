package sim

import (
	"errors"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// raiseGeneration begins the region's streams afresh. It must name its fence, if it has one.
func (r *region) raiseGeneration(fence charter.Time) {
	entry := *r.charter.Region(r.id)
	entry.Generation++
	r.amendCharter(charter.Amendment{Region: &entry, Fence: fence, Destroyed: fence != 0}, r.network.Trustees)
	r.press()
}

// bookLoss is the end of the manual for a region that has forgotten some of its
// past. Nothing may be left in flight, and the audit must name the very sum by
// which the balances differ from the supply. Once the trustees have booked that,
// the region trades again, and every line is held to conservation as before.
func (r *region) bookLoss() {
	r.settle()
	issued, held := r.supply()
	missing := issued - held - r.lost()
	if report := r.auditStatements(); report.Difference != missing || (missing == 0) != (len(report.Findings) == 0) {
		r.fail("P8: %d is missing, and the statements say %+v", missing, report)
	}
	findings := order.Reconcile{Loss: missing}
	if missing > 0 {
		back := charter.Amount(r.between(1, int64(missing)))
		findings = order.Reconcile{Loss: missing - back, Corrections: []order.Correction{{Account: charter.Treasury, Amount: back}}}
	}
	findings.Reason = fmt.Sprint("found at ", r.now)
	r.reconcile(findings)
	if findings.Loss != 0 {
		r.note("loss booked", findings.Loss)
	}
	r.loss += findings.Loss
	r.books.issued = issued
	clear(r.books.stricken)
	r.checkConservation()
	r.markReconciled(r.unreconciled())

	peer := r.anyOther()
	r.trade(route{r, peer}, route{peer, r})
	r.judge()
	r.audit()
}

func (w *world) lost() (lost charter.Amount) {
	for _, r := range w.regions {
		lost += r.loss
	}
	return lost
}

func (w *world) supply() (issued, held charter.Amount) {
	for _, r := range w.regions {
		r.witness.look(func(view *store.View) {
			issued += view.Totals().Issued
			for _, account := range slices.Collect(view.Accounts()) {
				held += view.Balance(account.ID)
			}
		})
	}
	return issued, held
}

func (r *region) reconcile(findings order.Reconcile) {
	r.witness.look(func(view *store.View) { stateCaps(view, &findings) })
	e := r.decree(r.afterTheLast(findings))
	if answer := r.await(e); !e.accepted() {
		r.fail("the reconciliation %+v got %+v", findings, answer)
	}
}

func (r *region) unreconciled() (pairs []order.Pair) {
	r.witness.look(func(view *store.View) {
		for _, peer := range view.Peers() {
			if view.Unreconciled(peer.Region) {
				pairs = append(pairs, order.Pair{Peer: peer.Region, Generation: peer.Generation})
			}
		}
	})
	return pairs
}

func (r *region) markReconciled(pairs []order.Pair) {
	if len(pairs) > 0 {
		r.reconcile(order.Reconcile{Reconciled: pairs})
	}
}

type route struct{ from, to *region }

// trade pays along each route while members do as they wish, and settles it all.
func (w *world) trade(routes ...route) {
	w.payAlong(routes...)
	for range w.IntN(8) {
		pick(w, routes...).from.wish()
	}
	w.settle()
}

// overdraft is what the treasury must be given before it can hold anything.
func (r *region) overdraft() (owed charter.Amount) {
	r.witness.look(func(view *store.View) { owed = view.Indexes().Debts[charter.Treasury] })
	return owed
}

// payAlong has treasuries pay each other, or themselves, what has just been
// issued to them. Nothing excuses a refusal but that the pair is not yet reconciled.
func (w *world) payAlong(routes ...route) {
	for _, route := range routes {
		from, amount := route.from, charter.Amount(w.between(1, 100))
		w.await(from.issue(opening + from.overdraft()))
		pay := order.Pay{To: charter.Address{Region: route.to.id}, Amount: amount}
		e := from.give(charter.Treasury, pay, w.network.Regions[from.id].Treasurer)
		answer := w.await(e)
		waits := errors.Is(answer.Err, ledger.ErrUnreconciled) && slices.ContainsFunc(from.unreconciled(), func(pair order.Pair) bool { return pair.Peer == route.to.id })
		if !e.accepted() && !waits {
			w.fail("P6: r%d answers %+v with %+v", from.id, pay, answer)
		}
	}
}
