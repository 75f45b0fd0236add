package courier

import (
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/ledger"
)

// Each parcel of exports brings one of outcomes back, as long as itself, and no payee waits for that.
// Between them they would fill the terminal of a region that trades with everyone. So outcomes give way.

const (
	// outcomeLinger holds two hundred peers' outcomes to a tenth of a terminal, each way.
	outcomeLinger = 10 * time.Second
	// Over fewOutcomes records are worth a parcel at any time.
	fewOutcomes = firstParcelRecords
)

// areFewOutcomes reports whether that is all that is lacking of a stream of control.
func areFewOutcomes(view ledger.View, lacking []cargo.Span) bool {
	stream := lacking[0].Stream
	rest := certificate.Interval{First: lacking[0].Records.First, End: view.Size(stream)}
	return stream.Kind == certificate.Controls && rest.Len() <= fewOutcomes && view.AreOutcomes(stream.Destination, rest)
}

// gathersOutcomes reports whether what is lacking of a stream is to wait for more. The first outcome
// after a lull never does, and nor does any in a window or a small network, where few links are up.
func (s *session) gathersOutcomes(view ledger.View, lacking []cargo.Span) bool {
	stream, now := lacking[0].Stream, time.Now()
	return s.isCrowded.Load() && stream.Destination == s.peer.region && now.Sub(s.controlSentAt) < outcomeLinger &&
		lacking[0].Records.First >= s.checkpoints[stream].Size && areFewOutcomes(view, lacking) &&
		!s.reached(now, s.controlSentAt.Add(outcomeLinger))
}

// awaitsOnlyOutcomes reports whether no member waits for a call to a peer. It may be asked only by the peer's keeper.
func (c *Courier) awaitsOnlyOutcomes(p *peer) (only bool) {
	_ = c.node.ViewStale(func(view ledger.View) error { // A node that cannot read has stopped, and says why.
		exports := certificate.Stream{Source: c.node.Region(), Destination: p.region}
		control := p.last.cleared.Lacking(unsettledIn(view, controlOf(exports)))
		only = len(p.last.cleared.Lacking(unsettledIn(view, exports))) == 0 && (len(control) == 0 || areFewOutcomes(view, control))
		return nil
	})
	return only && len(c.spool.SourcesFor(p.region)) == 0
}

// putsOffCall reports whether a call that would bring only outcomes is to wait. It would come just as the peer's terminal
// is fullest, if that is opening many. It may be asked only by the peer's keeper, which asks again within [reconsiderEvery].
func (c *Courier) putsOffCall(p *peer, records uint64) bool {
	if records == 0 || !c.isCrowded.Load() || !c.awaitsOnlyOutcomes(p) {
		p.outcomesSince = time.Time{}
		return false
	}
	if p.outcomesSince.IsZero() {
		p.outcomesSince = time.Now()
	}
	return time.Since(p.outcomesSince) < outcomeLinger
}
