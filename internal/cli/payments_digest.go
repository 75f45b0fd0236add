package cli

import (
	"cmp"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/describe"
)

// mostRowsAsked is as many as a person will read before she answers a question. Of more, she is shown a digest.
const mostRowsAsked = 100

// A shownPayment is a row of a payroll or a proposal.
type shownPayment struct {
	to     charter.Address
	amount charter.Amount
	// show adds its line, and is called only if that is wanted.
	show func(*describe.Page)
}

// digest shows a few payments whole. Of many it shows the largest, and sums that no slip in a row can hide from.
func digest(s *session, p *describe.Page, payments []shownPayment, whereAll string) {
	if len(payments) <= mostRowsAsked {
		for _, payment := range payments {
			payment.show(p)
		}
		return
	}
	counts, totals := map[charter.RegionID]int{}, map[charter.RegionID]charter.Amount{}
	toEach := map[charter.Address]charter.Amount{}
	var most charter.Address
	for _, payment := range payments {
		counts[payment.to.Region]++
		totals[payment.to.Region] += payment.amount
		if toEach[payment.to] += payment.amount; toEach[payment.to] > toEach[most] {
			most = payment.to
		}
	}
	slices.SortStableFunc(payments, func(a, b shownPayment) int { return cmp.Compare(b.amount, a.amount) })
	p.Line("The largest %d payments; %s:", mostRowsShown, whereAll)
	for _, payment := range payments[:mostRowsShown] {
		payment.show(p)
	}
	p.Line("There are %s. The most that one gets in all is %s, to %s.", describe.Count(len(toEach), "payee"), s.Money(toEach[most]), s.Charter.FormatAddress(most))
	for _, region := range slices.Sorted(maps.Keys(counts)) {
		p.Line("  to %s:\t%s\t%s", s.RegionName(region), describe.Count(counts[region], "payment"), s.Money(totals[region]))
	}
}
