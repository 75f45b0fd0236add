package audit

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A firstSignature is a registrar's on a recovery that she left in a note.
type firstSignature struct {
	recovery order.ID // its digest
	by       charter.Key
}

// handovers knows each note by its place among the treasury's orders.
type handovers struct {
	noteOf map[firstSignature]uint64
	last   map[charter.AccountID]uint64
}

func newHandovers() handovers {
	return handovers{noteOf: map[firstSignature]uint64{}, last: map[charter.AccountID]uint64{}}
}

func (d *deep) registrarsAmong(signers []charter.Key) []charter.Key {
	home := d.serving()
	return slices.DeleteFunc(slices.Clone(signers), func(key charter.Key) bool { return home == nil || !slices.Contains(home.Registrars, key) })
}

func (d *deep) noteHandover(note order.Note, signers []charter.Key) {
	registrars := d.registrarsAmong(signers)
	if note.Errand != order.Recovery && note.Errand != order.Inheritance || len(registrars) == 0 {
		return
	}
	d.handovers.last[note.Account] = d.official
	if draft, err := order.Parse(note.Draft); err == nil && draft.Seen.IsZero() && d.atLevel3() {
		d.handovers.noteOf[firstSignature{draft.Digest(), registrars[0]}] = d.official
	}
}

func (d *deep) checkFirstSignature(r *ruling, account charter.AccountID, signers []charter.Key) {
	standing, replaced := map[charter.Key]bool{}, false
	for _, key := range d.registrarsAmong(signers) {
		if note, noted := d.handovers.noteOf[firstSignature{r.Digest(), key}]; noted && note != d.handovers.last[account] {
			replaced = true
		} else {
			standing[key] = true
		}
	}
	d.forbid(r, replaced && len(standing) < order.RecoveryQuorum, "its first signature had been replaced")
}
