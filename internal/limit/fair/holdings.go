package fair

import "container/list"

// A holding is all that one caller has. It has a permit for as long as it is ranked.
type holding[Caller comparable] struct {
	caller  Caller
	weight  int64
	permits list.List // stillest first
	rank    int       // its index in the ranking
	// lastDemoted ends the retired and sidelined permits, which come first. It is nil if there are none.
	lastDemoted *list.Element
}

// vacate must come before a permit is moved or removed.
func (h *holding[Caller]) vacate(place *list.Element) {
	if place == h.lastDemoted {
		h.lastDemoted = place.Prev()
	}
}

// demote puts a retired permit first, and a sidelined one after all that were demoted before it.
func (h *holding[Caller]) demote(p *Permit[Caller]) {
	h.vacate(p.place)
	switch {
	case h.lastDemoted == nil:
		h.permits.MoveToFront(p.place)
		h.lastDemoted = p.place
	case isRetired(p.moved):
		h.permits.MoveToFront(p.place)
	default:
		h.permits.MoveAfter(p.place, h.lastDemoted)
		h.lastDemoted = p.place
	}
}

func (h *holding[Caller]) stillest() *Permit[Caller] {
	return h.permits.Front().Value.(*Permit[Caller])
}
