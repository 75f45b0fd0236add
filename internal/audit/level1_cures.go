package audit

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A cure is the last that a purse's home has had for stolen keys. The purse's row gives it a place among
// its lines, which decides whose spending is repaid as a thief's. The history does not say just when a
// word came. But an order is before the cure if no later word gave its key, and after it if one had been heard.
type cure struct {
	rank, lines uint64 // as the rows have them

	keys      map[charter.Key]bool // that a word from after it has given
	misplaced bool
}

func (c *cure) noteWord(rank uint64, keys []charter.Key) {
	if c.rank == 0 || rank < c.rank {
		return
	}
	if c.keys == nil {
		c.keys = map[charter.Key]bool{}
	}
	for _, key := range keys {
		c.keys[key] = true
	}
}

// placeCure comes after an order's lines have been booked.
func (a *account) placeCure(signed *order.Signed, lines int) {
	if a.purse == nil || a.purse.cure.rank == 0 || lines == 0 {
		return
	}
	c := &a.purse.cure
	counted := a.lines <= c.lines
	if a.purse.heard.rank >= c.rank {
		c.misplaced = c.misplaced || counted
	} else if !slices.ContainsFunc(signed.Keys(), func(key charter.Key) bool { return c.keys[key] }) {
		c.misplaced = c.misplaced || !counted
	}
}

func misplacesCure(a account) bool { return a.purse != nil && a.purse.cure.misplaced }
