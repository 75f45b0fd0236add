package record

import (
	"cmp"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A Roll says which numbers a region drew for its members. Their places count from 1, in the order
// that they were opened, and the treasury's is 0. In the nil roll each number is its own place.
type Roll struct {
	// Firsts begin the consecutive numbers of each list of [order.MaxList] members.
	Firsts []charter.AccountID
	// Ascending has the indexes of Firsts, by number.
	Ascending []int
}

// NewRoll returns nil for numbers that were given in order.
func NewRoll(firsts []charter.AccountID) *Roll {
	if firsts[0] < charter.FirstDrawn {
		return nil
	}
	r := &Roll{Firsts: firsts}
	for list := range firsts {
		r.Ascending = append(r.Ascending, list)
	}
	slices.SortFunc(r.Ascending, func(a, b int) int { return cmp.Compare(firsts[a], firsts[b]) })
	return r
}

// Number returns the one at a place.
func (r *Roll) Number(place int) charter.AccountID {
	if r == nil || place == 0 {
		return charter.AccountID(place)
	}
	return r.Firsts[(place-1)/order.MaxList] + charter.AccountID((place-1)%order.MaxList)
}

// Place undoes Number. For a number that is no member's, it is beyond the last.
func (r *Roll) Place(number charter.AccountID) int {
	if r == nil || number == charter.Treasury {
		return int(number)
	}
	after, _ := slices.BinarySearchFunc(r.Ascending, number, func(list int, number charter.AccountID) int {
		return cmp.Or(cmp.Compare(r.Firsts[list], number), -1)
	})
	if after == 0 || number-r.Firsts[r.Ascending[after-1]] >= order.MaxList {
		return 1 + len(r.Firsts)*order.MaxList
	}
	list := r.Ascending[after-1]
	return 1 + list*order.MaxList + int(number-r.Firsts[list])
}
