package courier

import (
	"time"

	"kestrelsound.coop/islandline/charter"
)

// A patience is how long a peer's reply is awaited. It doubles whenever one is late, since the peer may share its
// terminal with forty others. But its node may as well have hung, so another node starts afresh, and prompt replies undo it.
type patience struct {
	least time.Duration

	// late is the node that was last late, and extended is what that one is given.
	late     charter.NodeID
	extended time.Duration
	// slowest is the longest wait for a reply while its calls have stood for so long.
	watched, slowest time.Duration
}

// patienceMargin is how many times the slowest recent reply is still awaited, once patience comes down.
const patienceMargin = 4

func (p *patience) with(node charter.NodeID) time.Duration {
	if node != p.late {
		return p.least
	}
	return max(p.extended, p.least)
}

func (p *patience) noteLate(node charter.NodeID) {
	*p = patience{least: p.least, late: node, extended: min(2*p.with(node), mostPatience)}
}

// noteReply takes how long a reply was awaited, and how long its call has stood since the one before. It watches
// for as long as it would wait, or else the prompt answers that begin each call would outweigh a slow parcel.
func (p *patience) noteReply(node charter.NodeID, waited, stood time.Duration) {
	if node != p.late {
		return
	}
	p.watched += stood
	p.slowest = max(p.slowest, waited)
	if p.watched >= p.extended {
		p.extended = min(p.extended, patienceMargin*p.slowest)
		p.watched, p.slowest = 0, 0
	}
}
