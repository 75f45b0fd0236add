package sim

import (
	"fmt"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/courier"
	"kestrelsound.coop/islandline/internal/store"
)

// settle mends everything, and demands that all which was begun be finished.
func (w *world) settle() {
	w.recover()
	w.finishUpgrade()
	w.sailUntil("P8: money is still in flight", w.allSettled)
}

func (w *world) recover() {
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
}

func (w *world) sailUntil(failure string, holds func() bool) {
	const voyages, limit = 20, 40 * second
	began := w.now
	for voyage := 0; !holds(); voyage++ {
		if voyage == voyages || w.now-began >= limit {
			w.fail("%s after %d voyages and %d ms: %s", failure, voyage, w.now-began, w.describe())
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

// mend restarts every node.
func (r *region) mend() {
	r.cuts = nil
	for _, m := range r.members {
		m.dismissSpare()
	}
	for _, m := range r.serving() {
		m.pausedUntil, m.disk.fuse = 0, 0
		m.start()
	}
	r.callOperator()
}

// excuseDead gives the word that a status asks for, if it is true.
func (r *region) excuseDead() {
	if r.inOrdeal { // The word may have been called for before two disks were put back, and the manual then forbids it.
		return
	}
	for _, m := range r.serving() {
		m.later(0, func(b *boot) {
			absent := r.member(charter.NodeID(b.core.Status().CanExcuse))
			if absent != nil && absent.retired && b.core.Excuse(uint64(absent.id)) == nil {
				r.note("dead node excused", m, absent)
			}
		})
	}
}

// callOperator does so only where the rules say that one is needed.
func (r *region) callOperator() {
	r.after(5*second, r.excuseDead)
	r.after(10*second, r.vouchForSoundDisks)
	r.after(20*second, r.excuseRotten)
}

// excuseRotten stops and excuses a node that asks for it, since no other log is as long as its rotten one.
func (r *region) excuseRotten() {
	for _, m := range r.serving() {
		if !r.calm || r.inOrdeal || m.boot == nil || !strings.Contains(m.boot.core.Status().Waiting, fmt.Sprint("excuse node ", m.id)) {
			continue
		}
		r.note("rotten node excused", m)
		m.crash(false)
		r.after(5*second, func() {
			if r.inOrdeal {
				return
			}
			for _, other := range r.serving() {
				other.later(0, func(b *boot) { _ = b.core.Excuse(uint64(m.id)) }) // One that has a leader declines.
			}
		})
		r.after(20*second, m.start)
		return
	}
}

// vouchForSoundDisks is the last resort, for a region in which two nodes are dead or know that
// they have lost their data. Even then, one with a sound mark is promised to need nobody.
func (r *region) vouchForSoundDisks() {
	missing := 0
	for _, m := range r.serving() {
		if m.replacesDead || m.boot != nil && m.boot.core.Status().Trust == consensus.Lost {
			missing++
		}
	}
	if missing < 2 {
		return
	}
	for _, m := range r.serving() {
		m.later(0, func(b *boot) {
			if !m.forgetful && !m.soundMark && b.core.Status().CanVouch {
				b.core.WitnessErased() // No mark comes back once it is calm.
				m.must(b.core.Vouch(), "vouching for a sound disk")
				r.note("disk vouched for", m)
			}
		})
	}
}

func (w *world) allReady() bool {
	for _, r := range w.regions {
		if r.replacing > 0 || !r.leaderCanSeal() || slices.ContainsFunc(r.serving(), func(m *member) bool {
			return m.boot == nil || !m.boot.core.Status().Ready || m.boot.Store.Applied().Index < r.witness.seen || !m.isWhole()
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

// allHeard reports whether boats have brought every amendment to every region.
func (w *world) allHeard() bool {
	return !slices.ContainsFunc(w.regions, func(r *region) bool { return r.witness.Charter().Number < w.charter.Number })
}

func (w *world) allSettled() bool {
	settled := w.allAnswered() && w.allHeard() && w.books.inFlight == 0
	for _, r := range w.regions {
		r.witness.look(func(view *store.View) {
			r.witness.rules.followHalts(view)
			settled = settled && view.Totals().Pending == 0 && len(courier.Unsettled(view.View, r.witness.Charter(), r.id)) == 0
		})
	}
	return settled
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
