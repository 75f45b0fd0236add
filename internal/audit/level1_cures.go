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
	given map[charter.Key]uint64 // the highest rank of a word that has given each key
	runs  []spendingRun
}

// A spendingRun is some orders in a row that had the same signers, under the same word.
type spendingRun struct {
	signers     []charter.Key
	heard       uint64
	first, last uint64 // how many lines the purse had after the first and the last of them
}

func (c *cure) noteWord(rank uint64, keys []charter.Key) {
	if c.given == nil {
		c.given = map[charter.Key]uint64{}
	}
	for _, key := range keys {
		c.given[key] = max(c.given[key], rank)
	}
}

// placeCure comes after an order's lines have been booked.
func (a *account) placeCure(signed *order.Signed, lines int) {
	if a.purse == nil || !a.row.Anchor.IsZero() || lines == 0 {
		return
	}
	c := &a.purse.cure
	if n := len(c.runs); n == 0 || c.runs[n-1].heard != a.purse.heard.rank || !slices.Equal(c.runs[n-1].signers, signed.Keys()) {
		c.runs = append(c.runs, spendingRun{signers: signed.Keys(), heard: a.purse.heard.rank, first: a.lines})
	}
	c.runs[len(c.runs)-1].last = a.lines
}

func (d *deep) misplacesCure(a *account) bool {
	if a.purse == nil {
		return false
	}
	c := &a.purse.cure
	rank, counted := d.view.CureOf(&a.row)
	givenSince := func(key charter.Key) bool { return c.given[key] >= rank }
	return rank != 0 && slices.ContainsFunc(c.runs, func(run spendingRun) bool {
		if run.heard >= rank {
			return run.first <= counted
		}
		return !slices.ContainsFunc(run.signers, givenSince) && run.last > counted
	})
}
