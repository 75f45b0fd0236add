package describe

import (
	"cmp"
	"maps"
	"slices"

	"kestrelsound.coop/islandline/charter"
)

// mostRowsAsked is as many as a person will read before she answers a question. Of more, she is shown a digest.
const mostRowsAsked = 100

// A Payment is a row of a payroll or a proposal.
type Payment struct {
	To     charter.Address
	Amount charter.Amount
	// Show adds its line, and is called only if that is wanted.
	Show func(*Page)
}

// Payments shows a few payments whole. Of many it shows the largest, and sums that no slip in a row can hide from.
func (d *Describer) Payments(p *Page, payments []Payment, whereAll string) {
	if len(payments) <= mostRowsAsked {
		for _, payment := range payments {
			payment.Show(p)
		}
		return
	}
	counts, totals := map[charter.RegionID]int{}, map[charter.RegionID]charter.Amount{}
	toEach := map[charter.Address]charter.Amount{}
	var most charter.Address
	for _, payment := range payments {
		counts[payment.To.Region]++
		totals[payment.To.Region] += payment.Amount
		if toEach[payment.To] += payment.Amount; toEach[payment.To] > toEach[most] {
			most = payment.To
		}
	}
	slices.SortStableFunc(payments, func(a, b Payment) int { return cmp.Compare(b.Amount, a.Amount) })
	p.Line("The largest %d payments; %s:", MostRowsShown, whereAll)
	for _, payment := range payments[:MostRowsShown] {
		payment.Show(p)
	}
	p.Line("There are %s. The most that one gets in all is %s, to %s.", Count(len(toEach), "payee"), d.Money(toEach[most]), d.Charter.FormatAddress(most))
	for _, region := range slices.Sorted(maps.Keys(counts)) {
		p.Line("  to %s:\t%s\t%s", d.RegionName(region), Count(counts[region], "payment"), d.Money(totals[region]))
	}
}

// MostRowsShown bounds a list that goes with a question or an error.
const MostRowsShown = 20
