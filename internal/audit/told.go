package audit

import (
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
	unmatched []certificate.VisitorChange // the history has yet to reach these
	last      certificate.VisitorChange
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
	return sameKeys(told.Keys, a.keys) && told.Frozen == a.frozen
}

// readBriefings comes before the history.
func (d *deep) readBriefings() {
	for _, peer := range d.view.Peers() {
		for generation := range peer.Generation + 1 {
			for record := range d.view.Told(peer.Region, generation) {
				if change, is := record.(certificate.VisitorChange); is {
					d.brief(peer.Region, change)
				}
			}
		}
	}
}

func (d *deep) brief(peer charter.RegionID, change certificate.VisitorChange) {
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
	b.last = change
}

// noteLoad matters if the region is told nothing more, and so goes on believing the load.
func (a *account) noteLoad(peer charter.RegionID) {
	if a.briefingOf(peer) == nil {
		a.briefings = append(a.briefings, &briefing{peer: peer, last: certificate.VisitorChange{Keys: slices.Clone(a.keys)}})
	}
}

// passBriefings must be called before each change to an account's keys, and each freeze or thaw.
func (a *account) passBriefings() {
	for _, b := range a.briefings {
		for len(b.unmatched) > 0 && a.is(b.unmatched[0]) {
			b.unmatched = b.unmatched[1:]
		}
	}
}

func (d *deep) checkBriefings(a *account) {
	a.passBriefings()
	for _, b := range a.briefings {
		switch {
		case len(b.unmatched) > 0:
			d.find(ForgedAccount, "region %d was told of keys or a state that account %d did not then have", b.peer, a.row.ID)
		case !a.is(b.last):
			d.find(ForgedAccount, "region %d was not told of a change to the keys or the state of account %d", b.peer, a.row.ID)
		}
	}
}
