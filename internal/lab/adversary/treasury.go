package adversary

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// takings are what a lone treasurer's orders have taken from the treasury, and what other regions have drawn on his allowances.
type takings struct {
	limit charter.Amount
	taken charter.Amount
	since charter.Time
	// events counts those of the history in which top-ups have been looked for.
	events int
}

// limitTreasury is low enough for the dice to reach.
func (a *insider) limitTreasury() {
	a.takings = takings{limit: pick[charter.Amount](a.dice, 10, 100, 1000), since: a.Now}
	a.kinds = append(slices.Clone(a.kinds), order.Propose{})
	a.announce(a.SetTreasuryLimit(a.takings.limit))
}

// judgeTakings goes by the lines that an order wrote, whatever its kind, and by the top-ups before it. An allowance must fit beside those too.
func (a *insider) judgeTakings(in *region, signed *order.Signed, firstEvent int) {
	if a.role != Treasurer || in.ID != insiders || signed.Account != charter.Treasury {
		return
	}
	for _, event := range in.Books.Events[firstEvent:] {
		if line := event.Posting; event.Order == nil && line.Account == charter.Treasury && line.Order == signed.ID && !looksLikeTopUp(&line) {
			a.takings.taken += max(-line.Amount, 0)
		}
	}
	terms, _ := signed.Body.(order.Standing)
	a.judgeTopUps(terms.Cap)
}

// looksLikeTopUp holds too for the export of an order whose id is zero, which is then counted with the top-ups.
func looksLikeTopUp(line *ledger.Posting) bool {
	return line.Kind == ledger.Exported && line.Order == order.ID{}
}

// judgeTopUps counts those since it last looked, and demands that the limit has some room left beside them.
func (a *insider) judgeTopUps(room charter.Amount) {
	if a.role != Treasurer {
		return
	}
	events := a.region(insiders).Books.Events
	for _, event := range events[a.takings.events:] {
		if line := event.Posting; event.Order == nil && line.Account == charter.Treasury && looksLikeTopUp(&line) {
			a.takings.taken -= line.Amount
		}
	}
	a.takings.events = len(events)
	const day = 24 * 60 * 60 * 1000
	if days := 1 + (a.Now-a.takings.since)/day; a.takings.taken+room > a.takings.limit*charter.Amount(days) {
		fail("one treasurer has taken %d within %d days, under a limit of %d", a.takings.taken+room, days, a.takings.limit)
	}
}
