package ledger

import (
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// Regions hear of the switch weeks apart, and loads and changes of keys that have no deed may be at sea for longer.
// So each region tells its peers where its records of level 1 end. A purse with no anchor takes any key that one of those lists.

// level1EndTable has a [level1End] for each region that was a peer at the switch.
const level1EndTable Table = 84

// A level1End is the size of each of a peer's streams when it switched, or until it says, the end of that generation.
type level1End [2]uint64

func (e *level1End) code(c *coder) { number(c, &e[certificate.Exports], &e[certificate.Controls]) }

// takeSwitched only ever moves the end back, since a thief may speak before the peer or after it.
func (l *Ledger) takeSwitched(from *peer, at uint64, switched certificate.Switched) {
	var end level1End
	if l.view.get(level1EndTable, key(uint64(from.Region)), &end) {
		end[certificate.Exports] = min(end[certificate.Exports], switched.Exports)
		end[certificate.Controls] = min(end[certificate.Controls], at)
		l.put(level1EndTable, key(uint64(from.Region)), &end)
	}
}

// isOfLevel1 reports whether a purse's home may have said a word before it heard of the switch.
func (l *Ledger) isOfLevel1(purse *Account, w word) bool {
	var end level1End
	return purse.Anchor == charter.Anchor{} && l.view.get(level1EndTable, key(uint64(purse.Home.Region)), &end) && w.index < end[w.kind]
}
