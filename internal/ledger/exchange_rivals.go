package ledger

import (
	"errors"
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// A Rival is an amendment that the trustees signed for another branch of the
// charter than this region's. It changes nothing here, but the regions that
// applied it disagree with this one about who holds which key.
type Rival struct {
	Number uint64
	Time   charter.Time // when this region was first shown it
	Raw    []byte
}

func (r *Rival) code(c *coder) {
	number(c, &r.Number)
	number(c, &r.Time)
	c.bytes(&r.Raw)
}

// keepRival keeps the first rival of each number, which is evidence enough.
func (l *Ledger) keepRival(raw []byte) {
	amendment, _ := charter.ReadAmendment(raw) // Amend has read it once.
	if !l.view.HoldsRival(amendment.Number) {
		l.put(charterTable, key(amendment.Number), &Rival{amendment.Number, l.now, raw})
	}
}

// HoldsRival reports whether a rival of that number is kept.
func (v View) HoldsRival(number uint64) bool { return v.Get(charterTable, key(number)) != nil }

// Rivals returns the evidence of every fork that a charter has not mended.
func (v View) Rivals(held *charter.Charter) []Rival {
	return slices.Collect(rows[Rival](v, charterTable, key(max(1, held.Mended)), nil))
}

// ErrDisplacedHasRun rejects an amendment that displaces a region which has been heard from. Its streams cannot become another's.
var ErrDisplacedHasRun = errors.New("that amendment gives away the id of a region that has run")

func (l *Ledger) checkDisplacement(amended *charter.Charter) error {
	return checkDisplacement(amended, l.summary, func(id charter.RegionID) bool { return l.peer(id) != nil && l.peer(id).LastHeard != 0 })
}

// CheckDisplacement spares the log an amendment that the ledger would reject with [ErrDisplacedHasRun].
func (v View) CheckDisplacement(amended *charter.Charter) error {
	return checkDisplacement(amended, v.summary(), func(id charter.RegionID) bool {
		peer, _ := v.Peer(id)
		return peer.LastHeard != 0
	})
}

func checkDisplacement(amended *charter.Charter, own summary, heardFrom func(charter.RegionID) bool) error {
	if loser := amended.Displaced(); loser != nil && (heardFrom(loser.ID) || loser.ID == own.Region && own.Official+own.Archived > 0) {
		return ErrDisplacedHasRun
	}
	return nil
}
