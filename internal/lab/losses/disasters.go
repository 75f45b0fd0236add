package losses

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
)

type backup struct {
	books      *ledgertest.Books
	made       charter.Time
	generation uint32
	fenced     bool
	told       []told
	older      *backup
}

func (w *world) backUp() (changed bool) {
	for _, r := range w.Ledgers {
		f := w.fate(r.ID)
		if f.backup == nil || f.backup.books.Revision() != r.Books.Revision() {
			f.backup = &backup{r.Books.Clone(), w.Now, w.Charter.Region(r.ID).Generation, r.Fence().Up, slices.Clone(w.told), f.backup}
			changed = true
		}
	}
	return changed
}

func (w *world) closeVolume(r *ledgertest.Region) bool {
	r.CloseVolume(r.OpenVolume())
	return true
}

// goBack puts a region's books back to a backup.
func (w *world) goBack(r *ledgertest.Region, to *backup) {
	r.Restart(to.books.Clone())
	w.fate(r.ID).setbacks++
	w.fate(r.ID).lastSetback = w.step
	r.Activate() // The backup may be older than that.
	if r.ID != holder {
		return
	}
	for i := range w.told {
		if w.told[i].heard = false; i < len(to.told) {
			w.told[i].heard = to.told[i].heard
		}
	}
}

// restore leaves the region behind its fence.
func (w *world) restore(r *ledgertest.Region) bool { return w.restoreFrom(r, w.fate(r.ID).backup) }

// reopenFromOlder passes over the newest backup, so a later restore may remember what this one forgets.
func (w *world) reopenFromOlder(r *ledgertest.Region) bool {
	older := w.fate(r.ID).backup.older
	return older != nil && w.restoreFrom(r, older) && w.liftFence(r)
}

func (w *world) restoreFrom(r *ledgertest.Region, from *backup) bool {
	w.goBack(r, from)
	r.PutUpFence()
	w.hear(r)
	r.NumberFence(uint64(w.Now))
	return w.restart(r)
}

// restart begins a generation, as the trustees do after a restore or a fork.
func (w *world) restart(r *ledgertest.Region) bool {
	w.announce(r, w.NewGeneration(r.ID))
	w.fate(r.ID).lost, w.fate(r.ID).forked = true, false
	return true
}

// mayGoBack reports whether a region could run on from its backup with no fence, and lose something by that.
func (w *world) mayGoBack(r *ledgertest.Region) bool {
	b := w.fate(r.ID).backup
	return !b.fenced && b.generation == w.Charter.Region(r.ID).Generation && b.books.Revision() != r.Books.Revision()
}

// rollBack goes back to old disks, and nobody notices.
func (w *world) rollBack(r *ledgertest.Region) bool {
	if !w.mayGoBack(r) {
		return false
	}
	w.goBack(r, w.fate(r.ID).backup)
	w.fate(r.ID).forked, w.fate(r.ID).rolledBack = true, true
	w.fate(r.ID).rollbacks++
	return true
}

// unmaskCopy reveals that all which a region did since its backup was done by a thief's copy of it.
func (w *world) unmaskCopy(r *ledgertest.Region) bool {
	if !w.mayGoBack(r) {
		return false
	}
	f := w.fate(r.ID)
	for i, t := range w.told {
		if t.signed != nil && t.signed.Region == r.ID && w.remembers(t) && !f.backup.books.Used(t.signed.Account, t.signed.ID) {
			w.told[i].byThief = true
		}
	}
	w.goBack(r, w.fate(r.ID).backup)
	f.robbedSince = min(cmp.Or(f.robbedSince, w.Now), f.backup.made)
	return w.cure(r)
}

// cure is the trustees' answer to stolen keys. They end a fork first, since a cure says that nothing was forgotten.
func (w *world) cure(r *ledgertest.Region) bool {
	f := w.fate(r.ID)
	if f.forked {
		w.restart(r)
	}
	w.announce(r, w.CureSince(r.ID, cmp.Or(f.robbedSince, w.Now)))
	f.robbed, f.robbedSince = true, 0
	if r.ID == home {
		w.told = append(w.told, told{verb: "cure", step: w.step})
	}
	return true
}

// troubled reports whether anything has happened that calls for the runbook.
func (w *world) troubled() bool {
	return slices.ContainsFunc(w.fates, func(f fate) bool { return f.lost || f.robbed || f.forked || f.robbedSince != 0 })
}
