package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// Releasable reports whether Release has work to do.
func (l *Ledger) Releasable() bool {
	if l.summary.Fence.Up || l.summary.Fence.Hold.On() {
		return false
	}
	return slices.ContainsFunc(l.peers, (*peer).releasable) || slices.ContainsFunc(l.peers, (*peer).mayShelve)
}

func (p *peer) releasable() bool { return p.unrestated != 0 || !p.unasked.Empty() || p.mayAdmit() }

// Release takes one short step through work that would hold up payments if it
// were done at once: restating purses, asking about stranded exports, importing those
// that waited for room under a cap, and last, shelving what has settled.
// Its only error is a *[Wanted].
func (l *Ledger) Release(now charter.Time) (Counts, error) {
	if !l.Releasable() {
		return Counts{}, nil
	}
	l.now = now
	at := slices.IndexFunc(l.peers, (*peer).releasable)
	if at < 0 {
		l.shelve(l.peers[slices.IndexFunc(l.peers, (*peer).mayShelve)])
		return Counts{}, nil
	}
	switch next := l.peers[at]; {
	case next.unrestated != 0:
		l.restatePurses(next)
	case !next.unasked.Empty():
		l.askStranded(next)
	default:
		return l.admitWaiting(next)
	}
	return Counts{}, nil
}
