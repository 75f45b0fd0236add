package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// Pauses are the links that operators have switched off. They move no money, and
// are in the books only so that whichever node comes to lead has heard of them.
type Pauses struct {
	// Changes counts the changes that led to these.
	Changes uint64
	All     bool
	// Except lists the peers whose links are the other way.
	Except []charter.RegionID
}

func (p *Pauses) code(c *coder) {
	number(c, &p.Changes)
	c.flag(&p.All)
	list(c, &p.Except, func(peer *charter.RegionID) { number(c, peer) })
}

// Covers reports whether the link to a peer is paused.
func (p Pauses) Covers(peer charter.RegionID) bool { return p.All != slices.Contains(p.Except, peer) }

// Pauses returns which links are paused. The caller may keep them.
func (l *Ledger) Pauses() Pauses { return l.offices.pauses }

// SetPaused pauses or resumes the links to the peers named, or else all. It does
// so only after exactly that many changes, so that a pause which consensus
// delivers twice cannot undo the resumption that followed it.
func (l *Ledger) SetPaused(afterChanges uint64, paused bool, peers []charter.RegionID) (done bool) {
	pauses := l.offices.pauses
	pauses.Except = slices.Clone(pauses.Except)
	if pauses.Changes != afterChanges {
		return false
	}
	if pauses.Changes++; len(peers) == 0 {
		pauses.All, pauses.Except = paused, nil
	}
	for _, peer := range peers {
		pauses.Except = slices.DeleteFunc(pauses.Except, func(other charter.RegionID) bool { return other == peer })
		if paused != pauses.All {
			pauses.Except = append(pauses.Except, peer)
		}
	}
	l.offices.pauses = pauses
	l.put(pausesTable, key(0), &pauses)
	return true
}
