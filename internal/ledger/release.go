package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// Releasable reports whether Release has work to do.
func (l *Ledger) Releasable() bool {
	return !l.summary.Fence.Up && slices.ContainsFunc(l.peers, (*peer).releasable)
}

func (p *peer) releasable() bool { return p.unrestated != 0 || !p.unasked.Empty() || p.mayAdmit() }

// Release takes one short step through work that would hold up payments if it
// were done at once: restating purses, asking about stranded exports, and importing
// those that waited for room under a cap.
func (l *Ledger) Release(now charter.Time) Counts {
	if !l.Releasable() {
		return Counts{}
	}
	l.now = now
	next := l.peers[slices.IndexFunc(l.peers, (*peer).releasable)]
	switch {
	case next.unrestated != 0:
		l.restatePurses(next)
	case !next.unasked.Empty():
		l.askStranded(next)
	default:
		return l.admitWaiting(next)
	}
	return Counts{}
}
