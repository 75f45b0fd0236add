package sheet

import (
	"cmp"
	"fmt"
	"slices"

	"kestrelsound.coop/islandline/internal/plain"
)

// No word of a heading is weighed to find the amounts: "Net" and "Net YTD" are told apart only by a person.

// An UnnamedAmounts error is cured by giving [Table.AmountHeading] one of the file's headings.
type UnnamedAmounts struct{ error }

// amountColumn returns -1 if the table has none.
func (t Table) amountColumn() int {
	return slices.IndexFunc(t.Columns, func(c Column) bool { return c.IsAmount })
}

func (t Table) amountHeading() string {
	return cmp.Or(t.AmountHeading, t.Columns[t.amountColumn()].Name)
}

func (t Table) headsAmounts(cell string) bool {
	isAlias := t.AmountHeading == "" && slices.Contains(t.Columns[t.amountColumn()].Aliases, plain.Words(cell))
	return isAlias || cell != "" && plain.Words(cell) == plain.Words(t.amountHeading())
}

// checkNoOtherHeading is for a file whose amounts have no heading that is believed. They must then have none at all.
func (t Table) checkNoOtherHeading(leading []Row, places []int) error {
	if t.amountColumn() < 0 {
		return nil
	}
	for _, record := range slices.Backward(leading) {
		headings := slices.DeleteFunc(slices.Clone(record.Cells), func(cell string) bool { return !filled(cell) })
		namesPayees := len(headings) > 1 && slices.ContainsFunc(headings, func(cell string) bool { return t.headed(cell) == 0 })
		if namesPayees || t.isTitle(record) && filled(record.cell(places[t.amountColumn()])) {
			return UnnamedAmounts{fmt.Errorf("line %d: no column is headed %q. The columns are %.60q", record.Line, t.amountHeading(), headings)}
		}
	}
	if t.AmountHeading != "" {
		return fmt.Errorf("it has no header, so no column is headed %q", t.AmountHeading)
	}
	return nil
}

// placeUnheaded is for a header in unknown words. The payees are where a row names one. The memo is where it
// would be with no header, unless that column is of figures.
func (t Table) placeUnheaded(places []int, records []Row) {
	const payee, amount, memo = 0, 1, 2
	if places[payee] >= 0 && t.AmountHeading == "" {
		return
	}
	byOrder := t.placesByOrder(records)
	if named := slices.IndexFunc(records, func(r Row) bool { return slices.ContainsFunc(r.Cells, t.isName) }); places[payee] < 0 && named >= 0 {
		places[payee] = slices.IndexFunc(records[named].Cells, t.isName)
	}
	isInOrder := places[payee] == byOrder[payee] && places[amount] == byOrder[amount]
	if at := byOrder[memo]; places[memo] < 0 && isInOrder && !slices.Contains(places, at) && !isMostlyFigures(records, at) {
		places[memo] = at
	}
}
