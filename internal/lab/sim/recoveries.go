package sim

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/store"
	"kestrelsound.coop/islandline/order"
)

const recoveryChance = 25 // percent

// A recovery is the last act: regions lose their past, one after another, while
// boats are at sea, and the trustees put it right with the product's own sums.
type recovery struct {
	*world
	// backups are all that each region has made in this act. Any may be restored, even
	// one from a history that has since been lost.
	backups map[*region][][]byte
	// atSea are drives that have been loaded, and may land anywhere at any time.
	atSea [][]byte
	// forgotten are orders that a restored region had been given.
	forgotten []*errand
}

func (w *world) recoverByHand() {
	w.settings.Wishes = append(w.settings.Wishes, "export", "purse", "purse", "standing", "cap", "cancel", "invitation")
	rec := &recovery{world: w, backups: map[*region][][]byte{}}
	rec.mingle()
	for _, r := range w.regions {
		if w.chance(50) {
			w.await(r.issue(opening)) // so that the treasury has something to stand in with
		}
		rec.backUp(r)
	}
	stricken := w.anyRegion()
	for disasters := w.between(1, 3); disasters > 0; disasters-- {
		if w.chance(40) {
			rec.spendAGiftAbroad(stricken)
		}
		rec.mingle()
		rec.lose(stricken)
		rec.reopen(stricken)
		if w.chance(50) {
			rec.backUp(w.anyRegion())
		}
		stricken = pick(w, stricken, w.anyRegion())
	}
	for len(rec.atSea) > 0 {
		rec.landABoat()
	}
	w.settle()
	for _, r := range w.regions {
		if plan := r.correct(); len(plan.Missing) > 0 {
			w.fail("every region has heard of every restart, and r%d misses %+v", r.id, plan.Missing)
		}
	}
	w.settle()
	w.settleCases()
	for _, r := range w.regions {
		r.judgeCorrections()
	}
	stricken.bookLoss()
	w.note("recovered by hand")
}

func (rec *recovery) backUp(r *region) {
	rec.awaitAll()
	rec.backups[r] = append(rec.backups[r], r.takeBackup(r.anyMember().boot.Store))
}

// mingle lets members trade while only some of the boats come in.
func (rec *recovery) mingle() {
	r := rec.anyRegion()
	rec.payAlong(route{r, r.anyOther()})
	if rec.chance(40) { // If this is forgotten, not even the treasury can pay it back.
		rec.await(r.issue(50 * opening))
		windfall := order.Pay{To: charter.Address{Region: r.anyOther().id, Account: 1}, Amount: 50 * opening}
		rec.await(r.give(charter.Treasury, windfall, rec.network.Regions[r.id].Treasurer))
	}
	for range rec.between(1, 4) {
		for range rec.IntN(12) {
			rec.anyRegion().wish()
		}
		rec.pass(second / 4)
		if rec.chance(60) {
			rec.voyage(5 * second)
		}
		rec.atSea = append(rec.atSea, rec.anyRegion().anyMember().load())
		rec.landABoat()
	}
	rec.awaitAll()
}

// spendAGiftAbroad has a member export more than any backup says that they had.
func (rec *recovery) spendAGiftAbroad(r *region) {
	const gift = 20 * opening
	member, found := r.oldestMember()
	if !found {
		return
	}
	rec.await(r.issue(gift))
	rec.await(r.give(charter.Treasury, order.Pay{To: charter.Address{Region: r.id, Account: member.ID}, Amount: gift}, rec.network.Regions[r.id].Treasurer))
	rec.await(r.give(member.ID, order.Pay{To: charter.Address{Region: r.anyOther().id}, Amount: gift}, r.secretOf(member)))
	rec.voyage(5 * second)
}

// oldestMember may find none: a region can be restored from before it opened any account.
func (r *region) oldestMember() (oldest ledger.Account, found bool) {
	r.witness.look(func(view *store.View) {
		for account := range view.Accounts() {
			if account.ID != charter.Treasury && !account.Visitor() {
				oldest = account
				found = true
				return
			}
		}
	})
	return oldest, found
}

// landABoat may have one of the drives at sea unloaded, at one port. It sails on to others.
func (rec *recovery) landABoat() {
	if len(rec.atSea) == 0 || rec.chance(40) {
		return
	}
	i, unloaded := rec.IntN(len(rec.atSea)), false
	rec.anyRegion().anyMember().unload(rec.atSea[i], func() { unloaded = true })
	rec.until(5*second, func() bool { return unloaded })
	if rec.chance(60) {
		rec.atSea = slices.Delete(rec.atSea, i, i+1)
	}
}

func (w *world) awaitAll() {
	if !w.until(60*second, func() bool { return w.allAnswered() && w.allReady() }) {
		w.fail("P6, P9: the network does not answer: %s", w.describe())
	}
}

// lose cuts the region's power with orders in its log, and founds it again from a
// backup or from what one disk held.
func (rec *recovery) lose(r *region) {
	rec.atSea = append(rec.atSea, r.anyMember().load())
	for range rec.IntN(6) {
		r.wish()
	}
	rec.pass(rec.between(0, 4*(rec.settings.Latency+rec.settings.DiskLatency)))
	for _, m := range r.serving() {
		m.crash(true)
	}
	r.kept, r.keptOffsets = pick(rec.world, rec.backups[r]...), r.agreedOffsets()
	if rec.chance(30) {
		r.kept = r.salvageDisks()
	}
	rec.errands = slices.DeleteFunc(rec.errands, func(e *errand) bool {
		if e.region == r {
			e.answer = &replica.Answer{Err: replica.ErrUnknown}
			rec.forgotten = append(rec.forgotten, e)
		}
		return e.region == r
	})
	rec.books.strike(r.id)
	r.restore()
	r.witness.look(func(view *store.View) { r.loss = view.Totals().Loss })
}

// reopen follows the manual, though the trustees may not wait for any other region.
func (rec *recovery) reopen(r *region) {
	fence := r.restartBehindFence()
	rec.landABoat()
	if rec.chance(50) {
		rec.await(r.setCap(r.anyOther(), pick[charter.Amount](rec.world, 0, 40)))
	}
	if rec.chance(70) {
		pick(rec.world, r.anyOther().press, func() { rec.voyage(5 * second) })()
		rec.until(20*second, rec.allAmended)
		rec.landABoat()
		r.correct()
	}
	r.reconcile(order.Reconcile{Fence: fence})
	for _, lost := range rec.forgotten {
		if lost.region == r && rec.chance(30) {
			again := &errand{region: r, signed: lost.signed}
			r.witness.errands[string(replica.ProposeOrders(lost.signed))] = again
			again.send()
		}
	}
	rec.pass(second)
	// Meanwhile stranded exports are being asked about, and answered.
	for range rec.IntN(3) {
		rec.voyage(5 * second)
		r.correct()
	}
}
