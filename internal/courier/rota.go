package courier

import (
	"maps"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/courier/spool"
)

// A rota says whose turn it is on a link. It outlasts each call, and the next takes it up at the
// first parcel that got no receipt. So short calls share the link as one long call would, and
// the parcel that was cut off is the first to go on.
type rota struct {
	sources   fairQueue
	ownTurns  [len(spool.ControlFirst)]int // among this region's streams, by kind
	heldTurns map[charter.RegionID]int     // among each source's destinations
	// owed is how many bytes of exports may go before the next parcel of control.
	owed int
}

// clone returns a rota that is ready for use, even from the zero value.
func (r rota) clone() rota {
	heldTurns := make(map[charter.RegionID]int)
	maps.Copy(heldTurns, r.heldTurns)
	r.heldTurns = heldTurns
	r.sources.served = maps.Clone(r.sources.served)
	return r
}

// rotaToResume returns the rota for the next call.
func (s *session) rotaToResume() rota {
	if len(s.unreceiptedTurns) > 0 {
		return s.unreceiptedTurns[0]
	}
	return s.rota
}
