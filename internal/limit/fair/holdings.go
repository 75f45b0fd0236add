package fair

import (
	"container/heap"
	"container/list"
)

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
	case p.isRetired():
		h.permits.MoveToFront(p.place)
	default:
		h.permits.MoveAfter(p.place, h.lastDemoted)
		h.lastDemoted = p.place
	}
}

func (h *holding[Caller]) stillest() *Permit[Caller] {
	return h.permits.Front().Value.(*Permit[Caller])
}

// A ranking finds the largest holding, and of equals the one that has been still for longest.
// Those that would lose a retired permit come before all others.
// Most limiters never fill, so it keeps no order until it is asked for one.
type ranking[Caller comparable] struct {
	holdings byWeight[Caller]
	ordered  bool
}

func (r *ranking[Caller]) top() *holding[Caller] {
	if !r.ordered {
		heap.Init(&r.holdings)
		r.ordered = true
	}
	return r.holdings[0]
}

// relax gives up the order until the next call of top, which then takes linear time.
func (r *ranking[Caller]) relax() { r.ordered = false }

func (r *ranking[Caller]) add(held *holding[Caller]) {
	r.holdings.Push(held)
	r.fix(held)
}

// fix must follow any change to a holding.
func (r *ranking[Caller]) fix(held *holding[Caller]) {
	if r.ordered {
		heap.Fix(&r.holdings, held.rank)
	}
}

func (r *ranking[Caller]) remove(held *holding[Caller]) {
	if r.ordered {
		heap.Remove(&r.holdings, held.rank)
		return
	}
	r.holdings.Swap(held.rank, len(r.holdings)-1)
	r.holdings.Pop()
}

// byWeight is a heap for container/heap.
type byWeight[Caller comparable] []*holding[Caller]

func (r byWeight[Caller]) Len() int { return len(r) }

func (r byWeight[Caller]) Less(i, j int) bool {
	if retired := r[i].stillest().isRetired(); retired != r[j].stillest().isRetired() {
		return retired
	}
	if r[i].weight != r[j].weight {
		return r[i].weight > r[j].weight
	}
	return r[i].stillest().moved < r[j].stillest().moved
}

func (r byWeight[Caller]) Swap(i, j int) {
	r[i], r[j] = r[j], r[i]
	r[i].rank = i
	r[j].rank = j
}

func (r *byWeight[Caller]) Push(item any) {
	held := item.(*holding[Caller])
	held.rank = len(*r)
	*r = append(*r, held)
}

func (r *byWeight[Caller]) Pop() any {
	last := len(*r) - 1
	held := (*r)[last]
	(*r)[last] = nil
	*r = (*r)[:last]
	return held
}
