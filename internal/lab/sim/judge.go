package sim

import (
	"cmp"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// judge compares what clients were told with what a real node finally holds.
func (w *world) judge() {
	if !w.until(60*second, w.allReady) {
		w.fail("P10: a node never caught up: %s", w.describe())
	}
	for _, r := range w.regions {
		r.must(r.anyMember().boot.Store.View(func(view *store.View) error {
			r.judgeOrders(view)
			r.judgeExports(view)
			return nil
		}), "reading the final books")
		r.judgeSeals()
	}
}

func (r *region) judgeOrders(view *store.View) {
	r.judgeClaims(view.View)
	debited := map[order.ID]charter.Amount{}
	for _, account := range r.witness.accounts {
		lines := view.After(account.id, 0, int(account.lines)+1)
		if uint64(len(lines)) != account.lines {
			r.fail("P5: in r%d, account %d has %d lines and should have %d", r.id, account.id, len(lines), account.lines)
		}
		r.judgeDates(view, lines)
		r.judgeCollections(lines)
		for _, line := range lines {
			debited[line.Order] -= min(line.Amount, 0)
		}
	}
	for _, e := range r.errands {
		if e.region != r {
			continue
		}
		receipt, _, known := view.Receipt(e.signed.Account, e.signed.ID)
		if last := e.lastRuling(); known != (last.Err == nil) || receipt != last.Receipt {
			r.fail("P1: order %v was answered %+v, and the books say %+v", e.signed.ID, last, receipt)
		}
		cost, isPayment := costOf(e.signed.Body)
		if !known || receipt.Refusal != ledger.Accepted {
			cost = 0
		}
		if isPayment && debited[e.signed.ID] != cost {
			r.fail("P2: order %v should have cost %d, and cost %d", e.signed.ID, cost, debited[e.signed.ID])
		}
	}
}

func costOf(body order.Body) (cost charter.Amount, isPayment bool) {
	switch body := body.(type) {
	case order.Pay:
		return body.Amount, true
	case order.Refund:
		return body.Amount, true
	case order.LoadPurse:
		return body.Amount, true
	case order.PayMany:
		for _, share := range body.Shares {
			cost += share.Amount
		}
		return cost, true
	}
	return 0, false
}

// judgeDates asks for a statement between two of the account's own dates, which
// wrong clocks may have put in any order.
func (r *region) judgeDates(view *store.View, lines []ledger.Posting) {
	if len(lines) == 0 {
		return
	}
	from, to := pick(r.world, lines...).Time, pick(r.world, lines...).Time+1
	var want [2]uint64
	for _, line := range lines {
		if from <= line.Time && line.Time < to {
			want = [2]uint64{cmp.Or(want[0], line.Seq), line.Seq}
		}
	}
	if first, last := view.Between(lines[0].Account, from, to); want != [2]uint64{first, last} {
		r.fail("in r%d, account %d has lines %v from %d to %d, and its statement %d to %d", r.id, lines[0].Account, want, from, to, first, last)
	}
}

func (r *region) judgeExports(view *store.View) {
	for id, crossing := range r.books.exports {
		if id.source != r.id {
			continue
		}
		export, _ := view.Export(id.destination, id.index)
		if crossing.imported != (export.State == ledger.Delivered) || crossing.returned != (export.State == ledger.Refunded) {
			r.fail("P4: export %+v is said to be %s, and was %+v", id, export.State, *crossing)
		}
		r.judgeSale(view, export)
		if _, proved := view.RefusalProof(id.destination, id.index); proved != crossing.returned {
			r.fail("P4: export %+v was %+v, yet a refusal is held: %t", id, *crossing, proved)
		}
	}
}
