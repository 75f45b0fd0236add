package losses

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// judgeRecalled demands that a purse holds nothing from its recall until its next load, whatever is paid or returned to it.
// So too if she sent it home from there.
func (w *world) judgeRecalled() {
	asked := lastStep(slices.DeleteFunc(w.all("ask", "home"), func(t told) bool {
		return !w.remembers(t) || t.verb == "home" && !t.afterEveryLoad
	}))
	if !w.forwards() || asked <= lastStep(w.all("load", "allow")) {
		return
	}
	var stays charter.Amount
	// A forged load that the trustees let stand may name a later trip than any recall that home signed before its cure.
	if cured := lastStep(w.all("cure")); w.thief.waived && (cured == 0 || asked < cured) {
		stays = w.thief.minted
	}
	purses, _ := w.purses()
	for _, purse := range purses {
		demand(w.balance(purse) <= stays, "purse: money is stranded in it after a recall", purse.Account, w.balance(purse))
	}
}

// forwards reports whether recalled purses are held to that rule.
func (w *world) forwards() bool { return w.Founding.Level >= charter.GateRecalledPursesForward }

// lastLoadSeen returns the step of the last load that her wallet shows as arrived, or zero.
func (w *world) lastLoadSeen() int {
	return lastStep(slices.DeleteFunc(w.all("load"), func(t told) bool {
		arrived, _ := w.shown(t, holder)
		return !arrived
	}))
}

// givenSinceLoaded returns the gifts to a purse that had been loaded since its last recall. No repeat of that may take them.
// A holder that went back unawares may have taken a gift while it knew of no such load.
func (w *world) givenSinceLoaded() (gifts []told) {
	if f := w.fate(holder); !w.forwards() || f.rolledBack || f.robbed {
		return nil
	}
	asked := lastStep(w.all("ask"))
	for _, load := range w.all("load") {
		arrived, _ := w.shown(load, holder)
		if stands := arrived || w.fate(holder).lastSetback < load.step; !stands || load.byThief || load.step < asked {
			continue
		}
		for _, gift := range w.all("gift") {
			if arrived, _ := w.shown(gift, holder); arrived && gift.afterLoad == load.step {
				gifts = append(gifts, gift)
			}
		}
	}
	return gifts
}
