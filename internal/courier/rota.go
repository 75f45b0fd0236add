package courier

import (
	"maps"
	"math/rand/v2"
	"slices"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/spool"
)

// A rota says whose turn it is on a link. It outlasts each call, and the next takes it up at the
// first parcel that did not arrive. So short calls share the link as one long call would, and
// the parcel that was cut off is the first to go on.
type rota struct {
	sources   fairQueue
	ownTurns  [len(spool.ControlFirst)]int // among this region's streams, by kind
	heldTurns map[charter.RegionID]int     // among each source's destinations
	// owed is how many bytes of exports may go before the next parcel of control.
	owed int
}

// A restart forgets the rota. So the first turns are drawn by lot, or else a node that is
// on for only one parcel at a time would always send the same stream's.
func newRota() rota {
	return rota{ownTurns: [...]int{anyTurn(), anyTurn()}}
}

func anyTurn() int { return rand.IntN(1 << 20) }

// heldTurn returns whose turn it is among a source's destinations.
func (r *rota) heldTurn(source charter.RegionID) int {
	if turn, drawn := r.heldTurns[source]; drawn {
		return turn
	}
	return anyTurn()
}

// shuffled settles ties among sources.
func shuffled(sources []charter.RegionID) []charter.RegionID {
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	return sources
}

// clone returns a rota that is ready for use, even from the zero value.
func (r rota) clone() rota {
	heldTurns := make(map[charter.RegionID]int)
	maps.Copy(heldTurns, r.heldTurns)
	r.heldTurns = heldTurns
	r.sources.served = maps.Clone(r.sources.served)
	return r
}

// A turn is a parcel that has had no receipt, and the rota as it was before that was sent.
type turn struct {
	parcel cargo.Span
	before rota
}

// resumeRota goes by a call's first answer, since a cut also loses the receipts of parcels that did arrive.
// A parcel of which the peer has kept nothing gets its turn back only once. It may be longer than
// any call, and would then hold up all the others for ever.
func (s *session) resumeRota(first answer) {
	arrived := cargo.Spans{}
	arrived.Add(first.have...)
	for _, held := range first.held {
		arrived.Add(held.Span)
	}
	for _, cutOff := range s.peer.openTurns {
		if arrived.Covers(cutOff.parcel) {
			continue
		}
		begun := func(parcel sealed) bool { return parcel.Span == cutOff.parcel && first.begun.begins(parcel.frame) }
		if !slices.ContainsFunc(s.peer.unreceipted, begun) {
			if startTogether(cutOff.parcel, s.peer.restarted) {
				s.peer.restarted = cargo.Span{}
				continue
			}
			s.peer.restarted = cutOff.parcel
		}
		s.rota = cutOff.before.clone()
		return
	}
}

// startTogether leaves out the ends, since a parcel that is sealed again may have more records or fewer.
func startTogether(a, b cargo.Span) bool {
	return a.Stream == b.Stream && a.Records.First == b.Records.First
}

// keepRota is due when a call ends.
func (s *session) keepRota() {
	if s.welcomed {
		s.peer.rota, s.peer.openTurns = s.rota, s.openTurns
	}
}
