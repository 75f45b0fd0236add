package ledger

import (
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// Releasable reports whether Release has work to do.
func (l *Ledger) Releasable() bool { return l.ReleasableFrom(anySource) }

// Sources says whose waiting exports a release may let in.
type Sources func(charter.RegionID) bool

func anySource(charter.RegionID) bool { return true }

// Only returns the Sources that are listed.
func Only(listed []charter.RegionID) Sources {
	return func(source charter.RegionID) bool { return slices.Contains(listed, source) }
}

// ReleasableFrom reports whether ReleaseFrom has work to do.
func (l *Ledger) ReleasableFrom(sources Sources) bool {
	if l.summary.Fence.Up || l.summary.Fence.Hold.On() {
		return false
	}
	hasWork := func(p *peer) bool { return l.releasable(p, sources) }
	return l.summary.Unretired != 0 || slices.ContainsFunc(l.exchange.peers, hasWork) || slices.ContainsFunc(l.exchange.peers, (*peer).mayShelve)
}

func (l *Ledger) releasable(p *peer, sources Sources) bool {
	return p.unrestated != 0 || !p.unasked.Empty() || l.hasSweepsDue(p) || p.mayAdmit() && sources(p.Region)
}

// Release takes one short step through work that would hold up payments if it
// were done at once: retiring or restating purses, asking about stranded exports, sweeping purses,
// importing exports that waited for room under a cap, and last, shelving what has settled.
// Its only error is a *[Wanted]. It opens none of the archived slices that are lost: see refuseLost.
func (l *Ledger) Release(now charter.Time, lost ...uint64) (Counts, error) {
	return l.ReleaseFrom(now, anySource, lost...)
}

// ReleaseFrom is Release, but the exports of other sources go on waiting.
func (l *Ledger) ReleaseFrom(now charter.Time, sources Sources, lost ...uint64) (Counts, error) {
	if !l.ReleasableFrom(sources) {
		return Counts{}, nil
	}
	l.now = now
	if l.summary.Unretired != 0 { // It goes first, since it ends, and a peer's work may not.
		l.retireOldPurses()
		return Counts{}, nil
	}
	next := l.nextToRelease(sources)
	if next == nil {
		l.shelve(l.exchange.peers[slices.IndexFunc(l.exchange.peers, (*peer).mayShelve)])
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
func (l *Ledger) nextToRelease(sources Sources) *peer {
	first, _ := l.seekPeer(l.summary.LastReleased + 1)
	for i := range l.exchange.peers {
		if p := l.exchange.peers[(first+i)%len(l.exchange.peers)]; l.releasable(p, sources) {
			return p
		}
	}
	return nil
}

// An Inbound is what has come of a source's control, and what is known to be missing.
type Inbound struct {
	Source charter.RegionID
	// Admissible is set if a release would now judge some of its waiting exports.
	Admissible bool
	// Written is the control that the source is known to have written in this generation, by its newest
	// statement, its longest checkpoint or the last record to have come. Any that is not Received may hold a cancel.
	Written  certificate.Interval
	Received certificate.Intervals
}

// Inbound lists every source, or none if no exports are admissible.
func (v View) Inbound() (sources []Inbound) {
	peers := v.Peers()
	if !slices.ContainsFunc(peers, func(p Peer) bool { return p.mayAdmit() }) {
		return nil
	}
	for _, p := range peers {
		sources = append(sources, v.inbound(&p))
	}
	return sources
}

// InboundFrom is Inbound for one source, whether or not any exports are admissible.
func (v View) InboundFrom(source charter.RegionID) Inbound {
	p, _ := v.Peer(source)
	return v.inbound(&p)
}

func (v View) inbound(p *Peer) Inbound {
	written := certificate.Interval{First: p.floor(), End: p.floor()}
	if said := v.SaidBy(p.Region); said != nil && said.Generation == p.Generation {
		written.End = max(written.End, said.ControlsMade)
	}
	checkpoint, _ := v.longest(p, certificate.Controls, keysInForce)
	written.End = max(written.End, checkpoint.Size)
	received := v.Received(certificate.Stream{Source: p.Region, Kind: certificate.Controls})
	for records := range received.All() {
		written.End = max(written.End, records.End)
	}
	return Inbound{p.Region, p.mayAdmit(), written, received}
}
