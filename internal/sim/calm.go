package sim

import (
	"fmt"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

// settle mends everything, and demands that all which was begun be finished.
func (w *world) settle() {
	w.calm = true
	w.note("calm")
	for _, r := range w.regions {
		r.mend()
	}
	if !w.until(120*second, func() bool { return w.allAnswered() && w.allReady() && w.allAmended() }) {
		w.fail("P6, P9: the network has not recovered: %s", w.describe())
	}
	if slices.Contains(w.settings.Wishes, "cap") {
		for _, r := range w.regions {
			for _, source := range w.regions {
				r.liftCap(source)
			}
		}
	}
	const voyages, limit = 20, 40 * second
	began := w.now
	for voyage := 0; !w.allSettled(); voyage++ {
		if voyage == voyages || w.now-began >= limit {
			w.fail("P8: money is still in flight after %d voyages and %d ms: %s", voyage, w.now-began, w.describe())
		}
		w.voyage(min(10*second, began+limit-w.now-second))
	}
}

// voyage takes a drive from every region to every region, and waits while they
// are unloaded.
func (w *world) voyage(patience int64) {
	unloading := 0
	for _, r := range w.regions {
		r.doChores()
		drive := r.anyMember().load()
		for _, port := range w.regions {
			unloading++
			port.anyMember().unload(drive, func() { unloading-- })
		}
	}
	w.pass(second)
	w.until(patience, func() bool { return unloading == 0 })
}

// mend restarts every node. An operator is called only where the rules say that
// one is needed: with fewer than four intact disks.
func (r *region) mend() {
	r.cuts = nil
	forgetful := 0
	for _, m := range r.serving() {
		m.pausedUntil, m.disk.fuse = 0, 0
		m.start()
		if m.forgetful {
			forgetful++
		}
	}
	if forgetful < 2 {
		return
	}
	r.after(10*second, func() {
		for _, m := range r.serving() {
			m.later(0, func(b *boot) {
				if !m.forgetful && b.core.Status().CanVouch && b.core.Vouch() == nil {
					r.note("disk vouched for", m)
				}
			})
		}
	})
}

func (w *world) allReady() bool {
	for _, r := range w.regions {
		serving := r.serving()
		if len(serving) > charter.RegionSize || slices.ContainsFunc(serving, func(m *member) bool {
			return m.boot == nil || !m.boot.core.Status().Ready || m.boot.Store.Applied().Index < r.witness.seen
		}) {
			return false
		}
	}
	return true
}

// allAmended reports whether the trustees have stopped pressing amendments on
// regions, which after many takes up all of a slow log.
func (w *world) allAmended() bool {
	return !slices.ContainsFunc(w.regions, func(r *region) bool { return r.witness.Charter().Number < r.amended })
}

func (w *world) allSettled() bool {
	settled := w.allAnswered() && w.books.inFlight == 0
	for _, r := range w.regions {
		r.witness.look(func(view *store.View) {
			if halts := view.Halts(); len(halts) > 0 {
				w.fail("P9: r%d halted an honest stream: %s", r.id, halts[0].Why)
			}
			settled = settled && r.witness.Charter().Number == w.charter.Number && view.Totals().Pending == 0 && len(courier.Unsettled(view.View, r.witness.Charter(), r.id)) == 0
		})
	}
	return settled
}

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
	}
}

func (r *region) judgeOrders(view *store.View) {
	debited := map[order.ID]charter.Amount{}
	for _, account := range r.witness.accounts {
		lines := view.After(account.id, 0, int(account.lines)+1)
		if uint64(len(lines)) != account.lines {
			r.fail("P5: in r%d, account %d has %d lines and should have %d", r.id, account.id, len(lines), account.lines)
		}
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
		if pay, isPayment := e.signed.Body.(order.Pay); isPayment {
			if !known || receipt.Refusal != ledger.Accepted {
				pay.Amount = 0
			}
			if debited[e.signed.ID] != pay.Amount {
				r.fail("P2: order %v should have cost %d, and cost %d", e.signed.ID, pay.Amount, debited[e.signed.ID])
			}
		}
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
		if _, proved := view.RefusalProof(id.destination, id.index); proved != crossing.returned {
			r.fail("P4: export %+v was %+v, yet a refusal is held: %t", id, *crossing, proved)
		}
	}
}

func (w *world) describe() string {
	var text strings.Builder
	for _, r := range w.regions {
		r.witness.look(func(view *store.View) {
			fmt.Fprintf(&text, "\nr%d: %+v, unsettled %v", r.id, view.Totals(), courier.Unsettled(view.View, r.witness.Charter(), r.id))
		})
		for _, m := range r.serving() {
			if m.boot != nil {
				fmt.Fprintf(&text, "\n  %v (forgetful: %t): %+v", m, m.forgetful, m.boot.core.Status())
			}
		}
	}
	for _, e := range w.errands {
		if e.answer == nil {
			return fmt.Sprintf("%s\nunanswered in r%d: %+v", &text, e.id, e.signed.Order)
		}
	}
	return text.String()
}
