package adversary

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// takings are what a lone treasurer's orders have taken from the treasury, or let another region draw.
type takings struct {
	limit charter.Amount
	taken charter.Amount
	since charter.Time
}

// limitTreasury is low enough for the dice to reach.
func (a *insider) limitTreasury() {
	a.takings = takings{limit: pick[charter.Amount](a.dice, 10, 100, 1000), since: a.Now}
	a.kinds = append(slices.Clone(a.kinds), order.Propose{})
	a.announce(a.SetTreasuryLimit(a.takings.limit))
}

// judgeTakings goes by the lines that an order wrote, whatever its kind, and by the allowances that it left.
func (a *insider) judgeTakings(in *region, signed *order.Signed, firstEvent int) {
	if a.role != Treasurer || in.ID != insiders || signed.Account != charter.Treasury {
		return
	}
	for _, event := range in.Books.Events[firstEvent:] {
		if line := event.Posting; event.Order == nil && line.Account == charter.Treasury && line.Order == signed.ID {
			a.takings.taken += max(-line.Amount, 0)
		}
	}
	if terms, is := signed.Body.(order.Standing); is {
		a.takings.taken += terms.Cap
	}
	const day = 24 * 60 * 60 * 1000
	if days := 1 + (a.Now-a.takings.since)/day; a.takings.taken > a.takings.limit*charter.Amount(days) {
		fail("one treasurer has taken %d within %d days, under a limit of %d", a.takings.taken, days, a.takings.limit)
	}
}
