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
	return slices.ContainsFunc(l.peers, l.releasable) || slices.ContainsFunc(l.peers, (*peer).mayShelve)
}

func (l *Ledger) releasable(p *peer) bool {
	return p.unrestated != 0 || !p.unasked.Empty() || l.hasSweepsDue(p) || p.mayAdmit()
}

// Release takes one short step through work that would hold up payments if it
// were done at once: restating purses, asking about stranded exports, sweeping purses,
// importing exports that waited for room under a cap, and last, shelving what has settled.
// Its only error is a *[Wanted]. Exports that wait in the archived slices which are lost go on waiting.
func (l *Ledger) Release(now charter.Time, lost ...uint64) (Counts, error) {
	if !l.Releasable() {
		return Counts{}, nil
	}
	l.now = now
	next := l.nextToRelease()
	if next == nil {
		l.shelve(l.peers[slices.IndexFunc(l.peers, (*peer).mayShelve)])
		return Counts{}, nil
	}
	var counts Counts
	switch {
	case next.unrestated != 0:
		l.restatePurses(next)
	case !next.unasked.Empty():
		l.askStranded(next)
	case l.hasSweepsDue(next):
		l.sweepQueued(next)
	default:
		var err error
		if counts, err = l.admitWaiting(next, lost); err != nil {
			return Counts{}, err
		}
	}
	l.summary.LastReleased = next.Region
	return counts, nil
}

// nextToRelease serves peers by turns, since one of them can make its own work endless.
func (l *Ledger) nextToRelease() *peer {
	first, _ := l.seekPeer(l.summary.LastReleased + 1)
	for i := range l.peers {
		if p := l.peers[(first+i)%len(l.peers)]; l.releasable(p) {
			return p
		}
	}
	return nil
}
