package lobby

import "container/list"

// A holding is all that one caller has. It has a seat for as long as it is ranked.
type holding[Caller comparable] struct {
	caller Caller
	weight int64
	seats  list.List // stillest first
	rank   int       // its index in the ranking
}

func (h *holding[Caller]) stillest() *Seat[Caller] { return h.seats.Front().Value.(*Seat[Caller]) }

// A ranking is a heap for container/heap. At its top is the largest holding, and of
// equals the one that has been still for longest.
type ranking[Caller comparable] []*holding[Caller]

func (r ranking[Caller]) Len() int { return len(r) }

func (r ranking[Caller]) Less(i, j int) bool {
	if r[i].weight != r[j].weight {
		return r[i].weight > r[j].weight
	}
	return r[i].stillest().moved < r[j].stillest().moved
}

func (r ranking[Caller]) Swap(i, j int) {
	r[i], r[j] = r[j], r[i]
	r[i].rank = i
	r[j].rank = j
}

func (r *ranking[Caller]) Push(item any) {
	held := item.(*holding[Caller])
	held.rank = len(*r)
	*r = append(*r, held)
}

func (r *ranking[Caller]) Pop() any {
	last := len(*r) - 1
	held := (*r)[last]
	(*r)[last] = nil
	*r = (*r)[:last]
	return held
}
