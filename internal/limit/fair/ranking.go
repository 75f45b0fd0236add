package fair

// A ranking finds the largest holding, and of equals the one that has been still for longest.
// Those that would lose a retired permit come before all others.
//
// Most limiters never fill, so it keeps no order until it is asked for one. It is then a heap. A node that
// has lost two peers is always full of connections, and moves each several times, so the heap is lazy:
// a place may overstate how soon its holding should go, and is put right only when it comes to the top.
type ranking[Caller comparable] struct {
	places  []place[Caller]
	ordered bool
}

// A place has a copy of its holding's standing, so that to compare two follows no pointer.
type place[Caller comparable] struct {
	standing
	holding *holding[Caller]
}

// A standing is a holding's weight, and when its stillest permit moved.
type standing struct{ weight, moved int64 }

func (h *holding[Caller]) standing() standing { return standing{h.weight, h.stillest().moved} }

func (s standing) goesBefore(other standing) bool {
	if retired := isRetired(s.moved); retired != isRetired(other.moved) {
		return retired
	}
	if s.weight != other.weight {
		return s.weight > other.weight
	}
	return s.moved < other.moved
}

func (r *ranking[Caller]) top() *holding[Caller] {
	if !r.ordered {
		r.order()
	}
	for {
		first := r.places[0]
		now := first.holding.standing()
		if now == first.standing {
			return first.holding
		}
		r.sink(0, place[Caller]{now, first.holding})
	}
}

func (r *ranking[Caller]) order() {
	for i := len(r.places) - 1; i >= 0; i-- {
		held := r.places[i].holding
		r.sink(i, place[Caller]{held.standing(), held})
	}
	r.ordered = true
}

// relax gives up the order until the next call of top, which then takes linear time.
func (r *ranking[Caller]) relax() { r.ordered = false }

func (r *ranking[Caller]) add(held *holding[Caller]) {
	held.rank = len(r.places)
	r.places = append(r.places, place[Caller]{held.standing(), held})
	if r.ordered {
		r.raise(held.rank, r.places[held.rank])
	}
}

// fix must follow any change to a holding.
func (r *ranking[Caller]) fix(held *holding[Caller]) {
	if !r.ordered {
		return
	}
	if now := held.standing(); now.goesBefore(r.places[held.rank].standing) {
		r.raise(held.rank, place[Caller]{now, held})
	}
}

func (r *ranking[Caller]) remove(held *holding[Caller]) {
	end := len(r.places) - 1
	last := r.places[end]
	r.places[end], r.places = place[Caller]{}, r.places[:end]
	switch gap := held.rank; {
	case gap == end:
	case !r.ordered:
		r.put(gap, last)
	case last.goesBefore(r.places[gap].standing):
		r.raise(gap, last)
	default:
		r.sink(gap, last)
	}
}

// raise puts a place in the gap, or as far above it as it belongs.
func (r *ranking[Caller]) raise(gap int, p place[Caller]) {
	for gap > 0 {
		parent := (gap - 1) / 2
		if !p.goesBefore(r.places[parent].standing) {
			break
		}
		r.put(gap, r.places[parent])
		gap = parent
	}
	r.put(gap, p)
}

// sink puts a place in the gap, or as far below it as it belongs.
func (r *ranking[Caller]) sink(gap int, p place[Caller]) {
	for child := 2*gap + 1; child < len(r.places); child = 2*gap + 1 {
		if child+1 < len(r.places) && r.places[child+1].goesBefore(r.places[child].standing) {
			child++
		}
		if !r.places[child].goesBefore(p.standing) {
			break
		}
		r.put(gap, r.places[child])
		gap = child
	}
	r.put(gap, p)
}

func (r *ranking[Caller]) put(rank int, p place[Caller]) { r.places[rank], p.holding.rank = p, rank }
