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

// A disaster is the last act: regions lose their past, one after another, while
// boats are at sea, and the trustees put it right with the product's own sums.
type disaster struct {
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
	d := &disaster{world: w, backups: map[*region][][]byte{}}
	d.mingle()
	for _, r := range w.regions {
		if w.chance(50) {
			w.await(r.issue(opening)) // so that the treasury has something to stand in with
		}
		d.backUp(r)
	}
	stricken := w.anyRegion()
	for disasters := w.between(1, 3); disasters > 0; disasters-- {
		if w.chance(40) {
			d.spendAGiftAbroad(stricken)
		}
		d.mingle()
		d.lose(stricken)
		d.reopen(stricken)
		if w.chance(50) {
			d.backUp(w.anyRegion())
		}
		stricken = pick(w, stricken, w.anyRegion())
	}
	for len(d.atSea) > 0 {
		d.landABoat()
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

func (d *disaster) backUp(r *region) {
	d.awaitAll()
	d.backups[r] = append(d.backups[r], r.takeBackup(r.anyMember().boot.Store))
}

// mingle lets members trade while only some of the boats come in.
func (d *disaster) mingle() {
	r := d.anyRegion()
	d.payAlong(route{r, r.anyOther()})
	if d.chance(40) { // If this is forgotten, not even the treasury can pay it back.
		d.await(r.issue(50 * opening))
		windfall := order.Pay{To: charter.Address{Region: r.anyOther().id, Account: 1}, Amount: 50 * opening}
		d.await(r.give(charter.Treasury, windfall, d.network.Regions[r.id].Treasurer))
	}
	for range d.between(1, 4) {
		for range d.IntN(12) {
			d.anyRegion().wish()
		}
		d.pass(second / 4)
		if d.chance(60) {
			d.voyage(5 * second)
		}
		d.atSea = append(d.atSea, d.anyRegion().anyMember().load())
		d.landABoat()
	}
	d.awaitAll()
}

// spendAGiftAbroad has a member export more than any backup says that they had.
func (d *disaster) spendAGiftAbroad(r *region) {
	const gift = 20 * opening
	member, found := r.oldestMember()
	if !found {
		return
	}
	d.await(r.issue(gift))
	d.await(r.give(charter.Treasury, order.Pay{To: charter.Address{Region: r.id, Account: member.ID}, Amount: gift}, d.network.Regions[r.id].Treasurer))
	d.await(r.give(member.ID, order.Pay{To: charter.Address{Region: r.anyOther().id}, Amount: gift}, r.secretOf(member)))
	d.voyage(5 * second)
}

// oldestMember may find none: a region can be restored from before it opened any account.
func (r *region) oldestMember() (oldest ledger.Account, found bool) {
	r.witness.look(func(view *store.View) {
		for account := range view.Accounts() {
			if account.ID != charter.Treasury && !account.Visitor() && !account.Unclaimed() {
				oldest = account
				found = true
				return
			}
		}
	})
	return oldest, found
}

// landABoat may have one of the drives at sea unloaded, at one port. It sails on to others.
func (d *disaster) landABoat() {
	if len(d.atSea) == 0 || d.chance(40) {
		return
	}
	i, unloaded := d.IntN(len(d.atSea)), false
	d.anyRegion().anyMember().unload(d.atSea[i], func() { unloaded = true })
	d.until(5*second, func() bool { return unloaded })
	if d.chance(60) {
		d.atSea = slices.Delete(d.atSea, i, i+1)
	}
}

func (w *world) awaitAll() {
	if !w.until(60*second, func() bool { return w.allAnswered() && w.allReady() }) {
		w.fail("P6, P9: the network does not answer: %s", w.describe())
	}
}

// lose cuts the region's power with orders in its log, and founds it again from a
// backup or from what one disk held.
func (d *disaster) lose(r *region) {
	d.atSea = append(d.atSea, r.anyMember().load())
	for range d.IntN(6) {
		r.wish()
	}
	d.pass(d.between(0, 4*(d.settings.Latency+d.settings.DiskLatency)))
	for _, m := range r.serving() {
		m.crash(true)
	}
	r.kept, r.keptOffsets = pick(d.world, d.backups[r]...), r.agreedOffsets()
	if d.chance(30) {
		r.kept = r.salvageDisks()
	}
	d.errands = slices.DeleteFunc(d.errands, func(e *errand) bool {
		if e.region == r {
			e.answer = &replica.Answer{Err: replica.ErrUnknown}
			d.forgotten = append(d.forgotten, e)
		}
		return e.region == r
	})
	d.books.strike(r.id)
	r.restore()
	r.witness.look(func(view *store.View) { r.loss = view.Totals().Loss })
}

// reopen follows the manual, though the trustees may not wait for any other region.
func (d *disaster) reopen(r *region) {
	fence := r.restartBehindFence()
	d.landABoat()
	if d.chance(50) {
		d.await(r.setCap(r.anyOther(), pick[charter.Amount](d.world, 0, 40)))
	}
	if d.chance(70) {
		pick(d.world, r.anyOther().press, func() { d.voyage(5 * second) })()
		d.until(20*second, d.allAmended)
		d.landABoat()
		r.correct()
	}
	r.reconcile(order.Reconcile{Fence: fence})
	for _, lost := range d.forgotten {
		if lost.region == r && d.chance(30) {
			again := &errand{region: r, signed: lost.signed}
			r.witness.errands[string(replica.ProposeOrders(lost.signed))] = again
			again.send()
		}
	}
	d.pass(second)
	// Meanwhile stranded exports are being asked about, and answered.
	for range d.IntN(3) {
		d.voyage(5 * second)
		r.correct()
	}
}
