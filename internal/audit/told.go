package audit

import (
	"maps"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// Whoever can tell another region of an account's keys can spend its purse there. So
// what each was told must be states that the account really had, in the order that it
// had them, and the last must be the state that it is in.

// A briefing is what one region has been told of one account.
type briefing struct {
	peer      charter.RegionID
	begun     bool     // the account has had a purse there, and so its changes are told
	unmatched []toldAt // the history has yet to reach these
	last      certificate.VisitorChange
	// matched is the size of the control stream after the last change that the history has
	// reached, and outdated is that after the last that the history has left behind.
	matched, outdated uint64
	believed          certificate.VisitorChange // the last that it has reached
}

type toldAt struct {
	certificate.VisitorChange
	index uint64
}

func (a *account) briefingOf(peer charter.RegionID) *briefing {
	for _, b := range a.briefings {
		if b.peer == peer {
			return b
		}
	}
	return nil
}

func (a *account) is(told certificate.VisitorChange) bool {
	sameLimit := told.Anchor.IsZero() || told.Limit == a.limit
	confined := among(told.Confined.Among(told.Keys), a.confined) // A word from before level 4 names none.
	return sameLimit && confined && sameKeys(told.Keys, a.keys) && told.Frozen == a.frozen && a.hasRevoked(told.Revoked)
}

// hasRevoked reports whether some keys are all revoked, and lack none that could spend. Once the
// account has had more than a word can name, a list will do that is too long to pass for whole.
func (a *account) hasRevoked(named []charter.KeyHash) bool {
	for _, hash := range named {
		if _, revoked := a.revoked[hash]; !revoked {
			return false
		}
	}
	if len(named) > certificate.MaxRevoked && len(a.keys)+len(a.readers)+len(a.revoked) >= certificate.MaxKeysEver {
		return true
	}
	for hash, was := range a.revoked {
		if was.couldSpend && !slices.Contains(named, hash) {
			return false
		}
	}
	return true
}

// readBriefings comes before the history.
func (d *deep) readBriefings() {
	for _, peer := range d.view.Peers() {
		for generation := range peer.Generation + 1 {
			index := certificate.Floor(generation)
			for record := range d.view.Told(peer.Region, generation) {
				switch record := record.(type) {
				case certificate.VisitorChange:
					d.brief(peer.Region, toldAt{record, index})
				case certificate.RevocationReport:
					d.noteToldReport(peer.Region, index, record)
				}
				index++
			}
			d.tradeWith(peer.Region).controlsMade[generation] = index
		}
	}
}

func (d *deep) brief(peer charter.RegionID, change toldAt) {
	a := d.row(change.Home)
	if a == nil {
		d.find(ForgedAccount, "region %d was told the keys of account %d, which does not exist", peer, change.Home)
		return
	}
	if a.briefingOf(peer) == nil {
		a.briefings = append(a.briefings, &briefing{peer: peer})
	}
	b := a.briefingOf(peer)
	b.unmatched = append(b.unmatched, change)
	b.last = change.VisitorChange
}

// noteLoad matters if the region is told nothing more, and so goes on believing the load.
func (a *account) noteLoad(peer charter.RegionID) {
	if a.briefingOf(peer) == nil {
		load := certificate.VisitorChange{Keys: slices.Clone(a.keys), Revoked: slices.Collect(maps.Keys(a.revoked))}
		load.Confined = certificate.PlacesOf(a.keys, a.isConfined)
		a.briefings = append(a.briefings, &briefing{peer: peer, last: load})
	}
	a.notePurse(peer)
}

func (a *account) notePurse(peer charter.RegionID) {
	if b := a.briefingOf(peer); b != nil {
		b.begun = true
	}
}

// passBriefings must be called before each change to an account's keys or limit, and each freeze or thaw.
func (a *account) passBriefings() {
	for _, b := range a.briefings {
		if !a.is(b.believed) {
			b.outdated = b.matched
		}
		for b.begun && len(b.unmatched) > 0 && a.is(b.unmatched[0].VisitorChange) {
			b.believed = b.unmatched[0].VisitorChange
			b.matched = b.unmatched[0].index + 1
			b.unmatched = b.unmatched[1:]
		}
	}
}

// checkKeysAsOf holds a load to its place among the changes that its purse was told of.
// Too high, it would make the purse ignore later revocations. Too low, it would let an old key back.
func (d *deep) checkKeysAsOf(peer charter.RegionID, index uint64, load certificate.Export) {
	lowest := certificate.Floor(generationOf(index))
	highest := d.tradeWith(peer).controlsMade[generationOf(index)]
	if a := d.account(load.Payer); a != nil && a.briefingOf(peer) != nil {
		a.passBriefings()
		b := a.briefingOf(peer)
		lowest = max(lowest, b.outdated)
		if len(b.unmatched) > 0 {
			highest = min(highest, b.unmatched[0].index)
		}
	}
	if load.KeysAsOf < lowest || load.KeysAsOf > highest {
		d.find(UnorderedEntry, "export %d to region %d misstates when its keys were those of account %d", index, peer, load.Payer)
	}
}

func (d *deep) checkBriefings(a *account) {
	a.passBriefings()
	for _, b := range a.briefings {
		switch {
		case len(b.unmatched) > 0:
			d.find(ForgedAccount, "region %d was told of keys or a state that account %d did not then have", b.peer, a.row.ID)
		case !a.is(b.last), d.hidesConfinement(a, b.last):
			d.find(ForgedAccount, "region %d was not told of a change to the keys or the state of account %d", b.peer, a.row.ID)
		}
	}
}
